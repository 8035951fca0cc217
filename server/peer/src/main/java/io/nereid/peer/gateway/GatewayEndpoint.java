package io.nereid.peer.gateway;

import io.nereid.peer.api.Operation;
import io.nereid.peer.api.PaymentTrace;
import io.nereid.peer.api.Reply;
import io.nereid.peer.api.Service;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.EdgeLoad;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import java.lang.classfile.Label;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's end of the {@link GatewayTopics}. It runs the operations that the node's own port serves
 * too, so a gateway can do nothing that a client could not. Owned by the event loop.
 */
public final class GatewayEndpoint {
  /** A gateway has given up by then, so a handler can drop the work. */
  private static final long CALL_LIFETIME_NANOS = Duration.ofSeconds(30).toNanos();

  /** The largest page is well below this. */
  private static final int MAX_UNSPLIT_BYTES = Network.MAX_MESSAGE_BYTES / 2;

  /** With one more result, this leaves a quarter of the connection's queue to payments. */
  private static final int MAX_QUEUED_READ_BYTES = Network.MAX_QUEUED_BYTES / 2;

  private static final int PART_BYTES = 1 << 20;
  private static final int MAX_SPLIT_RESULTS = 2;
  private static final Duration PART_POLL_INTERVAL = Duration.ofMillis(5);

  private record CallId(NodeId gateway, long id) {}

  private final EventLoop loop;
  private final Network network;
  private final Outbox<GatewayTopics.Response> outbox;
  private final ReadQueue reads;
  private final GatewayLoads loads = new GatewayLoads();
  private final Map<Integer, Service> services = new HashMap<>();
  private final Map<NodeId, Long> requestTimes = new ConcurrentHashMap<>();

  /** Oldest first. */
  private final SequencedMap<CallId, CallReply> unanswered = new LinkedHashMap<>();

  private BiConsumer<NodeId, GatewayTopics.Update> updateListener = (_, _) -> {};
  private long executionCount;
  private int splitResultCount;

  public GatewayEndpoint(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
    this.outbox =
        new Outbox<>(
            loop,
            (gateway, items) ->
                network.send(gateway, GatewayTopics.RESPONSES, new GatewayTopics.Responses(items)));
    this.reads = new ReadQueue(loop);
    network.subscribe(GatewayTopics.REQUESTS, this::receive);
  }

  /** Starts the endpoint of a ledger or a watchtower, and returns its only service. */
  public static Service startService(Environment env) {
    return new GatewayEndpoint(env.loop(), env.network()).createService(0, env.router());
  }

  /** Returns the service of {@code zone}, whose own port has {@code router}. */
  public Service createService(int zone, Router router) {
    Service service = new Service(loop, router);
    services.put(zone, service);
    return service;
  }

  public void setUpdateListener(BiConsumer<NodeId, GatewayTopics.Update> listener) {
    updateListener = listener;
  }

  public Outbox<GatewayTopics.Response> getOutbox() {
    return outbox;
  }

  public long getQueuedBytes(NodeId gateway) {
    return network.getQueuedBytes(gateway) + outbox.getQueuedBytes(gateway);
  }

  /**
   * Returns how many gateways this replica has heard within {@code timeout}, as a follower too.
   * Thread-safe.
   */
  public int countHeardGateways(Duration timeout) {
    long now = loop.nanoTime();
    return (int) requestTimes.values().stream().filter(it -> now - it <= timeout.toNanos()).count();
  }

  private void receive(NodeId gateway, GatewayTopics.Requests requests) {
    if (gateway.role() != NodeId.Role.GATEWAY) {
      return;
    }
    long now = loop.nanoTime();
    requestTimes.put(gateway, now);
    while (!unanswered.isEmpty() && !unanswered.firstEntry().getValue().isAwaited()) {
      unanswered.pollFirstEntry();
    }
    for (GatewayTopics.Request request : requests.items()) {
      switch (request) {
        case GatewayTopics.Call call -> serve(gateway, call, now);
        case GatewayTopics.Update update -> updateListener.accept(gateway, update);
        case GatewayTopics.LoadReport(EdgeLoad load) ->
            outbox.add(
                gateway,
                new GatewayTopics.PeerLoad(loads.exchangeLoad(gateway, load, now)),
                0,
                false);
      }
    }
  }

  /** A gateway repeats a call that is slow, and a second execution would slow it further. */
  private void serve(NodeId gateway, GatewayTopics.Call call, long now) {
    Service service = services.get(call.zone());
    Operation.Priority priority =
        service == null ? Operation.Priority.WRITE : service.getPriority(call.operationId());
    boolean isRead = priority != Operation.Priority.WRITE;
    CallReply reply = new CallReply(new CallId(gateway, call.id()), isRead, now);
    if (unanswered.putIfAbsent(reply.call, reply) != null) {
      return;
    }
    if (service == null) {
      // The gateway may have learned of a move before or after this replica.
      reply.fail(
          ApiError.ofRetryable(
              ErrorCode.NOT_LEADER, network.getLocalNode() + " has no zone " + call.zone(), 200));
    } else if (isRead) {
      reads.add(priority, () -> service.invoke(call.operationId(), call.arguments(), reply), reply);
    } else {
      service.invoke(call.operationId(), call.arguments(), reply);
    }
  }

  private final class CallReply implements Reply<Bytes> {
    private final CallId call;
    private final boolean isRead;
    private final long arrivalTime;
    private List<Label> labels = List.of();
    private @Nullable PaymentTrace trace;
    private boolean isComplete;

    CallReply(CallId call, boolean isRead, long arrivalTime) {
      this.call = call;
      this.isRead = isRead;
      this.arrivalTime = arrivalTime;
    }

    @Override
    public void addLabel(Label label) {
      labels = Stream.concat(labels.stream(), Stream.of(label)).distinct().toList();
    }

    @Override
    public void setTrace(PaymentTrace stages) {
      trace = stages;
    }

    @Override
    public boolean isAwaited() {
      return !isComplete && !isExpired();
    }

    @Override
    public void succeed(Bytes result) {
      boolean needsSplit = result.size() > MAX_UNSPLIT_BYTES;
      if (needsSplit
          ? splitResultCount >= MAX_SPLIT_RESULTS
          : isRead
              && result.size() > Responses.MAX_SMALL_BODY_BYTES
              && getQueuedBytes(call.gateway) > MAX_QUEUED_READ_BYTES) {
        fail(Responses.TOO_MUCH_OUTPUT);
      } else if (needsSplit && complete()) {
        splitResultCount++;
        sendParts(result.array(), executionCount++, 0);
      } else if (complete()) {
        send(new GatewayTopics.Result(call.id, labels, trace, result), result, !isRead);
      }
    }

    /** A refusal is not urgent: under overload, each would cost a packet of its own. */
    @Override
    public void fail(ApiError error) {
      if (complete()) {
        Bytes encoded = new Bytes(Codec.of(ApiError.class).encode(error));
        send(new GatewayTopics.Failure(call.id, encoded), encoded, false);
      }
    }

    /** Keeps the connection's queue short, since payments' results wait in it too. */
    private void sendParts(byte[] result, long execution, int firstIndex) {
      int count = Math.ceilDiv(result.length, PART_BYTES);
      int index = firstIndex;
      for (; index < count && getQueuedBytes(call.gateway) < 2 * PART_BYTES; index++) {
        int offset = index * PART_BYTES;
        Bytes piece =
            new Bytes(
                Arrays.copyOfRange(result, offset, Math.min(result.length, offset + PART_BYTES)));
        send(new GatewayTopics.Part(call.id, execution, index, count, piece), piece, true);
      }
      if (index < count && !isExpired()) {
        int nextIndex = index;
        loop.schedule(PART_POLL_INTERVAL, () -> sendParts(result, execution, nextIndex));
      } else {
        splitResultCount--;
      }
    }

    private void send(GatewayTopics.Response response, Bytes content, boolean isUrgent) {
      outbox.add(call.gateway, response, content.size(), isUrgent);
    }

    private boolean isExpired() {
      return loop.nanoTime() - arrivalTime >= CALL_LIFETIME_NANOS;
    }

    /** Returns false if this reply is complete already. */
    private boolean complete() {
      boolean wasOpen = !isComplete;
      isComplete = true;
      unanswered.remove(call, this);
      return wasOpen;
    }
  }
}
