package io.nereid.peer.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.api.Operation;
import io.nereid.peer.api.Route;
import io.nereid.peer.api.Service;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.net.MultiplexedNetwork;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.netty.NettyEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A node whose gateway takes nothing from their connection. */
@Timeout(60)
class GatewayEndpointTest {
  private static final Operation<Operation.NoArguments, Bytes> READ =
      Operation.of(1, Operation.Priority.READ, Operation.NoArguments.class, Bytes.class);
  private static final Operation<Operation.NoArguments, Bytes> WRITE =
      Operation.of(2, Operation.Priority.WRITE, Operation.NoArguments.class, Bytes.class);

  private final CompletableFuture<Integer> countAtNextTask = new CompletableFuture<>();

  @AutoClose
  private final NettyEventLoop loop =
      NettyEventLoop.start("node", 1, countAtNextTask::completeExceptionally);

  private final List<GatewayTopics.Response> responses = new ArrayList<>();
  private long queuedBytes;

  private final MultiplexedNetwork network =
      new MultiplexedNetwork(NodeId.LEDGER) {
        @Override
        protected void transmit(Route route, byte[] payload) {
          queuedBytes += payload.length;
          responses.addAll(GatewayTopics.RESPONSES.codec().decode(payload).items());
        }

        @Override
        public long getQueuedBytes(NodeId peer) {
          return queuedBytes;
        }
      };

  private final Service service = new GatewayEndpoint(loop, network).createService(0, new Router());

  @Test
  void refusesLargeReadsBeforeTheConnectionDropsMessages() {
    Bytes result = new Bytes(new byte[370_000]);
    service.addEncoded(READ, (_, reply) -> reply.succeed(result));
    service.addEncoded(WRITE, (_, reply) -> reply.succeed(result));

    for (int id = 0; id < 200; id++) {
      int callId = id;
      loop.runAndWait(() -> deliverCall(callId, READ, Bytes.EMPTY));
    }
    loop.runAndWait(() -> deliverCall(200, WRITE, Bytes.EMPTY));

    assertThat(listErrorCodes()).containsOnly(ErrorCode.OVERLOADED);
    assertThat(listResponses()).contains(new GatewayTopics.Result(200, List.of(), null, result));
    assertThat(loop.call(() -> queuedBytes)).isLessThan(Network.MAX_QUEUED_BYTES);
  }

  @Test
  void sendsPartsOnlyAsTheConnectionDrains() {
    service.addEncoded(READ, (_, reply) -> reply.succeed(new Bytes(new byte[40 << 20])));

    loop.runAndWait(() -> deliverCall(0, READ, Bytes.EMPTY));

    assertThat(listResponses()).hasOnlyElementsOfType(GatewayTopics.Part.class);
    assertThat(loop.call(() -> queuedBytes)).isBetween(1L << 20, 4L << 20);
  }

  @Test
  void otherTasksRunBetweenTheReadsOfOnePacket() {
    AtomicInteger readCount = new AtomicInteger();
    service.addEncoded(
        READ,
        (_, reply) -> {
          LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
          readCount.incrementAndGet();
          reply.succeed(Bytes.EMPTY);
        });

    loop.execute(
        () -> {
          for (int id = 0; id < 100; id++) {
            deliverCall(id, READ, Bytes.EMPTY);
          }
          loop.execute(() -> countAtNextTask.complete(readCount.get()));
        });

    assertThat(countAtNextTask.join()).isBetween(1, 99);
  }

  @Test
  void runsOtherReadsBeforeHistoryAndRefusesHistoryFirst() {
    Operation<Operation.NoArguments, Bytes> history =
        Operation.of(3, Operation.Priority.HISTORY, Operation.NoArguments.class, Bytes.class);
    service.addEncoded(history, (_, reply) -> reply.succeed(Bytes.EMPTY));
    service.addEncoded(
        READ,
        (_, reply) -> {
          LockSupport.parkNanos(Duration.ofMillis(150).toNanos());
          reply.succeed(Bytes.EMPTY);
        });

    loop.runAndWait(
        () -> {
          deliverCall(0, READ, Bytes.EMPTY);
          deliverCall(1, history, Bytes.EMPTY);
          deliverCall(2, READ, Bytes.EMPTY);
          deliverCall(3, READ, Bytes.EMPTY);
        });
    while (listResponses().size() < 4) {
      LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
    }

    assertThat(listResponses())
        .filteredOn(GatewayTopics.Failure.class::isInstance)
        .extracting(it -> ((GatewayTopics.Failure) it).id())
        .containsExactly(1L);
  }

  @Test
  void failsOnlyTheCallThatIsMalformedUnknownOrHitsADefect() {
    service.addEncoded(
        WRITE,
        (_, _) -> {
          throw new IllegalStateException("a defect");
        });

    loop.runAndWait(
        () -> {
          deliverCall(0, WRITE, new Bytes(new byte[1]));
          deliverCall(1, READ, Bytes.EMPTY);
          deliverCall(2, WRITE, Bytes.EMPTY);
        });

    assertThat(listErrorCodes())
        .containsExactly(ErrorCode.MALFORMED, ErrorCode.NOT_FOUND, ErrorCode.UNAVAILABLE);
  }

  private List<GatewayTopics.Response> listResponses() {
    return loop.call(() -> List.copyOf(responses));
  }

  private List<ErrorCode> listErrorCodes() {
    return listResponses().stream()
        .filter(GatewayTopics.Failure.class::isInstance)
        .map(it -> Codec.of(ApiError.class).decode(((GatewayTopics.Failure) it).error().array()))
        .map(ApiError::code)
        .toList();
  }

  private void deliverCall(long id, Operation<?, ?> operation, Bytes arguments) {
    network.deliver(
        new MultiplexedNetwork.Route(
            NodeId.ofGateway(0), NodeId.LEDGER, GatewayTopics.REQUESTS.id()),
        GatewayTopics.REQUESTS
            .codec()
            .encode(
                new GatewayTopics.Requests(
                    List.of(new GatewayTopics.Call(id, 0, operation.id(), arguments)))));
  }
}
