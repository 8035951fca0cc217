package io.nereid.peer.watchtower;

import io.nereid.peer.watchtower.QueryTopics.Query;
import io.nereid.peer.watchtower.QueryTopics.Request;
import io.nereid.peer.watchtower.QueryTopics.Response;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.VerificationException;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends a query to one watchtower after another until one answers. Owned by the event loop. */
final class QueryDispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(QueryDispatcher.class);
  private static final int MAX_CALLS = 16_384;
  private static final int MAX_INLINE_DECODE_BYTES = 16 << 10;
  private static final int ATTEMPTS_PER_TIMEOUT = 4;

  /** A rebuild races the seal countdown, so a silent watchtower must not hold a download longer. */
  private static final Duration MAX_FAILOVER_DELAY = Duration.ofMillis(600);

  private static final Duration RETRY_DELAY = Duration.ofMillis(25);
  private static final Duration SUSPICION_PERIOD = Duration.ofSeconds(5);

  private final EventLoop loop;
  private final Network network;
  private final Map<Long, Call<?>> calls = new HashMap<>();

  /** When each unresponsive watchtower last missed an attempt's timeout. */
  private final Map<NodeId, Long> timeoutNanos = new HashMap<>();

  private long nextRequestId;

  QueryDispatcher(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
    // Random, so that a response to an earlier process matches nothing.
    this.nextRequestId = loop.getRandom().nextLong(Long.MAX_VALUE / 2);
    network.subscribe(QueryTopics.RESPONSES, this::receiveResponse);
  }

  /**
   * Passes the first answer to {@code callback}, or null after {@code timeout}. An empty list is
   * the answer only once no responsive watchtower has offered more.
   */
  <T> void send(
      List<NodeId> watchtowers,
      int zone,
      Query query,
      Function<byte[], T> decoder,
      Duration timeout,
      Consumer<@Nullable T> callback) {
    if (calls.size() >= MAX_CALLS) {
      loop.execute(() -> callback.accept(null));
      return;
    }
    Request request = new Request(nextRequestId++, zone, query);
    Call<T> call = new Call<>(watchtowers, request, decoder, timeout, callback);
    calls.put(request.requestId(), call);
    call.startRound();
  }

  private void receiveResponse(NodeId sender, Response response) {
    timeoutNanos.remove(sender);
    Call<?> call = calls.get(response.requestId());
    if (call != null && call.watchtowers.contains(sender)) {
      call.receiveBody(sender, response.body());
    }
  }

  private boolean isSuspected(NodeId watchtower) {
    Long nanos = timeoutNanos.get(watchtower);
    return nanos != null && loop.nanoTime() - nanos < SUSPICION_PERIOD.toNanos();
  }

  /** One query. A late answer to an earlier attempt still completes it. */
  private final class Call<T> {
    final List<NodeId> watchtowers;
    private final long requestId;
    private final int zone;
    private final byte[] payload;
    private final Function<byte[], T> decoder;
    private final Duration attemptTimeout;
    private final long deadlineNanos;
    private final Consumer<@Nullable T> callback;
    private final Deque<NodeId> untried = new ArrayDeque<>(3);
    private @Nullable NodeId current;
    private @Nullable T emptyAnswer;
    private Cancellable timer = () -> {};

    Call(
        List<NodeId> watchtowers,
        Request request,
        Function<byte[], T> decoder,
        Duration timeout,
        Consumer<@Nullable T> callback) {
      this.watchtowers = watchtowers;
      this.requestId = request.requestId();
      this.zone = request.zone();
      this.payload = QueryTopics.REQUESTS.codec().encode(request);
      this.decoder = decoder;
      long attemptNanos = timeout.toNanos() / ATTEMPTS_PER_TIMEOUT;
      this.attemptTimeout =
          Duration.ofNanos(
              watchtowers.size() == 1
                  ? attemptNanos
                  : Math.min(attemptNanos, MAX_FAILOVER_DELAY.toNanos()));
      this.deadlineNanos = loop.nanoTime() + timeout.toNanos();
      this.callback = callback;
    }

    void startRound() {
      // A zone's queries start at the same watchtower, whose block cache is then warm.
      List<NodeId> suspects = new ArrayList<>();
      for (int i = 0; i < watchtowers.size(); i++) {
        NodeId watchtower = watchtowers.get((zone + i) % watchtowers.size());
        (isSuspected(watchtower) ? suspects : untried).add(watchtower);
      }
      // After a partition all are suspected, and a fixed order could repeat the lost one.
      suspects.sort(Comparator.comparingLong(it -> timeoutNanos.getOrDefault(it, 0L)));
      untried.addAll(suspects);
      startAttempt();
    }

    private void startAttempt() {
      timer.cancel();
      NodeId next = untried.pollFirst();
      current = next;
      if (loop.nanoTime() - deadlineNanos >= 0
          || (emptyAnswer != null && (next == null || isSuspected(next)))) {
        complete(emptyAnswer);
      } else if (next == null) {
        timer = loop.schedule(RETRY_DELAY, this::startRound);
      } else {
        network.sendBytes(next, QueryTopics.REQUESTS.id(), payload);
        timer =
            loop.schedule(
                attemptTimeout,
                () -> {
                  timeoutNanos.put(next, loop.nanoTime());
                  startAttempt();
                });
      }
    }

    void receiveBody(NodeId sender, @Nullable Bytes body) {
      if (body == null) {
        receiveAnswer(sender, Optional.empty());
      } else if (body.size() <= MAX_INLINE_DECODE_BYTES) {
        receiveAnswer(sender, decodeBody(sender, body));
      } else {
        loop.compute(() -> decodeBody(sender, body), answer -> receiveAnswer(sender, answer));
      }
    }

    private Optional<T> decodeBody(NodeId sender, Bytes body) {
      try {
        return Optional.of(decoder.apply(body.array()));
      } catch (MalformedException | VerificationException e) {
        LOG.warn("Dropped a response from {}: {}", sender, e.getMessage());
        return Optional.empty();
      }
    }

    private void receiveAnswer(NodeId sender, Optional<T> answer) {
      if (!calls.containsKey(requestId)) {
        return;
      }
      if (answer.isPresent()) {
        if (!(answer.get() instanceof List<?> list && list.isEmpty())) {
          complete(answer.get());
          return;
        }
        emptyAnswer = answer.get();
      }
      if (sender.equals(current)) {
        startAttempt();
      }
    }

    private void complete(@Nullable T answer) {
      timer.cancel();
      calls.remove(requestId);
      callback.accept(answer);
    }
  }
}
