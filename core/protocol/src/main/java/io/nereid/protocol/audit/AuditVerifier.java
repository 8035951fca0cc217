package io.nereid.protocol.audit;

import static io.nereid.protocol.core.VerificationException.require;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CheckpointEvidence;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneAccount;
import java.util.ArrayList;
import java.util.List;

/** Verifies an {@link AuditProof} offline, from the genesis alone. Thread-safe. */
public final class AuditVerifier {
  private final Genesis genesis;

  public AuditVerifier(Genesis genesis) {
    this.genesis = genesis;
  }

  /** Returns what {@code proof} shows, or throws a {@link VerificationException}. */
  public AuditResult verify(AuditProof proof) {
    verifyLedger(proof);
    int zoneCount = genesis.zones().size();
    require(
        proof.zones().size() == zoneCount,
        "the proof has %d zones, expected %d",
        proof.zones().size(),
        zoneCount);

    EvidenceVerifier signatures = new EvidenceVerifier(proof.latestLedger().toRegistry());
    List<ZonePosition> positions = proof.zones().stream().map(ZoneStatement::position).toList();
    List<Integer> withoutCheckpoint = new ArrayList<>();
    Int128 paidExits = Int128.ZERO;
    Int128 provedExits = Int128.ZERO;
    for (int zone = 0; zone < zoneCount; zone++) {
      ZonePosition position = positions.get(zone);
      ZoneAccount account = proof.ledger().getZone(zone);
      Books books = position.getBooks(zoneCount);
      verifyPosition(zone, position, proof.epoch(), signatures);
      verifyBooks(zone, books, account);
      verifyExits(zone, proof.zones().get(zone).exits(), account);
      paidExits = paidExits.add(account.exitPayoutsPaid());
      if (position instanceof ZonePosition.Checkpoint) {
        provedExits = provedExits.add(books.exitPayoutsSeen());
      } else {
        withoutCheckpoint.add(zone);
      }
    }
    return new AuditResult(
        proof.epoch(),
        proof.ledger().signedHeader().header().time(),
        proof.ageBlocks(),
        zoneCount,
        proof.ledger().summary().pool(),
        verifyPoolEquation(proof.ledger(), positions),
        withoutCheckpoint,
        provedExits,
        paidExits.subtract(provedExits));
  }

  private void verifyLedger(AuditProof proof) {
    proof.ledger().verify(genesis);
    proof.latestLedger().verify(genesis);
    long height = proof.ledger().getHeight();
    require(
        proof.epoch() == height, "epoch is %d, but the ledger block is %d", proof.epoch(), height);
    long latestHeight = proof.latestLedger().getHeight();
    require(
        latestHeight >= height && proof.ageBlocks() == latestHeight - height,
        "age_blocks is %d for epoch %d, but the latest ledger block is %d",
        proof.ageBlocks(),
        height,
        latestHeight);
  }

  private static void verifyPosition(
      int zone, ZonePosition position, long epoch, EvidenceVerifier signatures) {
    BlockHeader header = position.findHeader();
    if (header != null) {
      require(header.zone() == zone, "element %d holds a block of zone %d", zone, header.zone());
      require(
          header.epoch() <= epoch,
          "the block of zone %d has epoch %d, after the cut's %d",
          zone,
          header.epoch(),
          epoch);
    }
    switch (position) {
      case ZonePosition.Checkpoint(CheckpointEvidence evidence) -> {
        signatures.verifyCheckpoint(evidence);
        verifyCheckpoint(zone, evidence.checkpoint(), epoch);
      }
      case ZonePosition.LatestBlock latest ->
          signatures.verifyBooks(latest.block(), latest.books());
      case ZonePosition.NoBlock _ -> {}
    }
  }

  private static void verifyCheckpoint(int zone, Entry.Checkpoint checkpoint, long epoch) {
    require(
        checkpoint.nextEpoch() > epoch,
        "the checkpoint of zone %d closes only the epochs below %d, not epoch %d",
        zone,
        checkpoint.nextEpoch(),
        epoch);
    // The tree counts a negative title as zero, so an overpaid exit raises it above the books.
    require(
        checkpoint.titlesRoot().sum().equals(checkpoint.books().titlesTotal()),
        "the sum tree of zone %d holds %s, but its titles_total is %s",
        zone,
        checkpoint.titlesRoot().sum(),
        checkpoint.books().titlesTotal());
  }

  private static void verifyBooks(int zone, Books books, ZoneAccount account) {
    require(books.isBalanced(), "the books of zone %d do not balance", zone);
    require(
        !books.ledger().receivedAmount().isGreaterThan(account.depositsTotal()),
        "zone %d credited deposits of %s, but the ledger records %s",
        zone,
        books.ledger().receivedAmount(),
        account.depositsTotal());
    require(
        !books.exitPayoutsSeen().isGreaterThan(account.exitPayoutsPaid()),
        "zone %d saw exit payouts of %s, but the ledger paid %s",
        zone,
        books.exitPayoutsSeen(),
        account.exitPayoutsPaid());
  }

  private static void verifyExits(int zone, ExitAttestation exits, ZoneAccount account) {
    require(
        exits.comparedTotal().equals(account.exitPayoutsPaid()),
        "exit payouts of %s were compared in zone %d, but the ledger paid %s",
        exits.comparedTotal(),
        zone,
        account.exitPayoutsPaid());
    require(
        exits.overpaidTotal().signum() == 0,
        "exits of zone %d were overpaid by %s",
        zone,
        exits.overpaidTotal());
  }

  private static Liabilities verifyPoolEquation(LedgerHead ledger, List<ZonePosition> positions) {
    Cut cut = new Cut(ledger, positions);
    Liabilities liabilities = Liabilities.ZERO;
    Int128 slices = Int128.ZERO;
    for (int zone = 0; zone < positions.size(); zone++) {
      String deficit = cut.findDeficit(zone);
      if (deficit != null) {
        throw new VerificationException(deficit);
      }
      liabilities = liabilities.add(cut.computeLiabilities(zone));
      slices = slices.add(ledger.getZone(zone).slice());
    }
    Int128 pool = ledger.summary().pool();
    require(slices.equals(pool), "the slices total %s, but the pool is %s", slices, pool);
    Int128 total = liabilities.computeTotal();
    require(total.equals(pool), "the liabilities total %s, but the pool is %s", total, pool);
    return liabilities;
  }
}
