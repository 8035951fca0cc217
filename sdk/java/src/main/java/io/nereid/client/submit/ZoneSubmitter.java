package io.nereid.client.submit;

import io.nereid.client.rpc.Backoff;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ServerSelector;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpClient;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The queue and the open requests for one zone. Owned by the event loop. */
final class ZoneSubmitter implements Exchange.Owner {
  /**
   * The next request waits this long times the cube of the open requests. An idle zone gets a
   * transfer at once, and a busy one about ten batches within its latency (journal/many-zones.md).
   */
  private static final long SPACING_UNIT_NANOS = 4_000;

  private static final long MAX_SPACING_NANOS = 10_000_000;

  /** Enough for requests that all stay open for 2 s, because a peer zone is unreachable. */
  private static final int MAX_OPEN_REQUESTS = 1_024;

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);
  private static final long SLOW_NANOS = Duration.ofMillis(150).toNanos();

  /** One attempt serves the whole queue, so a short maximum adds little load. */
  private static final Backoff BACKOFF = new Backoff(4, 40);

  private static final int MIN_WINDOW = 256;
  private static final double WINDOW_GROWTH_PER_OUTCOME = 0.25;

  private final EventLoop loop;
  private final HttpClient http;
  private final ServerSelector leader;
  private final SubmitterOptions options;
  private final BacklogMonitor backlog;
  private final Exchange.Context context;
  private final Runnable onFinish = this::countFinished;

  private final Deque<QueuedTransfer> unsent = new ArrayDeque<>();

  /** Older than all of {@link #unsent}, and sent first. */
  private final PriorityQueue<QueuedTransfer> retries = new PriorityQueue<>();

  /** Retried together at the next check, which keeps pipelined transfers in order. */
  private final List<QueuedTransfer> deferred = new ArrayList<>();

  private final Set<Exchange> exchanges = new LinkedHashSet<>();

  /** The limit on transfers in flight. Overload halves it, so that retries do not prolong that. */
  private double window;

  private long nextOrdinal;
  private int unfinishedCount;
  private int inFlightCount;
  private int failureCount;
  private long lastSendTime;
  private long lastOutcomeTime;
  private long resumeTime;
  private long earliestDeadline;
  private String lastFailure = "no response";
  private boolean checkScheduled;
  private boolean flushQueued;
  private Cancellable flushTimer = () -> {};
  private @Nullable Exchange lastFailedExchange;

  ZoneSubmitter(
      NetworkClient network,
      HttpClient http,
      int zone,
      SubmitterOptions options,
      GatewayMonitor gateways,
      SubmitterObserver observer) {
    this.loop = network.getLoop();
    this.http = http;
    this.leader = network.getZone(zone).getServers().selector();
    this.options = options;
    this.backlog = new BacklogMonitor(loop.nanoTime());
    this.context = new Exchange.Context(network, zone, options.format(), observer, gateways, this);
    this.window = options.maxInFlight();
    this.lastSendTime = loop.nanoTime();
    this.lastOutcomeTime = lastSendTime;
    this.resumeTime = lastSendTime;
  }

  /** Thread-safe. */
  boolean isBacklogged() {
    return backlog.isBacklogged();
  }

  String getLastFailure() {
    return lastFailure;
  }

  Submitter.Handle submit(Submission submission, Duration timeout, OutcomeListener listener) {
    long deadline = Deadline.after(loop, timeout).nanoTime();
    QueuedTransfer transfer =
        new QueuedTransfer(submission, nextOrdinal++, deadline, listener, onFinish);
    if (++unfinishedCount > options.maxUnfinished()) {
      String message =
          "the submitter holds "
              + options.maxUnfinished()
              + " transfers for "
              + leader
              + " already";
      loop.execute(
          () -> transfer.finish(new Outcome.Failed(ApiError.of(ErrorCode.OVERLOADED, message))));
      return transfer;
    }
    if (unfinishedCount == 1 || deadline - earliestDeadline < 0) {
      earliestDeadline = deadline;
    }
    unsent.add(transfer);
    requestFlush();
    scheduleCheck();
    return transfer;
  }

  @Override
  public void onOutcome(Exchange exchange, QueuedTransfer transfer, Outcome outcome) {
    inFlightCount--;
    if (outcome instanceof Outcome.Failed failed && !failed.error().outcomeKnown()) {
      handleError(exchange, transfer, failed.error());
      return;
    }
    failureCount = 0;
    lastOutcomeTime = loop.nanoTime();
    window = Math.min(options.maxInFlight(), window + WINDOW_GROWTH_PER_OUTCOME);
    if (outcome instanceof Outcome.Pending pending) {
      lastFailure = "the transfer is pending";
      transfer.reportPending(pending);
      retryLater(transfer);
    } else {
      transfer.finish(outcome);
    }
  }

  @Override
  public void onUnanswered(QueuedTransfer transfer) {
    inFlightCount--;
    retries.add(transfer);
  }

  @Override
  public void onClose(Exchange exchange, @Nullable String failure) {
    exchanges.remove(exchange);
    if (failure != null && exchange.url.equals(leader.getUrl())) {
      lastFailure = exchange.url + ": " + failure;
      leader.reportFailure(exchange.url);
      pauseSending(exchange.url.equals(leader.getUrl()) ? exchange.getHeaderDelayMillis() : 0);
    }
    requestFlush();
  }

  private void handleError(Exchange exchange, QueuedTransfer transfer, ApiError error) {
    lastFailure = error.message();
    if (error.code() == ErrorCode.OVERLOADED) {
      backlog.recordOverload(loop.nanoTime());
    }
    switch (error.code()) {
      case OVERLOADED, NOT_LEADER, UNAVAILABLE -> {
        retries.add(transfer);
        // A replica that is no longer selected may have an outdated hint.
        if (exchange != lastFailedExchange && exchange.url.equals(leader.getUrl())) {
          lastFailedExchange = exchange;
          leader.reportError(exchange.url, error);
          if (pauseSending(error.retryAfterMillis()) && error.code() == ErrorCode.OVERLOADED) {
            window = Math.min(window, Math.max(MIN_WINDOW, Math.min(window, inFlightCount) / 2));
          }
        }
      }
      default -> retryLater(transfer);
    }
  }

  private void retryLater(QueuedTransfer transfer) {
    (options.backoff() ? deferred : retries).add(transfer);
  }

  /** Returns true if a pause starts now. The failures that arrive during one count as one. */
  private boolean pauseSending(int retryAfterMillis) {
    long now = loop.nanoTime();
    if (!options.backoff() || now - resumeTime < 0) {
      return false;
    }
    failureCount++;
    resumeTime =
        now + BACKOFF.computeDelay(failureCount, retryAfterMillis, loop.getRandom()).toNanos();
    return true;
  }

  /** Flushes after the tasks that are queued already, so that their transfers share a request. */
  private void requestFlush() {
    if (!flushQueued && countQueued() > 0) {
      flushQueued = true;
      loop.execute(this::flush);
    }
  }

  private void flush() {
    flushQueued = false;
    flushTimer.cancel();
    while (countQueued() > 0
        && inFlightCount < (int) window
        && exchanges.size() < MAX_OPEN_REQUESTS) {
      long delay = computeSendDelay();
      if (delay > 0) {
        flushTimer = loop.schedule(Duration.ofNanos(delay), this::flush);
        return;
      }
      sendBatch();
    }
  }

  private long computeSendDelay() {
    long now = loop.nanoTime();
    long spacing =
        countQueued() >= options.format().getMaxItems()
            ? 0
            : Math.min(
                MAX_SPACING_NANOS, (long) Math.pow(exchanges.size(), 3) * SPACING_UNIT_NANOS);
    return Math.max(resumeTime - now, lastSendTime + spacing - now);
  }

  private void sendBatch() {
    int limit = Math.min(options.format().getMaxItems(), (int) window - inFlightCount);
    List<QueuedTransfer> batch = new ArrayList<>(Math.min(limit, countQueued()));
    while (batch.size() < limit && countQueued() > 0) {
      QueuedTransfer transfer = retries.isEmpty() ? unsent.remove() : retries.remove();
      if (!transfer.isFinished()) {
        batch.add(transfer);
      }
    }
    if (!batch.isEmpty()) {
      Exchange exchange = new Exchange(context, leader.getUrl(), batch);
      exchanges.add(exchange);
      inFlightCount += batch.size();
      lastSendTime = loop.nanoTime();
      exchange.send(http);
    }
  }

  private void scheduleCheck() {
    if (!checkScheduled && (unfinishedCount > 0 || !exchanges.isEmpty())) {
      checkScheduled = true;
      loop.schedule(CHECK_INTERVAL, this::checkProgress);
    }
  }

  private void checkProgress() {
    checkScheduled = false;
    retries.addAll(deferred);
    deferred.clear();
    if (unfinishedCount > 0 && loop.nanoTime() - earliestDeadline >= 0) {
      expireTransfers();
    }
    backlog.update(loop.nanoTime(), unfinishedCount);
    leaveSilentGateway();
    // A leader that has just answered another request is slow at worst, and needs no probe.
    boolean isSilent = loop.nanoTime() - lastOutcomeTime >= SLOW_NANOS;
    for (Exchange exchange : List.copyOf(exchanges)) {
      if (exchange.getSilenceNanos() < SLOW_NANOS) {
        continue;
      }
      if (!exchange.url.equals(leader.getUrl())) {
        exchange.abort("the server is silent, and another one is selected");
      } else if (isSilent) {
        leader.reportSlow(exchange.url);
      }
    }
    requestFlush();
    scheduleCheck();
  }

  private void leaveSilentGateway() {
    if (context.network().getTopology().listGateways().size() < 2) {
      return;
    }
    String url = leader.getUrl();
    LongSummaryStatistics silences =
        exchanges.stream()
            .filter(exchange -> exchange.url.equals(url))
            .mapToLong(Exchange::getSilenceNanos)
            .summaryStatistics();
    if (silences.getMax() >= SLOW_NANOS
        && context.gateways().checkSilence(url, (int) silences.getCount(), silences.getMax())) {
      lastFailure = url + ": the gateway is silent";
      leader.reportFailure(url);
    }
  }

  private void expireTransfers() {
    long now = loop.nanoTime();
    List<QueuedTransfer> transfers = new ArrayList<>(retries);
    transfers.addAll(unsent);
    exchanges.forEach(exchange -> transfers.addAll(exchange.transfers));
    Outcome timeout =
        new Outcome.Failed(
            ApiError.of(
                ErrorCode.UNAVAILABLE, leader + " gave no outcome in time: " + lastFailure));
    earliestDeadline = now + Long.MAX_VALUE / 2;
    for (QueuedTransfer transfer : transfers) {
      if (now - transfer.deadline >= 0) {
        transfer.finish(timeout);
      } else if (transfer.deadline - earliestDeadline < 0) {
        earliestDeadline = transfer.deadline;
      }
    }
    retries.removeIf(QueuedTransfer::isFinished);
    unsent.removeIf(QueuedTransfer::isFinished);
  }

  private int countQueued() {
    return retries.size() + unsent.size();
  }

  private void countFinished() {
    unfinishedCount--;
    backlog.countFinished();
  }
}
