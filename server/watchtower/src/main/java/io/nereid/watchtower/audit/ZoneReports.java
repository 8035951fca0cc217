package io.nereid.watchtower.audit;

import io.nereid.protocol.audit.ExitAttestation;
import io.nereid.protocol.audit.HeadAttestation;
import io.nereid.protocol.audit.ZonePosition;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The best of the reports that a zone's three watchtowers have given for one cut. */
final class ZoneReports {
  private final int zone;
  private final Int128 paidExits;
  private final ZoneAccount latestAccount;
  private final Predicate<ExitAttestation> isSigned;
  private final Map<NodeId, ExitAttestation> attestations = new LinkedHashMap<>();
  private final Function<HeadAttestation, OptionalInt> findSlot;
  private final Map<Integer, HeadAttestation> headsBySlot = new TreeMap<>();
  private final Set<NodeId> responders = new HashSet<>();
  private final Set<NodeId> positionSenders = new HashSet<>();
  private @Nullable ZonePosition position;
  private long closedEpoch;

  /** {@code ledger} is the block of the cut. */
  ZoneReports(int zone, LedgerHead ledger, LedgerHead latestLedger) {
    this.zone = zone;
    this.paidExits = ledger.getZone(zone).exitPayoutsPaid();
    this.latestAccount = latestLedger.getZone(zone);
    this.isSigned = exits -> exits.isSigned(zone, ledger, latestLedger);
    this.findSlot = head -> head.findSlot(zone, ledger, latestLedger);
  }

  void startRound() {
    responders.clear();
    positionSenders.clear();
  }

  void addReport(NodeId sender, ZoneReport report, @Nullable HeadAttestation head) {
    responders.add(sender);
    if (report.exits() != null && isSigned.test(report.exits())) {
      attestations.put(sender, report.exits());
    }
    ZonePosition reported = report.position();
    if (reported != null && hasKnownKey(reported)) {
      positionSenders.add(sender);
      if (head != null) {
        findSlot.apply(head).ifPresent(slot -> headsBySlot.put(slot, head));
      }
      if (!hasCheckpoint() && (position == null || reported.getHeight() >= position.getHeight())) {
        position = reported;
        closedEpoch = report.closedEpoch();
      }
    } else if (reported == null && position == null) {
      // A lagging history still has the checkpoints of an earlier cut.
      closedEpoch = Math.max(closedEpoch, report.closedEpoch());
    }
  }

  /** Returns whether the round need not wait for another of the zone's watchtowers. */
  boolean isAnswered() {
    ExitAttestation exits = findAttestation();
    return responders.size() == Topology.WATCHTOWERS_PER_ZONE
        || ((hasCheckpoint()
                || (positionSenders.size() >= Topology.WATCHTOWER_QUORUM
                    && (headsBySlot.isEmpty() || findHeads() != null)))
            && exits != null
            && exits.overpaidTotal().signum() == 0);
  }

  boolean hasCheckpoint() {
    return position instanceof ZonePosition.Checkpoint;
  }

  /** Returns the attestations that the zone is down, if there are enough. */
  @Nullable List<HeadAttestation> findHeads() {
    return hasCheckpoint() || headsBySlot.size() < HeadAttestation.QUORUM
        ? null
        : headsBySlot.values().stream().limit(HeadAttestation.QUORUM).toList();
  }

  long getClosedEpoch() {
    return closedEpoch;
  }

  @Nullable ZonePosition getPosition() {
    return position;
  }

  /**
   * Returns the attestation with the lowest overpayment. One watchtower alone cannot report an
   * overpayment, because it may lack the block of a credit that justifies the payout.
   */
  @Nullable ExitAttestation findAttestation() {
    if (paidExits.signum() == 0) {
      return ExitAttestation.NO_PAYOUTS;
    }
    return attestations.values().stream()
        .min(Comparator.comparing(ExitAttestation::overpaidTotal))
        .filter(
            best ->
                best.overpaidTotal().signum() == 0
                    || attestations.size() >= Topology.WATCHTOWER_QUORUM)
        .orElse(null);
  }

  /** Returns why {@link #findAttestation} has no result. */
  String describeMissingComparison() {
    return attestations.values().stream()
        .findFirst()
        .map(
            lone ->
                "one watchtower finds the exits of zone %d overpaid by %s, and no other has compared them yet"
                    .formatted(zone, lone.overpaidTotal()))
        .orElse("the exit payouts of zone " + zone + " are not compared with its titles yet");
  }

  private boolean hasKnownKey(ZonePosition reported) {
    BlockHeader header = reported.findHeader();
    return header == null || header.generation() <= latestAccount.getGeneration();
  }
}
