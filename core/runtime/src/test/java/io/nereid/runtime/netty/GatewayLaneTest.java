package io.nereid.runtime.netty;

import static io.nereid.runtime.netty.NettyFixture.AUTHORITY;
import static io.nereid.runtime.netty.NettyFixture.issue;
import static io.nereid.runtime.netty.NettyFixture.takeNext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.nereid.protocol.core.Hash;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A replica whose connections with gateways belong to a second loop. */
class GatewayLaneTest {
  private static final NodeId REPLICA = NodeId.ofReplica(0, 0);
  private static final NodeId GATEWAY = NodeId.ofGateway(0);
  private static final int MAIN_TOPIC = 200;
  private static final int LANE_TOPIC = 201;
  private static final Topology NO_PEERS = new Topology(List.of(), List.of());

  @AutoClose private final NettyFixture fixture = new NettyFixture();
  private final NettyEventLoop mainLoop = fixture.startLoop();
  private final NettyEventLoop laneLoop = fixture.startLoop();
  private final NettyEventLoop gatewayLoop = fixture.startLoop();
  private final NettyNetwork replica =
      new NettyNetwork(mainLoop, issue(AUTHORITY, REPLICA, "127.0.0.1"), NO_PEERS, Hash.ZERO);
  private final NettyNetwork lane = replica.openGatewayLane(laneLoop);
  private final NettyNetwork gateway =
      new NettyNetwork(gatewayLoop, issue(AUTHORITY, GATEWAY, "127.0.0.1"), NO_PEERS, Hash.ZERO);
  private final BlockingQueue<String> deliveries = new LinkedBlockingQueue<>();

  GatewayLaneTest() {
    subscribe("main", replica, mainLoop, MAIN_TOPIC);
    subscribe("lane", lane, laneLoop, LANE_TOPIC);
    subscribe("gateway", gateway, gatewayLoop, MAIN_TOPIC);
    Topology topology = new Topology(List.of(listen(replica), listen(gateway)), List.of());
    mainLoop.runAndWait(() -> replica.reconfigure(topology, Set.of()));
    laneLoop.runAndWait(() -> {});
    gatewayLoop.runAndWait(() -> gateway.reconfigure(topology, Set.of()));
  }

  @Test
  void eachTopicOfAGatewayArrivesOnTheLoopOfItsReceiver() throws Exception {
    gatewayLoop.runAndWait(() -> gateway.sendBytes(REPLICA, LANE_TOPIC, new byte[1]));
    assertThat(takeNext(deliveries)).isEqualTo("lane");
    gatewayLoop.runAndWait(() -> gateway.sendBytes(REPLICA, MAIN_TOPIC, new byte[1]));
    assertThat(takeNext(deliveries)).isEqualTo("main");
  }

  @Test
  void mainNetworkDialsAGatewayThroughTheLane() throws Exception {
    mainLoop.runAndWait(() -> replica.sendBytes(GATEWAY, MAIN_TOPIC, new byte[1]));
    assertThat(takeNext(deliveries)).isEqualTo("gateway");

    // The main loop waits here, so only a connection of the lane can deliver.
    String receiver =
        mainLoop.call(
            () -> {
              gatewayLoop.runAndWait(() -> gateway.sendBytes(REPLICA, LANE_TOPIC, new byte[1]));
              return assertDoesNotThrow(() -> takeNext(deliveries));
            });
    assertThat(receiver).isEqualTo("lane");
  }

  private void subscribe(String name, Network network, NettyEventLoop loop, int topicId) {
    network.subscribeBytes(
        topicId, (_, _) -> deliveries.add(loop.isLoopThread() ? name : "wrong thread"));
  }

  private static Topology.Node listen(NettyNetwork network) {
    int port = network.listen(NettyFixture.ANY_PORT).getPort();
    return new Topology.Node(network.getLocalNode(), "127.0.0.1", port, "");
  }
}
