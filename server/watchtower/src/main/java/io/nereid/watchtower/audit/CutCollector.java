package io.nereid.watchtower.audit;

import io.nereid.protocol.audit.Cut;
import io.nereid.protocol.audit.ExitAttestation;
import io.nereid.protocol.audit.HeadAttestation;
import io.nereid.protocol.audit.ZonePosition;
import io.nereid.protocol.audit.ZoneStatement;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Gathers the cut of one epoch, in rounds of requests. Owned by the event loop. */
final class CutCollector {
  sealed interface Result {}

  /**
   * A cut that later blocks cannot correct. If it fails verification, the money is wrong. {@code
   * missing} says why zones are unavailable in it.
   */
  record Complete(
      LedgerHead ledger, List<ZoneStatement> zones, List<String> missing, boolean awaitsComparison)
      implements Result {
    /** Returns whether every zone that is not sealed has a checkpoint. */
    boolean isProved() {
      return IntStream.range(0, zones.size())
          .allMatch(
              zone ->
                  ledger.getZone(zone).isSealed()
                      || zones.get(zone).position() instanceof ZonePosition.Checkpoint);
    }
  }

  /** {@code fallbackEpoch} is an epoch that the lagging zones have closed, or 0. */
  record Incomplete(List<String> missing, long fallbackEpoch) implements Result {}

  private final EventLoop loop;
  private final ReportExchange exchange;
  private final LedgerHead ledger;
  private final long graceBlocks;
  private final boolean isOverdue;
  private final Consumer<Result> callback;
  private final List<ZoneReports> zones = new ArrayList<>();
  private Cancellable round = () -> {};
  private int roundCount;
  private boolean awaitsComparison;

  /**
   * A zone that is fewer than {@code graceBlocks} behind the epoch is about to close it, so the
   * collector suggests an earlier epoch instead of letting that zone's latest block stand in.
   *
   * @param isOverdue true if no recent cut is complete. A zone that is down and whose payouts are
   *     not compared is then left unproved, so that the other zones' audit goes on
   */
  CutCollector(
      EventLoop loop,
      ReportExchange exchange,
      LedgerHead ledger,
      long graceBlocks,
      boolean isOverdue,
      Consumer<Result> callback) {
    this.loop = loop;
    this.exchange = exchange;
    this.ledger = ledger;
    this.graceBlocks = graceBlocks;
    this.isOverdue = isOverdue;
    this.callback = callback;
  }

  /** Starts the first round. Only positions that {@code latestLedger}'s keys sign are accepted. */
  void start(LedgerHead latestLedger) {
    int zoneCount = ledger.summary().zones().size();
    for (int zone = 0; zone < zoneCount; zone++) {
      zones.add(new ZoneReports(zone, ledger, latestLedger));
    }
    startRound(IntStream.range(0, zoneCount).boxed().toList());
  }

  private void startRound(List<Integer> requestedZones) {
    roundCount++;
    requestedZones.forEach(zone -> zones.get(zone).startRound());
    Cancellable timeout = loop.schedule(WatchtowerLimits.AUDIT_ROUND_TIMEOUT, this::finishRound);
    Cancellable request =
        exchange.requestReports(
            ledger.getHeight(),
            requestedZones,
            (sender, attested) -> {
              AuditTopics.Response response = attested.response();
              zones.get(response.zone()).addReport(sender, response.report(), attested.head());
              if (requestedZones.stream().allMatch(zone -> zones.get(zone).isAnswered())) {
                finishRound();
              }
            });
    round =
        () -> {
          timeout.cancel();
          request.cancel();
        };
  }

  private void finishRound() {
    round.cancel();
    List<ZoneStatement> statements = new ArrayList<>();
    List<String> missing = new ArrayList<>();
    boolean isIncomplete = false;
    awaitsComparison = false;
    for (int zone = 0; zone < zones.size(); zone++) {
      ZonePosition position = zones.get(zone).getPosition();
      ExitAttestation exits = zones.get(zone).findAttestation();
      if (position == null) {
        missing.add("no watchtower of zone " + zone + " has supplied its books");
        statements.add(
            new ZoneStatement(
                new ZonePosition.Unavailable(),
                Objects.requireNonNullElse(exits, ExitAttestation.NO_PAYOUTS)));
      } else if (exits == null) {
        missing.add(zones.get(zone).describeMissingComparison());
        awaitsComparison = true;
        isIncomplete |= !isOverdue || ledger.isSealed(zone) || zones.get(zone).hasCheckpoint();
        statements.add(
            new ZoneStatement(new ZonePosition.Unavailable(), ExitAttestation.NO_PAYOUTS));
      } else if (ledger.getDisputes(zone).isFrozen()
          && position.getHeight() > ledger.getZone(zone).booksHeight()) {
        // Those books count credits that the ledger has delivered too.
        missing.add("zone " + zone + " has blocks above its frozen books");
        statements.add(new ZoneStatement(new ZonePosition.Unavailable(), exits));
      } else {
        List<HeadAttestation> heads = ledger.isSealed(zone) ? null : zones.get(zone).findHeads();
        statements.add(new ZoneStatement(position, exits, heads, null));
      }
    }
    if (isIncomplete) {
      callback.accept(new Incomplete(missing, 0));
    } else {
      checkConsistency(statements, missing);
    }
  }

  private void checkConsistency(List<ZoneStatement> statements, List<String> missing) {
    List<ZonePosition> positions = statements.stream().map(ZoneStatement::position).toList();
    Cut cut = new Cut(ledger, positions);
    Map<Integer, String> deficits = new TreeMap<>();
    long graceEpoch = Long.MAX_VALUE;
    for (int zone = 0; zone < zones.size(); zone++) {
      if (zones.get(zone).hasCheckpoint()) {
        continue;
      }
      long closedEpoch = zones.get(zone).getClosedEpoch();
      if (closedEpoch > 0 && ledger.getHeight() - closedEpoch <= graceBlocks) {
        graceEpoch = Math.min(graceEpoch, closedEpoch);
      }
      String deficit = cut.findDeficit(zone);
      if (deficit != null) {
        deficits.put(zone, deficit);
      }
    }
    if (graceEpoch != Long.MAX_VALUE) {
      callback.accept(new Incomplete(List.of(), graceEpoch));
    } else if (deficits.isEmpty()) {
      callback.accept(new Complete(ledger, statements, missing, awaitsComparison));
    } else if (roundCount < WatchtowerLimits.MAX_AUDIT_ROUNDS) {
      startRound(List.copyOf(deficits.keySet()));
    } else {
      // The other zones' audit goes on without the books that do not fit, but keeps an overpayment.
      deficits
          .keySet()
          .forEach(
              zone ->
                  statements.set(
                      zone,
                      new ZoneStatement(
                          new ZonePosition.Unavailable(), statements.get(zone).exits())));
      missing.addAll(deficits.values());
      callback.accept(new Complete(ledger, statements, missing, awaitsComparison));
    }
  }
}
