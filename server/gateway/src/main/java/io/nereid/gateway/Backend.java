package io.nereid.gateway;

import io.nereid.peer.api.Operation;
import io.nereid.peer.api.PaymentTrace;
import io.nereid.peer.api.Reply;
import io.nereid.peer.gateway.GatewayTopics;
import io.nereid.peer.watchtower.RetryBudget;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Nodes that give equivalent answers. A call goes to the next one if a node is silent or
 * unavailable, within a budget, which is safe because every call is idempotent. A leader that
 * announces itself gets each call once, however slow it is, and only the client repeats a call that
 * was refused as overloaded. Owned by the core loop.
 */
final class Backend {

  /**
   * @param retryInterval the time between two attempts of one request
   * @param timeout the silence after which a request fails
   */
  record Timing(Duration retryInterval, Duration timeout) {}

  private final String name;
  private final EventLoop loop;
  private final Calls transport;

  private final int zone;
  private final Timing timing;
  private final ApiError timeoutError;
  private final Set<Call> calls = new LinkedHashSet<>();
  private final RetryBudget retries;
  private List<NodeId> nodes;
  private int openWeight;
  private int preferredIndex;
  private @Nullable NodeId leader;

  /** {@code zone} selects the service of a group's replicas, and is 0 for other nodes. */
  Backend(
      String name, EventLoop loop, Calls transport, List<NodeId> nodes, int zone, Timing timing) {
    this.name = name;
    this.loop = loop;
    this.transport = transport;
    this.nodes = nodes;
    this.zone = zone;
    this.retries = new RetryBudget(loop.nanoTime());
    this.timing = timing;
    this.timeoutError =
        ApiError.ofRetryable(
            ErrorCode.UNAVAILABLE,
            name + " did not answer within " + timing.timeout.toMillis() + " ms",
            GatewayLimits.TIMEOUT_RETRY_AFTER_MILLIS);
    this.preferredIndex = loop.getRandom().nextInt(nodes.size());
  }

  /** Runs {@code operation} with its encoded {@code arguments}, and replies its encoded result. */
  void call(Operation<?, ?> operation, Bytes arguments, Reply<Bytes> reply) {
    int weight = 1 + arguments.size() / 1_024;
    if (openWeight + weight > GatewayLimits.MAX_OPEN_WEIGHT) {
      reply.fail(
          ApiError.ofRetryable(
              ErrorCode.OVERLOADED,
              "too many requests await " + name,
              GatewayLimits.FULL_RETRY_AFTER_MILLIS));
      return;
    }
    openWeight += weight;
    retries.recordCall();
    Call call = new Call(operation, arguments, weight, reply);
    calls.add(call);
    call.sendTo(leader == null ? nodes.get(preferredIndex) : leader);
  }

  /** Returns whether {@code error} says that no node answered. */
  boolean isTimeout(ApiError error) {
    return error.equals(timeoutError);
  }

  /** {@code current} is this backend's nodes, and after them any that the topology has gained. */
  void addNodes(List<NodeId> current) {
    if (current.size() > nodes.size()) {
      nodes = current;
    }
  }

  /** The calls that went to the earlier nodes are repeated, like those to a lost leader. */
  void replaceNodes(List<NodeId> replacements) {
    nodes = replacements;
    leader = null;
  }

  @Nullable NodeId getLeader() {
    return leader;
  }

  boolean hasLeader() {
    return leader != null;
  }

  /** Sends every unanswered call to {@code node}, which has started to lead. */
  void startTerm(NodeId node) {
    leader = node;
    calls.forEach(call -> call.restartAt(node));
  }

  void forgetLeader() {
    leader = null;
  }

  /** Repeats and expires calls. */
  void onTick() {
    long now = loop.nanoTime();
    for (Call call : calls.isEmpty() ? List.<Call>of() : List.copyOf(calls)) {
      if (now - call.progressTime > timing.timeout.toNanos()) {
        preferredIndex = (nodes.indexOf(call.target) + 1) % nodes.size();
        call.fail(timeoutError);
      } else if (call.split == null
          && leader == null
          && now - call.sendTime > timing.retryInterval.toNanos()
          && retries.tryWithdraw(now)) {
        call.sendToNext();
      }
    }
  }

  private final class Call implements Calls.Listener {
    final GatewayTopics.Call message;
    final boolean isUrgent;
    final int weight;
    final Reply<Bytes> reply;
    NodeId target = nodes.getFirst();
    long sendTime;
    long progressTime = loop.nanoTime();
    int sendCount;
    int rejectionCount;
    boolean hasTimeRejection;
    @Nullable SplitResult split;

    Call(Operation<?, ?> operation, Bytes arguments, int weight, Reply<Bytes> reply) {
      this.message = new GatewayTopics.Call(transport.open(this), zone, operation.id(), arguments);
      this.isUrgent = operation.priority() == Operation.Priority.WRITE;
      this.weight = weight;
      this.reply = reply;
    }

    void sendTo(NodeId node) {
      target = node;
      sendCount++;
      sendTime = loop.nanoTime();
      transport.getOutbox().add(node, message, message.arguments().size(), isUrgent);
    }

    void sendToNext() {
      sendTo(nodes.get((nodes.indexOf(target) + 1) % nodes.size()));
    }

    void restartAt(NodeId node) {
      if (split == null || !split.getSender().equals(node)) {
        releaseParts();
        sendTo(node);
      }
    }

    @Override
    public void onResult(NodeId sender, GatewayTopics.Result result) {
      if (nodes.contains(sender)) {
        result.labels().forEach(reply::addLabel);
        if (result.trace() != null) {
          reply.setTrace(result.trace());
          recordRoundTrip(result.trace());
        }
        succeed(sender, result.value());
      }
    }

    /** The result of a repeated call may answer any of its copies. */
    void recordRoundTrip(PaymentTrace trace) {
      if (sendCount == 1) {
        transport.recordRoundTrip(loop.nanoTime() - sendTime - trace.getTotalMicros() * 1_000);
      }
    }

    @Override
    public void onFailure(NodeId sender, ApiError error) {
      if (nodes.contains(sender)
          && split == null
          && !retryAfterRejection(sender, error)
          && !retryAfterTimeRejection(sender, error)) {
        preferredIndex = nodes.indexOf(sender);
        fail(error);
      }
    }

    @Override
    public void onPart(NodeId sender, GatewayTopics.Part part) {
      if (split == null && part.index() == 0 && nodes.contains(sender)) {
        split = transport.createSplitResult(sender, part);
      }
      if (split == null || !split.isContinuedBy(sender, part)) {
        return;
      }
      progressTime = loop.nanoTime();
      if (!split.tryAdd(part.value())) {
        fail(Responses.TOO_MUCH_OUTPUT);
      } else if (part.index() + 1 == part.count()) {
        succeed(sender, split.join());
      }
    }

    /** Returns false if {@code error} is the call's answer. */
    boolean retryAfterRejection(NodeId sender, ApiError error) {
      if (error.code() == ErrorCode.NOT_LEADER) {
        if (sender.equals(leader)) {
          forgetLeader();
        }
        return true;
      }
      boolean hasUntriedNode =
          error.code() == ErrorCode.UNAVAILABLE
              && sender.role() != NodeId.Role.ZONE
              && ++rejectionCount < nodes.size()
              && retries.tryWithdraw(loop.nanoTime());
      if (hasUntriedNode) {
        sendToNext();
      }
      return hasUntriedNode;
    }

    /** A watchtower checks a token's expiry by its own clock, so a second one must agree. */
    boolean retryAfterTimeRejection(NodeId sender, ApiError error) {
      if (error.code() != ErrorCode.UNAUTHORIZED
          || error.zoneTime() == null
          || hasTimeRejection
          || sender.role() != NodeId.Role.WATCHTOWER
          || nodes.size() == 1) {
        return false;
      }
      hasTimeRejection = true;
      target = sender;
      sendToNext();
      return true;
    }

    void succeed(NodeId sender, Bytes result) {
      preferredIndex = nodes.indexOf(sender);
      close();
      reply.succeed(result);
    }

    void fail(ApiError error) {
      close();
      reply.fail(error);
    }

    void close() {
      calls.remove(this);
      openWeight -= weight;
      transport.close(message.id());
      releaseParts();
    }

    void releaseParts() {
      if (split != null) {
        split.release();
        split = null;
      }
    }
  }
}
