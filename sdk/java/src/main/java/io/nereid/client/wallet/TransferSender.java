package io.nereid.client.wallet;

import io.nereid.client.rpc.Backoff;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.ZoneClient;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.BatchFormat.IndexedOutcome;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Submits durable transfers in batches, in sequence order, again and again until each is removed.
 */
final class TransferSender {
  private static final int MAX_BATCH_SIZE = 256;
  private static final int MAX_OPEN_BATCHES = 8;
  private static final Duration BATCH_TIMEOUT = Duration.ofSeconds(10);

  private final EventLoop loop;
  private final ZoneClient zone;
  private final BiConsumer<Submission, Outcome> listener;
  private final Set<Hash> activeIds = new HashSet<>();
  private final NavigableMap<Long, Submission> unsent = new TreeMap<>();
  private int openBatchCount;
  private int failureCount;
  private boolean sendScheduled;
  private String lastFailure = "the zone has not answered";

  TransferSender(EventLoop loop, ZoneClient zone, BiConsumer<Submission, Outcome> listener) {
    this.loop = loop;
    this.zone = zone;
    this.listener = listener;
  }

  void add(Submission submission) {
    if (activeIds.add(submission.transfer().id())) {
      enqueue(submission);
    }
  }

  void remove(Submission submission) {
    if (activeIds.remove(submission.transfer().id())) {
      unsent.remove(submission.terms().sequence(), submission);
      failureCount = 0;
    }
  }

  String getLastFailure() {
    return lastFailure;
  }

  private void enqueue(Submission submission) {
    if (activeIds.contains(submission.transfer().id())) {
      unsent.put(submission.terms().sequence(), submission);
      if (!sendScheduled) {
        sendScheduled = true;
        loop.execute(this::sendBatches);
      }
    }
  }

  private void sendBatches() {
    sendScheduled = false;
    while (!unsent.isEmpty() && openBatchCount < MAX_OPEN_BATCHES) {
      List<Submission> submissions = new ArrayList<>();
      while (!unsent.isEmpty() && submissions.size() < MAX_BATCH_SIZE) {
        submissions.add(unsent.pollFirstEntry().getValue());
      }
      openBatchCount++;
      Batch batch = new Batch(submissions);
      Futures.observe(
          loop,
          zone.submitBatch(submissions, batch::acceptOutcomes, BATCH_TIMEOUT),
          _ -> batch.finish(),
          failure -> {
            lastFailure = Futures.describeFailure(failure);
            batch.finish();
          });
    }
  }

  private final class Batch {
    private final List<Submission> submissions;
    private int retryAfterMillis;

    Batch(List<Submission> submissions) {
      this.submissions = submissions;
    }

    void acceptOutcomes(List<IndexedOutcome> outcomes) {
      for (IndexedOutcome item : outcomes) {
        if (item.outcome() instanceof Outcome.Failed(ApiError error)) {
          lastFailure = error.message();
          retryAfterMillis = Math.max(retryAfterMillis, error.retryAfterMillis());
        }
        listener.accept(submissions.get(item.index()), item.outcome());
      }
    }

    void finish() {
      openBatchCount--;
      sendBatches();
      if (submissions.stream().anyMatch(item -> activeIds.contains(item.transfer().id()))) {
        loop.schedule(
            Backoff.DEFAULT.computeDelay(++failureCount, retryAfterMillis, loop.getRandom()),
            () -> submissions.forEach(TransferSender.this::enqueue));
      }
    }
  }
}
