package io.nereid.runtime.netty;

import static io.nereid.runtime.netty.NettyFixture.AUTHORITY;
import static io.nereid.runtime.netty.NettyFixture.issue;
import static io.nereid.runtime.netty.NettyFixture.takeNext;
import static io.nereid.runtime.netty.NettyFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.core.Hash;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.metrics.PrometheusMetrics;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.tls.TlsCredentials;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A replica whose lane shares its loop, and a watchtower whose lane has its own. */
class NetworkLaneTest {
  private static final NodeId REPLICA = NodeId.ofReplica(0, 0);
  private static final NodeId WATCHTOWER = NodeId.ofWatchtower(0);
  private static final int MAIN_TOPIC = 200;
  private static final int LANE_TOPIC = 201;
  private static final Topology NO_PEERS = new Topology(List.of(), List.of());

  @AutoClose private final NettyFixture fixture = new NettyFixture();
  private final NettyEventLoop replicaLoop = fixture.startLoop();
  private final NettyEventLoop mainLoop = fixture.startLoop();
  private final NettyEventLoop laneLoop = fixture.startLoop();
  private final TlsCredentials replicaCredentials = issue(AUTHORITY, REPLICA, "127.0.0.1");
  private final NettyNetwork replica =
      new NettyNetwork(replicaLoop, replicaCredentials, NO_PEERS, Hash.ZERO);
  private final NettyNetwork watchtower =
      new NettyNetwork(mainLoop, issue(AUTHORITY, WATCHTOWER, "127.0.0.1"), NO_PEERS, Hash.ZERO);
  private final NettyNetwork lane = watchtower.openLane(laneLoop);
  private final BlockingQueue<String> deliveries = new LinkedBlockingQueue<>();
  private final Topology topology;

  NetworkLaneTest() {
    replica.openSharedLane(Set.of(LANE_TOPIC));
    subscribe("replica", replica, replicaLoop);
    subscribe("main", watchtower, mainLoop);
    subscribe("lane", lane, laneLoop);
    topology = new Topology(List.of(listen(replica), listen(watchtower)), List.of());
    replicaLoop.runAndWait(() -> replica.reconfigure(topology, Set.of()));
    reconfigureWatchtower(Set.of());
  }

  @Test
  void eachTopicArrivesOnTheLoopOfItsNetwork() throws Exception {
    sendFromReplica(LANE_TOPIC);
    assertThat(takeNext(deliveries)).isEqualTo("lane 201");
    sendFromReplica(MAIN_TOPIC);
    assertThat(takeNext(deliveries)).isEqualTo("main 200");
  }

  @Test
  void laneDialsTheSharedLaneOfAReplica() throws Exception {
    laneLoop.runAndWait(() -> lane.sendBytes(REPLICA, LANE_TOPIC, new byte[1]));
    assertThat(takeNext(deliveries)).isEqualTo("replica 201");
    sendFromReplica(LANE_TOPIC);
    assertThat(takeNext(deliveries)).isEqualTo("lane 201");
  }

  @Test
  void blockedMainLoopAndItsFullConnectionDoNotDelayTheLane() throws Exception {
    for (int topicId : List.of(LANE_TOPIC, MAIN_TOPIC)) {
      sendFromReplica(topicId);
      takeNext(deliveries);
    }
    Semaphore gate = new Semaphore(0);
    mainLoop.execute(gate::acquireUninterruptibly);
    try {
      replicaLoop.runAndWait(
          () -> replica.sendBytes(WATCHTOWER, MAIN_TOPIC, new byte[Network.MAX_MESSAGE_BYTES]));
      sendFromReplica(LANE_TOPIC);
      assertThat(takeNext(deliveries)).isEqualTo("lane 201");
    } finally {
      gate.release();
    }
    assertThat(takeNext(deliveries)).isEqualTo("main 200");
  }

  @Test
  void revocationClosesTheLanesConnection() throws Exception {
    BlockingQueue<NodeId> disconnectedPeers = new LinkedBlockingQueue<>();
    laneLoop.runAndWait(() -> lane.setDisconnectListener(disconnectedPeers::add));
    sendFromReplica(LANE_TOPIC);
    takeNext(deliveries);

    reconfigureWatchtower(Set.of(replicaCredentials.certificate().getSerialNumber()));

    assertThat(takeNext(disconnectedPeers)).isEqualTo(REPLICA);
  }

  @Test
  void mainNetworkReportsAProblemOfItsLane() throws Exception {
    PrometheusMetrics metrics = new PrometheusMetrics();
    watchtower.registerMetrics(metrics);
    NettyNetwork foreign =
        new NettyNetwork(replicaLoop, replicaCredentials, topology, new Hash(1, 1, 1, 1));
    foreign.openSharedLane(Set.of(LANE_TOPIC));

    replicaLoop.runAndWait(() -> foreign.sendBytes(WATCHTOWER, LANE_TOPIC, new byte[1]));

    waitUntil(
        () ->
            mainLoop
                .call(metrics.getHealthChecks()::listFailures)
                .toString()
                .contains("peer_incompatible"));
  }

  private void reconfigureWatchtower(Set<BigInteger> revokedSerials) {
    mainLoop.runAndWait(() -> watchtower.reconfigure(topology, revokedSerials));
    laneLoop.runAndWait(() -> {});
  }

  private void sendFromReplica(int topicId) {
    replicaLoop.runAndWait(() -> replica.sendBytes(WATCHTOWER, topicId, new byte[1]));
  }

  private void subscribe(String name, Network network, NettyEventLoop loop) {
    for (int topicId : List.of(MAIN_TOPIC, LANE_TOPIC)) {
      network.subscribeBytes(
          topicId,
          (_, _) -> deliveries.add(loop.isLoopThread() ? name + " " + topicId : "wrong thread"));
    }
  }

  private static Topology.Node listen(NettyNetwork network) {
    int port = network.listen(new InetSocketAddress("127.0.0.1", 0)).getPort();
    return new Topology.Node(network.getLocalNode(), "127.0.0.1", port, "");
  }
}
