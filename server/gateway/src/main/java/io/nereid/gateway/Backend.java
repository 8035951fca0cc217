package io.nereid.gateway;

import io.nereid.peer.gateway.TunnelTopics;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Nodes that give equivalent answers. A request goes to the next one if a node is silent or
 * unavailable, which is safe because every request is idempotent. A leader that announces itself
 * gets each request once, however slow it is: repeating them would add to its overload. Owned by
 * the core loop.
 */
final class Backend {
  /** A request counts 1, and 1 more for each KiB of its body and fields. */
  private static final int MAX_OPEN_WEIGHT = 16_384;

  private static final int STATUS_UNAUTHORIZED = 401;
  private static final int STATUS_UNAVAILABLE = 503;

  /**
   * @param retryInterval the time between two attempts of one request
   * @param timeout the silence after which a request fails
   */
  record Timing(Duration retryInterval, Duration timeout) {
    /** The timeout is below a wallet's, so that its connection survives. */
    static final Timing ZONE = new Timing(Duration.ofMillis(250), Duration.ofSeconds(4));

    static final Timing WATCHTOWERS = new Timing(Duration.ofSeconds(1), Duration.ofSeconds(4));

    static final Timing BRIEF = new Timing(Duration.ofSeconds(1), Duration.ofMillis(500));

    /** For a request that any node answers from memory, and behind which others wait. */
    static final Timing ANY_NODE = new Timing(Duration.ofMillis(100), Duration.ofMillis(500));

    /** For a request that may wait for a ledger block. */
    static final Timing LONG = new Timing(Duration.ofSeconds(3), Duration.ofSeconds(30));
  }

  private final String name;
  private final EventLoop loop;
  private final Tunnel tunnel;
  private final List<NodeId> nodes;
  private final Timing timing;
  private final Set<Call> calls = new LinkedHashSet<>();
  private int openWeight;
  private int preferredIndex;
  private @Nullable NodeId leader;

  Backend(String name, EventLoop loop, Tunnel tunnel, List<NodeId> nodes, Timing timing) {
    this.name = name;
    this.loop = loop;
    this.tunnel = tunnel;
    this.nodes = nodes;
    this.timing = timing;
    this.preferredIndex = loop.getRandom().nextInt(nodes.size());
  }

  void send(HttpRequest request, ResponseListener listener) {
    int byteCount =
        request.body().size()
            + request.path().length()
            + countChars(request.query())
            + countChars(request.headers());
    int weight = 1 + byteCount / 1_024;
    if (openWeight + weight > MAX_OPEN_WEIGHT) {
      listener.onFailure(
          ApiError.ofRetryable(ErrorCode.OVERLOADED, "too many requests await " + name, 500));
      return;
    }
    openWeight += weight;
    Call call = new Call(request, weight, listener);
    calls.add(call);
    call.sendTo(leader == null ? nodes.get(preferredIndex) : leader);
  }

  private static int countChars(Map<String, String> fields) {
    int count = 0;
    for (Map.Entry<String, String> field : fields.entrySet()) {
      count += field.getKey().length() + field.getValue().length();
    }
    return count;
  }

  /** Returns the error in {@code part}. A newer node can send one that this release lacks. */
  static ApiError decodeError(TunnelTopics.ResponsePart part) {
    try {
      return Json.decode(part.body().array(), ApiError.class);
    } catch (MalformedException e) {
      return ApiError.of(
          ErrorCode.UNAVAILABLE,
          "a node's response with status " + part.status() + " is unreadable: " + e.getMessage());
    }
  }

  boolean hasLeader() {
    return leader != null;
  }

  /**
   * Sends every unanswered request to {@code node}, which has started to lead. It ends the
   * responses that another node has started, so that their clients resubmit the rest.
   */
  void startTerm(NodeId node) {
    leader = node;
    for (Call call : List.copyOf(calls)) {
      if (call.partCount == 0) {
        call.sendTo(node);
      } else if (!call.target.equals(node)) {
        call.failAsUnavailable("has a new leader");
      }
    }
  }

  void forgetLeader() {
    leader = null;
  }

  /** Repeats and expires requests. */
  void onTick() {
    long now = loop.nanoTime();
    for (Call call : calls.isEmpty() ? List.<Call>of() : List.copyOf(calls)) {
      if (now - call.progressTime > timing.timeout.toNanos()) {
        call.failAsUnavailable("did not answer within " + timing.timeout.toMillis() + " ms");
      } else if (call.partCount == 0
          && leader == null
          && now - call.sendTime > timing.retryInterval.toNanos()) {
        call.sendToNext();
      }
    }
  }

  private final class Call implements Tunnel.Listener {
    final TunnelTopics.Request request;
    final int weight;
    final ResponseListener listener;
    NodeId target = nodes.getFirst();
    long sendTime;
    long progressTime = loop.nanoTime();
    long execution;
    int partCount;
    int rejectionCount;
    boolean hasTimeRejection;
    @Nullable SplitResponse split;

    Call(HttpRequest request, int weight, ResponseListener listener) {
      this.request = tunnel.open(request, this);
      this.weight = weight;
      this.listener = listener;
    }

    void sendTo(NodeId node) {
      target = node;
      sendTime = loop.nanoTime();
      tunnel.send(node, request);
    }

    void sendToNext() {
      sendTo(nodes.get((nodes.indexOf(target) + 1) % nodes.size()));
    }

    @Override
    public void onPart(NodeId sender, TunnelTopics.ResponsePart part) {
      if (partCount == 0 && part.index() == 0 && nodes.contains(sender)) {
        if (part.status() == STATUS_UNAVAILABLE && retryAfterRejection(sender, part)) {
          return;
        }
        if (part.status() == STATUS_UNAUTHORIZED && retryAfterTimeRejection(sender, part)) {
          return;
        }
        preferredIndex = nodes.indexOf(sender);
        target = sender;
        execution = part.execution();
      } else if (partCount == 0
          || !sender.equals(target)
          || part.execution() != execution
          || part.index() != partCount) {
        return;
      }
      partCount++;
      progressTime = loop.nanoTime();
      if (SplitResponse.startsWith(part)) {
        split = tunnel.createSplitResponse();
      }
      if (split != null && !split.tryAdd(part)) {
        fail(Responses.TOO_MUCH_OUTPUT);
      } else if (part.isLast()) {
        close();
        listener.onPart(split == null ? part : split.join());
      } else if (split == null) {
        listener.onPart(part);
      }
    }

    /** Returns false if the rejection is the request's answer. */
    boolean retryAfterRejection(NodeId sender, TunnelTopics.ResponsePart part) {
      if (sender.role() != NodeId.Role.ZONE) {
        boolean hasUntriedNode = ++rejectionCount < nodes.size();
        if (hasUntriedNode) {
          sendToNext();
        }
        return hasUntriedNode;
      }
      if (decodeError(part).code() != ErrorCode.NOT_LEADER) {
        return false;
      }
      if (sender.equals(leader)) {
        forgetLeader();
      }
      return true;
    }

    /** A watchtower checks a token's expiry by its own clock, so a second one must agree. */
    boolean retryAfterTimeRejection(NodeId sender, TunnelTopics.ResponsePart part) {
      if (hasTimeRejection
          || sender.role() != NodeId.Role.WATCHTOWER
          || nodes.size() == 1
          || decodeError(part).zoneTime() == null) {
        return false;
      }
      hasTimeRejection = true;
      target = sender;
      sendToNext();
      return true;
    }

    void failAsUnavailable(String reason) {
      fail(ApiError.ofRetryable(ErrorCode.UNAVAILABLE, name + " " + reason, 200));
    }

    void fail(ApiError error) {
      close();
      listener.onFailure(error);
    }

    void close() {
      calls.remove(this);
      openWeight -= weight;
      tunnel.close(request);
      if (split != null) {
        split.release();
      }
    }
  }
}
