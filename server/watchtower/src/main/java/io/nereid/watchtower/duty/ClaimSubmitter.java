package io.nereid.watchtower.duty;

import io.nereid.peer.ledger.LedgerClient;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.metrics.Metrics;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Files one kind of claim until the ledger reflects it. The queue holds keys, and builds each claim
 * from current state just before every attempt. Owned by the event loop.
 */
final class ClaimSubmitter<K> {
  private static final Logger LOG = LoggerFactory.getLogger(ClaimSubmitter.class);

  private static final int BATCH_SIZE = 128;
  private static final int MAX_OPEN_BATCHES = 2;

  /** Builds the claims of the {@code keys} that still need one, or null if it cannot now. */
  interface ClaimBuilder<K> {
    void buildClaims(List<K> keys, Consumer<@Nullable Claims<K>> callback);
  }

  private final EventLoop loop;
  private final LedgerClient ledger;
  private final String description;
  private final Duration retryPeriod;
  private final ClaimBuilder<K> builder;
  private final DelayedKeys<K> waiting;
  private final DelayedKeys<K> unconfirmed;

  /** The keys of each batch in progress. */
  private final List<Set<K>> openBatches = new ArrayList<>();

  private boolean paused;
  private long submittedCount;

  ClaimSubmitter(DutyContext context, String kind, Duration retryPeriod, ClaimBuilder<K> builder) {
    this.loop = context.env().loop();
    this.ledger = context.ledger();
    this.description = kind + " claim for zone " + context.zone();
    this.retryPeriod = retryPeriod;
    this.builder = builder;
    this.waiting = new DelayedKeys<>(loop, this::startBatches);
    this.unconfirmed = new DelayedKeys<>(loop, this::startBatches);
    String[] labels = {"zone", Integer.toString(context.zone()), "kind", kind};
    Metrics metrics = context.env().metrics();
    metrics.registerCounter(
        "nereid_watchtower_claims_submitted_total",
        "Claims sent to the ledger, including retries.",
        () -> submittedCount,
        labels);
    metrics.registerGauge(
        "nereid_watchtower_claims_pending",
        "Claims that wait to be checked, filed or included.",
        this::countPending,
        labels);
  }

  /** Counts the keys that wait, except those of the batches in progress. */
  long countPending() {
    return (long) waiting.size() + unconfirmed.size();
  }

  /** Returns whether {@code key} waits or is in progress. */
  boolean contains(K key) {
    return waiting.contains(key)
        || unconfirmed.contains(key)
        || openBatches.stream().anyMatch(keys -> keys.contains(key));
  }

  /** Builds the claim of {@code key} after {@code delay}, unless that is already scheduled. */
  void add(K key, Duration delay) {
    waiting.add(key, delay);
  }

  /** Like {@link #add}, unless the ledger has queued a claim of {@code key}. */
  void addOnce(K key, Duration delay) {
    if (!unconfirmed.contains(key)) {
      add(key, delay);
    }
  }

  /** Stops retrying {@code key}, because a ledger block reflects its claim. */
  void confirm(K key) {
    if (unconfirmed.remove(key)
        && unconfirmed.size() == WatchtowerLimits.MAX_UNCONFIRMED_CLAIMS - BATCH_SIZE) {
      loop.execute(this::startBatches);
    }
  }

  private void startBatches() {
    while (!paused && openBatches.size() < MAX_OPEN_BATCHES) {
      Set<K> keys = new LinkedHashSet<>(unconfirmed.removeDue(BATCH_SIZE));
      if (unconfirmed.size() + keys.size()
          <= WatchtowerLimits.MAX_UNCONFIRMED_CLAIMS - BATCH_SIZE) {
        keys.addAll(waiting.removeDue(BATCH_SIZE - keys.size()));
      }
      if (keys.isEmpty()) {
        return;
      }
      openBatches.add(keys);
      builder.buildClaims(List.copyOf(keys), claims -> submitClaims(keys, claims));
    }
  }

  private void submitClaims(Set<K> keys, @Nullable Claims<K> claims) {
    if (claims == null) {
      keys.forEach(key -> waiting.add(key, WatchtowerLimits.CLAIM_READ_RETRY_DELAY));
      loop.schedule(WatchtowerLimits.CLAIM_READ_RETRY_DELAY, () -> finishBatch(keys));
      return;
    }
    claims.unreadKeys().forEach(key -> waiting.add(key, Duration.ZERO));
    List<K> claimed = keys.stream().filter(claims.byKey()::containsKey).toList();
    if (claimed.isEmpty()) {
      loop.execute(() -> finishBatch(keys));
      return;
    }
    submittedCount += claimed.size();
    ledger.submit(
        claimed.stream().map(claims.byKey()::get).toList(),
        results -> {
          handleResults(claimed, results);
          finishBatch(keys);
        });
  }

  private void handleResults(List<K> keys, List<ClaimResult> results) {
    int failedCount = 0;
    String reason = "the ledger did not answer";
    for (int i = 0; i < keys.size(); i++) {
      ClaimResult.Status status = i < results.size() ? results.get(i).status() : null;
      if (status == ClaimResult.Status.QUEUED) {
        unconfirmed.add(keys.get(i), retryPeriod);
      } else if (status != ClaimResult.Status.DONE) {
        // Behind the other keys, so that a claim that is always rejected blocks none of them.
        waiting.add(keys.get(i), retryPeriod);
        failedCount++;
        reason = status == null ? reason : results.get(i).message();
      }
    }
    if (failedCount > 0) {
      LOG.info("Will retry {} x {}: {}", failedCount, description, reason);
    }
    if (failedCount == BATCH_SIZE && !paused) {
      paused = true;
      loop.schedule(retryPeriod, this::resume);
    }
  }

  private void resume() {
    paused = false;
    startBatches();
  }

  private void finishBatch(Set<K> keys) {
    openBatches.remove(keys);
    startBatches();
  }
}
