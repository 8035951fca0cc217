package io.nereid.merchant.leader;

import io.nereid.client.Connection;
import io.nereid.client.merchant.WebhookEndpoint;
import io.nereid.client.merchant.WebhookSender;
import io.nereid.client.rpc.Backoff;
import io.nereid.merchant.store.DeadLetters;
import io.nereid.merchant.store.Events;
import io.nereid.merchant.store.Lease;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the event log as webhooks, at least once. After a crash, the latest ones are repeated. */
final class EventPublisher {
  private static final Logger LOG = LoggerFactory.getLogger(EventPublisher.class);
  private static final int PAGE_SIZE = 1_000;
  private static final int MAX_UNSAVED_EVENTS = 20_000;
  private static final int MAX_REJECTIONS = 3;
  private static final Duration SAVE_INTERVAL = Duration.ofMillis(100);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_RETRY_MILLIS = 3_600_000;
  private static final Backoff DEAD_LETTER_BACKOFF = new Backoff(10_000, MAX_RETRY_MILLIS);

  /** {@code retryCount} is 0 unless the event was a dead letter already. */
  private record Result(Events.Stored event, int retryCount, Optional<String> failure) {}

  private final Lease lease;
  private final Connection connection;
  private final WebhookSender sender;
  private final ZoneMonitor zone;
  private final Signal eventSignal;
  private final int maxRetryCount;
  private final Semaphore capacity = new Semaphore(MAX_UNSAVED_EVENTS);
  private final BlockingQueue<Result> results = new LinkedBlockingQueue<>();

  private final NavigableSet<Long> unfinishedSequences = new ConcurrentSkipListSet<>();

  /** Rises only after {@link #unfinishedSequences} holds the events up to it. */
  private volatile long sentSequence;

  /** Owned by the thread of {@link #saveProgress}. */
  private final Set<Long> retriesInFlight = new HashSet<>();

  /** Owned by the same thread. */
  private boolean hasCheckedRetryTimes;

  EventPublisher(
      Lease lease,
      Connection connection,
      WebhookEndpoint endpoint,
      long cursor,
      ZoneMonitor zone,
      Signal eventSignal) {
    this.lease = lease;
    this.connection = connection;
    this.sender =
        new WebhookSender(
            connection.getNetwork().getLoop(),
            connection.getExternalHttpClient(),
            endpoint,
            failure -> LOG.warn("Webhook {}", failure));
    this.zone = zone;
    this.eventSignal = eventSignal;
    // Dead letters on which the endpoint hangs must leave connections for new events.
    this.maxRetryCount = Math.ceilDiv(endpoint.concurrency(), 2);
    this.sentSequence = cursor;
  }

  void publishEvents() throws InterruptedException {
    List<Events.Stored> events =
        lease.database().call(sql -> new Events(sql).listEventsAfter(sentSequence, PAGE_SIZE));
    if (!events.isEmpty()) {
      capacity.acquire(events.size());
      events.forEach(event -> unfinishedSequences.add(event.sequence()));
      sentSequence = events.getLast().sequence();
      connection.call(
          () -> {
            events.forEach(event -> sendEvent(event, 0));
            return true;
          });
    }
    if (events.size() < PAGE_SIZE) {
      eventSignal.await(IDLE_TIMEOUT);
    }
  }

  /** Commits the cursor with the dead letters that it passes, and retries those that are due. */
  void saveProgress() throws InterruptedException {
    Thread.sleep(SAVE_INTERVAL);
    List<Result> finished = new ArrayList<>();
    results.drainTo(finished);
    for (Result result : finished) {
      if (result.retryCount == 0) {
        unfinishedSequences.remove(result.event.sequence());
        capacity.release();
      } else {
        retriesInFlight.remove(result.event.sequence());
      }
    }
    long sent = sentSequence;
    Long firstUnfinished = unfinishedSequences.ceiling(0L);
    long cursor = firstUnfinished == null ? sent : firstUnfinished - 1;
    long now = zone.getNetworkTime().toEpochMilli();
    if (!finished.isEmpty()) {
      lease.runFenced(
          sql -> {
            finished.forEach(result -> saveResult(new DeadLetters(sql), result, now));
            new Events(sql).saveWebhookCursor(cursor);
          });
    }
    retryDeadLetters(now);
  }

  private static void saveResult(DeadLetters letters, Result result, long now) {
    if (result.failure.isPresent()) {
      LOG.warn("Webhook {} is a dead letter: {}", result.event.id(), result.failure.get());
      Duration delay =
          DEAD_LETTER_BACKOFF.computeDelay(result.retryCount + 1, 0, ThreadLocalRandom.current());
      // The failure may quote the endpoint's bytes, which the database may not be able to store.
      letters.saveLetter(
          new DeadLetters.DeadLetter(
              result.event,
              result.failure.get().replaceAll("\\P{Print}", " "),
              result.retryCount,
              now + delay.toMillis()));
    } else if (result.retryCount > 0) {
      letters.deleteLetter(result.event.sequence());
    }
  }

  private void retryDeadLetters(long now) {
    // A server that had no time from the network may have had a fast clock.
    if (!hasCheckedRetryTimes && zone.hasNetworkTime()) {
      long maxRetryAt = zone.getNetworkTime().toEpochMilli() + MAX_RETRY_MILLIS;
      lease.runFenced(sql -> new DeadLetters(sql).replayLettersAfter(maxRetryAt));
      hasCheckedRetryTimes = true;
    }
    for (DeadLetters.DeadLetter letter :
        lease.database().call(sql -> new DeadLetters(sql).listDueLetters(now, maxRetryCount))) {
      if (retriesInFlight.size() < maxRetryCount
          && retriesInFlight.add(letter.event().sequence())) {
        connection
            .getNetwork()
            .getLoop()
            .execute(() -> sendEvent(letter.event(), letter.retryCount() + 1));
      }
    }
  }

  private void sendEvent(Events.Stored event, int retryCount) {
    byte[] json = event.json().getBytes(StandardCharsets.UTF_8);
    Consumer<Optional<String>> callback =
        failure -> results.add(new Result(event, retryCount, failure));
    if (retryCount == 0) {
      sender.sendEvent(event.id(), json, MAX_REJECTIONS, callback);
    } else {
      sender.sendEventOnce(event.id(), json, callback);
    }
  }
}
