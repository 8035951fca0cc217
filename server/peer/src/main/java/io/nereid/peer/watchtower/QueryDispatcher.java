package io.nereid.peer.watchtower;

import io.nereid.peer.watchtower.QueryTopics.Query;
import io.nereid.peer.watchtower.QueryTopics.Request;
import io.nereid.peer.watchtower.QueryTopics.Response;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.VerificationException;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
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
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a query to one watchtower after another until one answers. A watchtower drops an attempt
 * that it cannot start in time, and an answer that it did start is used until the call's deadline.
 * Owned by the event loop.
 */
final class QueryDispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(QueryDispatcher.class);
  private static final int MAX_CALLS = 16_384;
  private static final int MAX_INLINE_DECODE_BYTES = 16 << 10;
  private static final int ATTEMPTS_PER_TIMEOUT = 4;

  /** A rebuild races the seal countdown, so a silent watchtower must not hold a download longer. */
  private static final Duration MAX_FAILOVER_DELAY = Duration.ofMillis(600);

  /** Each attempt of a download may last this long while its answer is arriving. */
  private static final Duration MAX_TRANSFER_TIME = Duration.ofSeconds(30);

  /** A hedged read goes to a second watchtower if the first has not answered by then. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(60);

  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(25);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(400);
  private static final Duration SUSPICION_PERIOD = Duration.ofSeconds(5);

  /** A failure after this many timely answers is probably a passing delay. */
  private static final int MIN_RELIABLE_ANSWERS = 8;

  private static final Duration BRIEF_SUSPICION_PERIOD = Duration.ofMillis(250);

  /** The recent attempts at one watchtower. */
  private static final class Reliability {
    /** When it last refused an attempt or missed its timeout. */
    long failureNanos;

    long suspicionNanos;
    int answerCount;
  }

  private final EventLoop loop;
  private final Network network;
  private final Map<Long, Call<?>> calls = new HashMap<>();

  private final RetryBudget retryBudget;

  private final IntUnaryOperator firstIndexOfZone;
  private final Map<Integer, Integer> firstIndices = new HashMap<>();
  private final Map<NodeId, Reliability> reliabilities = new HashMap<>();
  private final Map<NodeId, Long> responseNanos = new HashMap<>();
  private long nextRequestId;

  QueryDispatcher(EventLoop loop, Network network, Topology topology) {
    this(loop, network, zone -> ReadOrder.computeFirstIndex(topology, zone));
  }

  QueryDispatcher(EventLoop loop, Network network, IntUnaryOperator firstIndexOfZone) {
    this.firstIndexOfZone = firstIndexOfZone;
    this.loop = loop;
    this.network = network;
    this.retryBudget = new RetryBudget(loop.nanoTime());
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
      ReadPriority priority,
      Function<byte[], T> decoder,
      Duration timeout,
      Consumer<@Nullable T> callback) {
    send(watchtowers, zone, query, priority, decoder, _ -> false, timeout, callback);
  }

  /**
   * Passes on an answer that {@code needsTwoSenders} only after another watchtower's such answer.
   */
  <T> void send(
      List<NodeId> watchtowers,
      int zone,
      Query query,
      ReadPriority priority,
      Function<byte[], T> decoder,
      Predicate<T> needsTwoSenders,
      Duration timeout,
      Consumer<@Nullable T> callback) {
    if (priority.isClientDriven()) {
      if (calls.size() >= MAX_CALLS) {
        loop.execute(() -> callback.accept(null));
        return;
      }
      retryBudget.recordCall();
    }
    long attemptMillis = timeout.toMillis() / ATTEMPTS_PER_TIMEOUT;
    if (watchtowers.size() > 1) {
      attemptMillis = Math.min(attemptMillis, MAX_FAILOVER_DELAY.toMillis());
    }
    // A read that starts in the first half of its attempt usually ends before the next attempt.
    Request request = new Request(nextRequestId++, zone, query, priority, (int) attemptMillis / 2);
    Call<T> call = new Call<>(watchtowers, request, decoder, needsTwoSenders, timeout, callback);
    calls.put(request.requestId(), call);
    call.startRound();
  }

  /** Returns whether one of {@code watchtowers} has answered or refused any query since then. */
  boolean hasResponseSince(List<NodeId> watchtowers, long startNanos) {
    return watchtowers.stream()
        .map(responseNanos::get)
        .anyMatch(nanos -> nanos != null && nanos - startNanos >= 0);
  }

  private void receiveResponse(NodeId sender, Response response) {
    responseNanos.put(sender, loop.nanoTime());

    Call<?> call = calls.get(response.requestId());
    if (call != null && call.watchtowers.contains(sender)) {
      call.receiveBody(sender, response.body());
    }
  }

  private boolean isSuspected(NodeId watchtower) {
    Reliability reliability = getReliability(watchtower);
    return reliability.suspicionNanos > 0
        && loop.nanoTime() - reliability.failureNanos < reliability.suspicionNanos;
  }

  /** The attempts that one delay hits together count as one failure. */
  private void recordFailure(NodeId watchtower) {
    Reliability reliability = getReliability(watchtower);
    if (reliability.suspicionNanos != BRIEF_SUSPICION_PERIOD.toNanos()
        || !isSuspected(watchtower)) {
      boolean wasReliable = reliability.answerCount >= MIN_RELIABLE_ANSWERS;
      reliability.failureNanos = loop.nanoTime();
      reliability.suspicionNanos =
          (wasReliable ? BRIEF_SUSPICION_PERIOD : SUSPICION_PERIOD).toNanos();
    }
    reliability.answerCount = 0;
  }

  private void recordAnswer(NodeId watchtower) {
    Reliability reliability = getReliability(watchtower);
    reliability.suspicionNanos = 0;
    reliability.answerCount = Math.min(reliability.answerCount + 1, MIN_RELIABLE_ANSWERS);
  }

  private Reliability getReliability(NodeId watchtower) {
    return reliabilities.computeIfAbsent(watchtower, _ -> new Reliability());
  }

  /** One query. A late answer to an earlier attempt still completes it. */
  private final class Call<T> {
    final List<NodeId> watchtowers;
    private final Request request;
    private final byte[] payload;
    private final Function<byte[], T> decoder;
    private final Predicate<T> needsTwoSenders;
    private final Consumer<@Nullable T> callback;
    private final Backoff backoff = new Backoff(loop.getRandom(), MIN_RETRY_DELAY, MAX_RETRY_DELAY);
    private final Deque<NodeId> untried = new ArrayDeque<>(3);

    /** The watchtowers whose attempt has no answer yet, oldest first. */
    private final List<NodeId> awaited = new ArrayList<>(3);

    private boolean isFirstAttempt = true;
    private long deadlineNanos;
    private long attemptEndNanos;
    private @Nullable T emptyAnswer;

    /** The watchtower whose answer awaits a second one. */
    private @Nullable NodeId firstSender;

    private Cancellable timer = () -> {};

    Call(
        List<NodeId> watchtowers,
        Request request,
        Function<byte[], T> decoder,
        Predicate<T> needsTwoSenders,
        Duration timeout,
        Consumer<@Nullable T> callback) {
      this.needsTwoSenders = needsTwoSenders;
      this.watchtowers = watchtowers;
      this.request = request;
      this.payload = QueryTopics.REQUESTS.codec().encode(request);
      this.decoder = decoder;
      this.deadlineNanos = loop.nanoTime() + timeout.toNanos();
      this.callback = callback;
    }

    void startRound() {
      int firstIndex = firstIndices.computeIfAbsent(request.zone(), firstIndexOfZone::applyAsInt);
      List<NodeId> suspects = new ArrayList<>();
      for (int i = 0; i < watchtowers.size(); i++) {
        NodeId watchtower = watchtowers.get((firstIndex + i) % watchtowers.size());
        (isSuspected(watchtower) ? suspects : untried).add(watchtower);
      }
      // After a partition all are suspected, and a fixed order could repeat the lost one.
      suspects.sort(Comparator.comparingLong(it -> getReliability(it).failureNanos));
      untried.addAll(suspects);
      untried.remove(firstSender);
      startAttempt();
    }

    private void startAttempt() {
      NodeId next = untried.peekFirst();
      long remainingNanos = deadlineNanos - loop.nanoTime();
      if (remainingNanos <= 0 || (emptyAnswer != null && (next == null || isSuspected(next)))) {
        complete(emptyAnswer);
      } else if (next == null) {
        // No attempt is repeated while it may still be queued.
        long queuedNanos = awaited.isEmpty() ? 0 : attemptEndNanos - loop.nanoTime();
        setTimer(Math.max(0, queuedNanos) + backoff.takeDelay().toNanos(), this::startRound);
      } else if (isFirstAttempt
          || !request.priority().isClientDriven()
          || retryBudget.tryWithdraw(loop.nanoTime())) {
        sendAttempt(untried.removeFirst());
      } else if (awaited.isEmpty()) {
        complete(emptyAnswer);
      } else {
        setTimer(remainingNanos, this::startAttempt);
      }
    }

    private void sendAttempt(NodeId watchtower) {
      long timeoutNanos = Duration.ofMillis(2L * request.timeoutMillis()).toNanos();
      boolean isHedged = isFirstAttempt && request.priority().isHedged();
      isFirstAttempt = false;
      attemptEndNanos = loop.nanoTime() + timeoutNanos;
      awaited.remove(watchtower);
      awaited.add(watchtower);
      network.sendBytes(watchtower, QueryTopics.REQUESTS.id(), payload);
      long startNanos = loop.nanoTime();
      setTimer(
          isHedged ? HEDGE_DELAY.toNanos() : timeoutNanos,
          () -> expireAttempt(watchtower, startNanos));
    }

    /** On a slow link, a second copy of a large answer would only delay the first. */
    private void expireAttempt(NodeId watchtower, long startNanos) {
      if (request.query() instanceof QueryTopics.Blocks
          && loop.nanoTime() - startNanos < MAX_TRANSFER_TIME.toNanos()
          && awaited.stream().anyMatch(network::isReceivingFrom)) {
        deadlineNanos += MAX_FAILOVER_DELAY.toNanos();
        setTimer(MAX_FAILOVER_DELAY.toNanos(), () -> expireAttempt(watchtower, startNanos));
      } else {
        recordFailure(watchtower);
        startAttempt();
      }
    }

    private void setTimer(long delayNanos, Runnable task) {
      timer.cancel();
      timer =
          loop.schedule(
              Duration.ofNanos(Math.clamp(deadlineNanos - loop.nanoTime(), 0, delayNanos)), task);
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
      if (!calls.containsKey(request.requestId())) {
        return;
      }
      boolean isNewestAttempt = !awaited.isEmpty() && awaited.getLast().equals(sender);
      awaited.remove(sender);
      if (answer.isEmpty()) {
        recordFailure(sender);
      } else if (answer.get() instanceof List<?> list && list.isEmpty()) {
        emptyAnswer = answer.get();
      } else {
        // A late answer ends no suspicion, or a watchtower that is mostly paused would stay first.
        if (isNewestAttempt) {
          recordAnswer(sender);
        }
        if (!needsTwoSenders.test(answer.get())
            || (firstSender != null && !firstSender.equals(sender))) {
          complete(answer.get());
          return;
        }
        // The second read is no retry, so it takes no budget and has a hedge of its own.
        isFirstAttempt |= firstSender == null;
        firstSender = sender;
        untried.remove(sender);
      }
      if (isNewestAttempt) {
        startAttempt();
      }
    }

    private void complete(@Nullable T answer) {
      timer.cancel();
      calls.remove(request.requestId());
      callback.accept(answer);
    }
  }
}
