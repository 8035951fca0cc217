package io.nereid.peer.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.Environment;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.metrics.PrometheusMetrics;
import io.nereid.runtime.net.MultiplexedNetwork;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.netty.NettyEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node whose gateway takes nothing from their connection. */
class TunnelEndpointTest {
  private final CompletableFuture<Integer> countAtNextTask = new CompletableFuture<>();

  @AutoClose
  private final NettyEventLoop loop =
      NettyEventLoop.start("node", 1, countAtNextTask::completeExceptionally);

  private final Router router = new Router();
  private final List<TunnelTopics.ResponsePart> parts = new ArrayList<>();
  private long queuedBytes;

  private final MultiplexedNetwork network =
      new MultiplexedNetwork(NodeId.LEDGER) {
        @Override
        protected void transmit(Route route, byte[] payload) {
          queuedBytes += payload.length;
          parts.add(TunnelTopics.RESPONSES.codec().decode(payload));
        }

        @Override
        public long getQueuedBytes(NodeId peer) {
          return queuedBytes;
        }
      };

  @BeforeEach
  void startEndpoint() {
    TunnelEndpoint.start(new Environment(loop, network, null, router, new PrometheusMetrics()));
  }

  @Test
  void refusesLargeReadsBeforeTheConnectionDropsMessages() {
    byte[] body = new byte[370_000];
    router.setFallback((exchange, _) -> exchange.respond(200, Map.of(), body));

    for (int id = 0; id < 200; id++) {
      int requestId = id;
      loop.runAndWait(() -> deliverRequest(requestId, "GET"));
    }
    loop.runAndWait(() -> deliverRequest(200, "POST"));

    List<TunnelTopics.ResponsePart> sent = loop.call(() -> List.copyOf(parts));
    assertThat(sent.stream().map(TunnelTopics.ResponsePart::status)).containsOnly(200, 429);
    assertThat(
            sent.stream().filter(part -> part.id() == 200).map(TunnelTopics.ResponsePart::status))
        .containsExactly(200);
    assertThat(loop.call(() -> queuedBytes)).isLessThan(Network.MAX_QUEUED_BYTES);
  }

  @Test
  void sendsPartsOnlyAsTheConnectionDrains() {
    router.setFallback((exchange, _) -> exchange.respond(200, Map.of(), new byte[40 << 20]));

    loop.runAndWait(() -> deliverRequest(0, "GET"));

    assertThat(loop.call(() -> queuedBytes)).isBetween(1L << 20, 4L << 20);
    assertThat(loop.call(() -> parts.getFirst().status())).isEqualTo(200);
  }

  @Test
  void otherTasksRunBetweenTheReadsOfOnePacket() {
    router.setFallback(
        (exchange, _) -> {
          LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
          exchange.respond(200, Map.of(), new byte[0]);
        });

    loop.execute(
        () -> {
          for (int id = 0; id < 100; id++) {
            deliverRequest(id, "GET");
          }
          loop.execute(() -> countAtNextTask.complete(parts.size()));
        });

    assertThat(countAtNextTask.join()).isBetween(1, 99);
  }

  private void deliverRequest(long id, String method) {
    network.deliver(
        new MultiplexedNetwork.Route(
            NodeId.ofGateway(0), NodeId.LEDGER, TunnelTopics.REQUESTS.id()),
        TunnelTopics.REQUESTS
            .codec()
            .encode(new TunnelTopics.Request(id, method, "/", List.of(), List.of(), Bytes.EMPTY)));
  }
}
