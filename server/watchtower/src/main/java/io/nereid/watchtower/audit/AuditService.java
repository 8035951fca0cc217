package io.nereid.watchtower.audit;

import io.nereid.peer.api.Reply;
import io.nereid.peer.ledger.LedgerClient;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.audit.AuditProof;
import io.nereid.protocol.audit.AuditVerifier;
import io.nereid.protocol.audit.ZonePosition;
import io.nereid.protocol.audit.ZoneStatement;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.ledger.LedgerBlock;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.watchtower.audit.CutCollector.Complete;
import io.nereid.watchtower.audit.CutCollector.Incomplete;
import io.nereid.watchtower.audit.CutCollector.Result;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles audit proofs, and keeps the newest complete cut. Owned by the event loop. */
public final class AuditService {
  private static final Logger LOG = LoggerFactory.getLogger(AuditService.class);

  private static final int MAX_RECENT_AGE_BLOCKS = 2;

  private static final int MAX_CACHED_HEADS = 256;

  private final EventLoop loop;
  private final LedgerClient ledger;
  private final AuditVerifier verifier;
  private final ReportSource source;
  private final ReportExchange exchange;
  private final long graceBlocks;
  private final Duration nextCutTimeout;
  private final NavigableMap<Long, LedgerHead> recentHeads = new TreeMap<>();
  private final List<Runnable> refreshCallbacks = new ArrayList<>();
  private @Nullable Complete newest;

  /** The newest cut that proves every unsealed zone, and the monotonic time at which it was. */
  private @Nullable Complete newestProved;

  private long provedAtNanos;

  /** When a cut last had every comparison of payouts that it needs. */
  private long completedAtNanos;

  private long ledgerAdvancedAtNanos;
  private @Nullable String failure;
  private List<String> missing = List.of("the ledger has not closed an epoch yet");

  public AuditService(
      Environment env,
      Genesis genesis,
      Topology topology,
      LedgerClient ledger,
      ReportSource source) {
    this.loop = env.loop();
    this.ledger = ledger;
    this.verifier = new AuditVerifier(genesis);
    this.provedAtNanos = loop.nanoTime();
    this.completedAtNanos = provedAtNanos;
    this.ledgerAdvancedAtNanos = provedAtNanos;
    this.source = source;
    this.exchange = new ReportExchange(env, topology, source, () -> getLedgerHeight() - 1);
    this.graceBlocks =
        Math.ceilDiv(WatchtowerLimits.EPOCH_GRACE_MILLIS, genesis.blockIntervalMillis());
    this.nextCutTimeout = Duration.ofMillis(3L * genesis.blockIntervalMillis()).plusSeconds(5);
    ledger.followHead(this::cacheHead);
    loop.scheduleRepeating(WatchtowerLimits.AUDIT_REFRESH_PERIOD, () -> refreshCut(() -> {}));
    loop.scheduleRepeating(WatchtowerLimits.AUDIT_VERIFICATION_PERIOD, this::verifyNewest);
    env.metrics()
        .registerGauge(
            "nereid_audit_failed",
            "1 if the newest complete cut does not verify.",
            () -> failure == null ? 0 : 1);
    env.metrics().registerHealthCheck(HealthCheck.AUDIT_FAILED, () -> failure);
    env.metrics().registerHealthCheck(HealthCheck.AUDIT_STALE, this::findStaleness);
    env.metrics()
        .registerGauge(
            "nereid_audit_age_blocks",
            "Ledger blocks since the newest cut that proves every unsealed zone.",
            () -> getLedgerHeight() - getEpoch(newestProved));
  }

  /** Replies with a recent cut if there is one, and else with the newest that can be completed. */
  public void readNewest(Reply<AuditProof> reply) {
    if (newest != null && getLedgerHeight() - getNewestEpoch() <= MAX_RECENT_AGE_BLOCKS) {
      sendNewest(reply);
    } else {
      refreshCut(() -> sendNewest(reply));
    }
  }

  /** Replies with a cut that contains every payment that was final before this call. */
  public void readNext(Reply<AuditProof> reply) {
    long deadline = loop.nanoTime() + nextCutTimeout.toNanos();
    this.<LedgerHead>callLedger(
        ledger::fetchFreshHead,
        head -> awaitEpoch(head.getHeight(), deadline, reply),
        () -> reply.fail(createUnavailable(List.of("the ledger is unreachable"))));
  }

  /** Replies with the cut of {@code epoch}. */
  public void readEpoch(long epoch, Reply<AuditProof> reply) {
    if (epoch < getLedgerHeight()) {
      sendEpoch(epoch, reply);
    } else {
      // This node's head may be old, so only the ledger can deny the epoch.
      this.<LedgerHead>callLedger(
          ledger::fetchFreshHead,
          _ -> sendEpoch(epoch, reply),
          () -> reply.fail(createUnavailable(List.of("the ledger is unreachable"))));
    }
  }

  private void sendEpoch(long epoch, Reply<AuditProof> reply) {
    if (epoch >= getLedgerHeight()) {
      reply.fail(
          ApiError.of(
              ErrorCode.NOT_FOUND,
              "epoch is " + epoch + ", expected one below ledger block " + getLedgerHeight()));
      return;
    }
    collectCut(
        epoch,
        0,
        result -> {
          switch (result) {
            case Complete cut -> reply.succeed(createProof(cut, cut.missing()));
            case Incomplete incomplete -> reply.fail(createUnavailable(incomplete.missing()));
          }
        });
  }

  private void awaitEpoch(long epoch, long deadline, Reply<AuditProof> reply) {
    refreshCut(
        () -> {
          boolean hasExpired = loop.nanoTime() - deadline >= 0;
          Complete cut = hasExpired || !awaitsProvedCut() ? newest : newestProved;
          if (cut != null && getEpoch(cut) >= epoch) {
            sendCut(cut, reply);
          } else if (!hasExpired) {
            loop.schedule(
                WatchtowerLimits.AUDIT_POLL_PERIOD, () -> awaitEpoch(epoch, deadline, reply));
          } else {
            reply.fail(
                createUnavailable(
                    missing.isEmpty() ? List.of("epoch " + epoch + " is still open") : missing));
          }
        });
  }

  /**
   * Clients verify for themselves; this result is for the operator's alert. It goes through JSON as
   * theirs does, which also keeps the encoder's start-up out of the first request.
   */
  private void verifyNewest() {
    if (newest != null) {
      AuditProof proof = createProof(newest, missing);
      loop.compute(() -> findFailure(proof), result -> failure = result.orElse(null));
    }
  }

  private Optional<String> findFailure(AuditProof proof) {
    try {
      verifier.verifyPartial(Json.decode(Json.encode(proof), AuditProof.class));
      return Optional.empty();
    } catch (VerificationException e) {
      LOG.error("The audit of epoch {} failed: {}", proof.epoch(), e.getMessage());
      return Optional.of("the audit of epoch " + proof.epoch() + " failed: " + e.getMessage());
    }
  }

  private @Nullable String findStaleness() {
    long ageMillis = getProvedAgeMillis();
    return ageMillis <= verifier.getMaxAgeMillis()
        ? null
        : "no cut has proved every unsealed zone for %d s%s"
            .formatted(
                ageMillis / 1_000, missing.isEmpty() ? "" : ": " + String.join("; ", missing));
  }

  /** A zone's election or a slow watchtower must not fail an audit while a recent cut passes. */
  private boolean awaitsProvedCut() {
    return getProvedAgeMillis() < verifier.getMaxAgeMillis() / 2;
  }

  private long getProvedAgeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - provedAtNanos);
  }

  private void sendNewest(Reply<AuditProof> reply) {
    Complete cut = awaitsProvedCut() ? newestProved : newest;
    long missedBlockCount = source.getHighestEpoch() - getLedgerHeight();
    long silenceMillis = TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - ledgerAdvancedAtNanos);
    // An old cut would look recent beside this node's own head, and another may have a newer one.
    if (silenceMillis > verifier.getMaxAgeMillis()) {
      reply.fail(
          createUnavailable(
              List.of("no ledger block has arrived for " + silenceMillis / 1_000 + " s")));
    } else if (missedBlockCount > graceBlocks + MAX_RECENT_AGE_BLOCKS) {
      reply.fail(
          createUnavailable(
              List.of("this watchtower is " + missedBlockCount + " blocks behind the ledger")));
    } else {
      sendCut(cut, reply);
    }
  }

  /** A watchtower that reaches no peer must let a gateway try one that does. */
  private void sendCut(@Nullable Complete cut, Reply<AuditProof> reply) {
    if (cut == null || (!cut.isProved() && exchange.isIsolated())) {
      reply.fail(createUnavailable(missing));
    } else {
      reply.succeed(createProof(cut, missing));
    }
  }

  /** Tries to complete the last closed epoch. Concurrent callers share one attempt. */
  private void refreshCut(Runnable callback) {
    long epoch = getLedgerHeight() - 1;
    if (epoch <= getNewestEpoch()) {
      callback.run();
      return;
    }
    refreshCallbacks.add(callback);
    if (refreshCallbacks.size() > 1) {
      return;
    }
    collectCut(
        epoch,
        graceBlocks,
        result -> {
          missing = List.of();
          recordResult(result);
          if (result instanceof Incomplete first && first.fallbackEpoch() > getNewestEpoch()) {
            collectCut(
                first.fallbackEpoch(),
                0,
                fallback -> {
                  recordResult(fallback);
                  finishRefresh();
                });
          } else {
            finishRefresh();
          }
        });
  }

  private void recordResult(Result result) {
    switch (result) {
      case Complete cut -> {
        newest = cut;
        completedAtNanos = cut.awaitsComparison() ? completedAtNanos : loop.nanoTime();
        missing = Stream.concat(missing.stream(), cut.missing().stream()).distinct().toList();
        if (cut.isProved()) {
          newestProved = cut;
          provedAtNanos = loop.nanoTime();
        }
      }
      case Incomplete incomplete -> missing = incomplete.missing();
    }
  }

  private void finishRefresh() {
    List<Runnable> callbacks = List.copyOf(refreshCallbacks);
    refreshCallbacks.clear();
    callbacks.forEach(Runnable::run);
  }

  private void collectCut(long epoch, long grace, Consumer<Result> callback) {
    boolean isOverdue =
        TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - completedAtNanos)
            > verifier.getMaxAgeMillis();
    Consumer<LedgerHead> collect =
        head ->
            new CutCollector(loop, exchange, head, grace, isOverdue, callback)
                .start(getLatestHead());
    LedgerHead cached = recentHeads.get(epoch);
    if (cached != null) {
      collect.accept(cached);
      return;
    }
    this.<LedgerBlock>callLedger(
        receiver -> ledger.fetchBlock(epoch, receiver),
        block -> collect.accept(block.head()),
        () -> callback.accept(new Incomplete(List.of("the ledger is unreachable"), 0)));
  }

  private <T> void callLedger(
      Function<Consumer<T>, Cancellable> call, Consumer<T> callback, Runnable timeoutCallback) {
    List<Cancellable> pending = new ArrayList<>();
    Runnable cancelAll = () -> pending.forEach(Cancellable::cancel);
    pending.add(
        call.apply(
            value -> {
              cancelAll.run();
              callback.accept(value);
            }));
    pending.add(
        loop.schedule(
            WatchtowerLimits.AUDIT_LEDGER_TIMEOUT,
            () -> {
              cancelAll.run();
              timeoutCallback.run();
            }));
  }

  private AuditProof createProof(Complete cut, List<String> reasons) {
    List<ZoneStatement> statements =
        IntStream.range(0, cut.zones().size()).mapToObj(zone -> signAbsence(cut, zone)).toList();
    return AuditProof.of(cut.ledger(), getLatestHead(), statements, reasons);
  }

  private ZoneStatement signAbsence(Complete cut, int zone) {
    ZoneStatement statement = cut.zones().get(zone);
    if (!(statement.position() instanceof ZonePosition.Unavailable)
        || !cut.ledger().isSealed(zone)) {
      return statement;
    }
    ZoneStatement signed = source.signAbsence(statement, zone, cut.ledger());
    // This watchtower's key may hold no slot.
    return signed.isAbsenceSigned(zone, cut.ledger(), getLatestHead()) ? signed : statement;
  }

  private static ApiError createUnavailable(List<String> reasons) {
    return ApiError.ofRetryable(
        ErrorCode.UNAVAILABLE,
        "the cut is incomplete: "
            + (reasons.isEmpty() ? "a zone has not closed its epoch" : String.join("; ", reasons)),
        500);
  }

  private void cacheHead(LedgerHead head) {
    if (recentHeads.put(head.getHeight(), head) == null) {
      ledgerAdvancedAtNanos = loop.nanoTime();
    }
    if (recentHeads.size() > MAX_CACHED_HEADS) {
      recentHeads.pollFirstEntry();
    }
  }

  private LedgerHead getLatestHead() {
    return Objects.requireNonNull(ledger.getHead());
  }

  private long getLedgerHeight() {
    LedgerHead head = ledger.getHead();
    return head == null ? 0 : head.getHeight();
  }

  private long getNewestEpoch() {
    return getEpoch(newest);
  }

  private static long getEpoch(@Nullable Complete cut) {
    return cut == null ? 0 : cut.ledger().getHeight();
  }
}
