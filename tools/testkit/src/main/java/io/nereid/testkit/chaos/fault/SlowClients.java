package io.nereid.testkit.chaos.fault;

import com.sun.management.UnixOperatingSystemMXBean;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.core.Address;
import io.nereid.runtime.health.NodeStatus;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.netty.HttpLimits;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Clients;
import io.nereid.testkit.chaos.Scenario;
import io.nereid.testkit.chaos.ScenarioFailure;
import io.nereid.testkit.load.GeneratedWorkload;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Fills a leader with idle connections, unfinished uploads, and readers that never read. */
public final class SlowClients implements Scenario {
  private static final int UPLOAD_COUNT = 256;
  private static final int READER_COUNT = 256;
  private static final int SPARE_DESCRIPTORS = 2_000;
  private static final int ADDRESSES_PER_PORT = 256;

  /** 127.1.0.1. */
  private static final int FIRST_SOURCE_ADDRESS = 0x7f010001;

  @Override
  public void run(ChaosRun run) {
    run.waitUntilHealthy();
    int zone = run.getOptions().workload().findBusiestZone();
    Round round = new Round(run, zone, 0, true, run.getRandom());
    // The merchant needs a history before its pages are large.
    round.holdFault();
    NodeId leader = round.findLeader();
    URI url = URI.create(run.getCluster().getNode(leader).url());
    List<Socket> sockets = new ArrayList<>();
    try (var _ = run.beginFault("slow-clients", leader)) {
      try {
        openConnections(url, countIdleConnections(), "", sockets);
        openConnections(url, UPLOAD_COUNT, createUnfinishedUpload(), sockets);
        openConnections(url, READER_COUNT, createRead(run, "/credits/stream?from=1"), sockets);
        String page = createRead(run, "/credits?from=1&limit=1000");
        openConnections(url, READER_COUNT, page.repeat(8), sockets);
        run.recordMeasurement("connections", sockets.size());
        round.holdFault();
        round.expectFailover();
        NodeStatus status = run.getCluster().fetchStatuses(List.of(leader)).getFirst();
        run.require(
            status.isReady(),
            "Availability",
            leader + " does not answer a status request: " + status.error());
        round.holdFault();
      } finally {
        for (Socket socket : sockets) {
          socket.close();
        }
      }
    } catch (IOException e) {
      throw new ScenarioFailure(leader + " stopped accepting connections: " + e);
    }
    Overload.requireBoundedMemory(run);
  }

  /** Exceeds the server's limit, if this process may open that many. */
  private static int countIdleConnections() {
    var system = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
    long available = system.getMaxFileDescriptorCount() - SPARE_DESCRIPTORS;
    return Math.clamp(available, 0, HttpLimits.DEFAULT.maxConnections() + 256);
  }

  private static String createUnfinishedUpload() {
    int length = HttpLimits.MAX_BODY_BYTES;
    return "POST /v1/transfers HTTP/1.1\r\nhost: localhost\r\ncontent-length: "
        + length
        + "\r\n\r\n"
        + " ".repeat(length / 2);
  }

  /** Returns a request for the history of the busiest merchant. */
  private static String createRead(ChaosRun run, String suffix) {
    Clients clients = run.getClients();
    int account = run.getOptions().workload() instanceof GeneratedWorkload it ? it.shoppers() : 0;
    Address channel = clients.getEngine().getKeys().getAddress(account);
    var request =
        new ReadAuthorization.Request(
            run.getCluster().getClientConfig().genesis().computeNetworkId(),
            channel,
            System.currentTimeMillis() + ReadAuthorization.MAX_LIFETIME_MILLIS / 2);
    String token = ReadAuthorization.sign(request, clients.getKey(channel), null).toHeader();
    return "GET /v1/channels/"
        + channel
        + suffix
        + " HTTP/1.1\r\nhost: localhost\r\nauthorization: "
        + token
        + "\r\n\r\n";
  }

  private static void openConnections(URI url, int count, String request, List<Socket> sockets)
      throws IOException {
    byte[] bytes = request.getBytes(StandardCharsets.US_ASCII);
    for (int i = 0; i < count; i++) {
      Socket socket = new Socket();
      sockets.add(socket);
      socket.setReuseAddress(true);
      socket.bind(selectSourceAddress(sockets));
      socket.setReceiveBufferSize(4_096);
      socket.connect(new InetSocketAddress(url.getHost(), url.getPort()), 30_000);
      if (bytes.length > 0) {
        Thread.startVirtualThread(() -> writeRequest(socket, bytes));
      }
    }
  }

  /**
   * Returns the source of the last of {@code sockets}: a loopback address of its own, since one
   * address may have fewer ephemeral ports than the server accepts connections. The addresses share
   * ports, because Linux withholds a bound port from every outgoing connection of the machine.
   */
  private static InetSocketAddress selectSourceAddress(List<Socket> sockets) throws IOException {
    int index = sockets.size() - 1;
    byte[] address =
        ByteBuffer.allocate(Integer.BYTES).putInt(FIRST_SOURCE_ADDRESS + index).array();
    int port = index % ADDRESSES_PER_PORT == 0 ? 0 : sockets.get(index - 1).getLocalPort();
    return new InetSocketAddress(InetAddress.getByAddress(address), port);
  }

  private static void writeRequest(Socket socket, byte[] bytes) {
    try {
      socket.getOutputStream().write(bytes);
    } catch (IOException _) {
      // A server may defend itself by closing the connection.
    }
  }
}
