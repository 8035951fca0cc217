package io.nereid.runtime.netty;

import static io.nereid.runtime.netty.LoopFixture.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only Linux has more than one loopback address by default. */
@EnabledOnOs(OS.LINUX)
class DialTest {
  private static final String HOST = "pay.test";
  private static final String LIVE_ADDRESS = "127.0.0.1";
  private static final String OTHER_ADDRESS = "127.83.0.2";

  /** Longer than {@link LoopFixture#takeNext} waits. */
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);

  @AutoClose private final LoopFixture fixture = new LoopFixture();
  private final int port =
      ((InetSocketAddress)
              Sockets.listen(fixture.loop, LoopFixture.ANY_PORT, _ -> {}).localAddress())
          .getPort();
  private final List<AutoCloseable> sockets = new ArrayList<>();
  private final AtomicInteger lookupCount = new AtomicInteger();

  /** The address of each connection, or the message of its failure. */
  private final BlockingQueue<String> results = new LinkedBlockingQueue<>();

  private volatile CompletableFuture<List<String>> records = new CompletableFuture<>();
  private HostResolver resolver = new HostResolver(this::lookUpAddresses, Duration.ZERO, false);

  @AfterEach
  void closeSockets() throws Exception {
    records.complete(List.of());
    for (AutoCloseable socket : sockets) {
      socket.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void usesTheSecondAddressIfTheFirstRefusesOrIsSilent(boolean isSilent) throws Exception {
    if (isSilent) {
      fillAcceptQueue(listenOnOtherAddress());
    }
    records.complete(List.of(OTHER_ADDRESS, LIVE_ADDRESS));

    startDial(LONG_TIMEOUT);

    assertThat(takeNext(results)).isEqualTo(LIVE_ADDRESS);
  }

  @Test
  void startsEachDialAtTheNextAddressOfThePreferredFamily() {
    records.complete(List.of("10.0.0.1", "10.0.0.2", "::1"));

    assertThat(resolver.resolveHost(HOST).join())
        .map(NetUtil::toAddressString)
        .containsExactly("10.0.0.1", "::1", "10.0.0.2");
    assertThat(resolver.resolveHost(HOST).join())
        .map(NetUtil::toAddressString)
        .containsExactly("10.0.0.2", "::1", "10.0.0.1");
  }

  @Test
  void reportsAnUnknownHostARefusalAndATimeout() throws Exception {
    String prefix = "cannot connect to " + HOST + ":" + port + ": ";
    records.complete(List.of());
    startDial(LONG_TIMEOUT);
    assertThat(takeNext(results)).isEqualTo(prefix + "unknown host");

    records = CompletableFuture.completedFuture(List.of(OTHER_ADDRESS, "127.83.0.3"));
    startDial(LONG_TIMEOUT);
    assertThat(takeNext(results)).isEqualTo(prefix + "Connection refused");

    fillAcceptQueue(listenOnOtherAddress());
    startDial(Duration.ofSeconds(2));
    assertThat(takeNext(results)).isEqualTo(prefix + "connection timed out after 2000 ms");
  }

  @Test
  void silentDnsTakesOneThreadAndNoneOfTheBlockingPool() throws Exception {
    int dialCount = 200;
    for (int i = 0; i < dialCount; i++) {
      startDial(Duration.ofMillis(100));
    }
    for (int i = 0; i < dialCount; i++) {
      assertThat(takeNext(results)).endsWith("DNS lookup timed out after 100 ms");
    }

    fixture.loop.execute(() -> fixture.loop.runBlocking(() -> {}, () -> results.add("synced")));

    assertThat(takeNext(results)).isEqualTo("synced");
    LoopFixture.waitUntil(() -> lookupCount.get() > 0);
    assertThat(lookupCount).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void peersUseTheLastAddressWhileDnsFailsOrIsSilent(boolean isSilent) throws Exception {
    resolver = new HostResolver(this::lookUpAddresses, Duration.ZERO, true);
    records.complete(List.of(LIVE_ADDRESS));
    resolver.resolveHost(HOST).join();
    records = isSilent ? new CompletableFuture<>() : CompletableFuture.completedFuture(List.of());

    startDial(LONG_TIMEOUT);

    assertThat(takeNext(results)).isEqualTo(LIVE_ADDRESS);
  }

  @Test
  void reusesARecentAnswerWithoutAThread() {
    resolver = new HostResolver(this::lookUpAddresses, LONG_TIMEOUT, false);
    records.complete(List.of(LIVE_ADDRESS));
    resolver.resolveHost(HOST).join();

    assertThat(resolver.resolveHost(HOST)).isCompleted();
    assertThat(lookupCount).hasValue(1);
  }

  @Test
  void clientsDoNotUseAnAddressThatDnsHasWithdrawn() throws Exception {
    records.complete(List.of(LIVE_ADDRESS));
    resolver.resolveHost(HOST).join();
    records = CompletableFuture.completedFuture(List.of());

    startDial(LONG_TIMEOUT);

    assertThat(takeNext(results)).endsWith("unknown host");
  }

  private void startDial(Duration timeout) {
    Sockets.connect(
        fixture.loop,
        resolver,
        HOST,
        port,
        timeout,
        this::recordConnection,
        failure -> results.add(failure.getMessage()));
  }

  private void recordConnection(Channel channel) {
    results.add(((InetSocketAddress) channel.remoteAddress()).getAddress().getHostAddress());
  }

  private InetAddress[] lookUpAddresses(String host) throws UnknownHostException {
    lookupCount.incrementAndGet();
    String[] addresses = records.join().toArray(String[]::new);
    if (addresses.length == 0) {
      throw new UnknownHostException(host);
    }
    return Arrays.stream(addresses).map(InetAddress::ofLiteral).toArray(InetAddress[]::new);
  }

  private ServerSocket listenOnOtherAddress() throws IOException {
    ServerSocket listener = new ServerSocket(port, 1, InetAddress.ofLiteral(OTHER_ADDRESS));
    sockets.add(listener);
    return listener;
  }

  /** The kernel then drops further SYNs, as a lost host would. */
  private void fillAcceptQueue(ServerSocket listener) throws IOException {
    try {
      while (true) {
        Socket client = new Socket();
        sockets.add(client);
        client.connect(listener.getLocalSocketAddress(), 200);
      }
    } catch (SocketTimeoutException expected) {
      // The queue is full.
    }
  }
}
