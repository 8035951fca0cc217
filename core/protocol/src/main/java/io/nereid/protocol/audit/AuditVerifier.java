package io.nereid.protocol.audit;

import static io.nereid.protocol.core.VerificationException.require;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Verifies an {@link AuditProof} offline, from the genesis alone. Thread-safe. */
public final class AuditVerifier {
  private static final int MAX_AGE_BLOCKS = 10;

  /** With short block intervals, 10 blocks would not outlast a zone's election. */
  private static final long MIN_AGE_LIMIT_MILLIS = 20_000;

  private static final long MAX_CLOCK_SKEW_MILLIS = 10_000;

  private final Genesis genesis;
  private final boolean isEarlierRelease;

  public AuditVerifier(Genesis genesis) {
    this(genesis, false);
  }

  /**
   * With {@code isEarlierRelease}, it does without the signatures that earlier releases did not
   * write. Anyone can remove those, so the proof must come from a source that the caller trusts.
   */
  public AuditVerifier(Genesis genesis, boolean isEarlierRelease) {
    this.genesis = genesis;
    this.isEarlierRelease = isEarlierRelease;
  }

  /** Returns the age above which a cut is old. */
  public long getMaxAgeMillis() {
    return Math.max(MIN_AGE_LIMIT_MILLIS, (long) MAX_AGE_BLOCKS * genesis.blockIntervalMillis());
  }

  /**
   * Returns what {@code proof} shows, or throws a {@link VerificationException}. Every zone that is
   * not sealed must be proved or attested, and the cut must have been recent when it was served.
   */
  public AuditResult verify(AuditProof proof) {
    AuditResult result = verifyEpoch(proof, proof.epoch());
    long maxAgeBlocks = getMaxAgeMillis() / genesis.blockIntervalMillis();
    require(
        result.ageBlocks() <= maxAgeBlocks,
        "the cut of epoch %d is %d blocks old, expected at most %d; name the epoch to verify a past cut",
        result.epoch(),
        result.ageBlocks(),
        maxAgeBlocks);
    return result;
  }

  /** Like {@link #verify}, for a proof that was just fetched: it also rejects a replayed one. */
  public AuditResult verifyCurrent(AuditProof proof, long nowMillis) {
    AuditResult result = verify(proof);
    long limit = getMaxAgeMillis() + MAX_CLOCK_SKEW_MILLIS;
    require(
        nowMillis - result.time() <= limit,
        "the cut of epoch %d is %d s old by this machine's clock, expected at most %d s",
        result.epoch(),
        (nowMillis - result.time()) / 1_000,
        limit / 1_000);
    // A cut that the ledger dated with a wrong clock would otherwise stay recent.
    require(
        result.time() - nowMillis <= limit,
        "the cut of epoch %d is %d s ahead of this machine's clock, expected at most %d s",
        result.epoch(),
        (result.time() - nowMillis) / 1_000,
        limit / 1_000);
    return result;
  }

  /** Like {@link #verify}, for the cut of {@code epoch}, whatever its age. */
  public AuditResult verifyEpoch(AuditProof proof, long epoch) {
    require(proof.epoch() == epoch, "epoch is %d, expected %d", proof.epoch(), epoch);
    AuditResult result = verifyPartial(proof);
    require(
        result.listUnprovedZones().isEmpty(),
        "zones %s are unproved: they are not sealed, and the cut has neither their checkpoint nor two attestations of their last block",
        result.listUnprovedZones());
    if (!isEarlierRelease) {
      IntStream.range(0, result.zoneCount()).forEach(zone -> requireNothingRemoved(zone, proof));
    }
    return result;
  }

  /** Rejects each form that is left if someone removes a signed overpayment or failing books. */
  private static void requireNothingRemoved(int zone, AuditProof proof) {
    ZoneStatement statement = proof.zones().get(zone);
    Int128 provedPayouts =
        statement.position() instanceof ZonePosition.Checkpoint checkpoint
            ? checkpoint.evidence().checkpoint().books().exitPayoutsSeen()
            : Int128.ZERO;
    require(
        statement.position() instanceof ZonePosition.Unavailable
            ? statement.absenceSigner() != null
            : statement.exits().signer() != null
                || provedPayouts.equals(proof.ledger().getZone(zone).exitPayoutsPaid()),
        "zone %d lacks a watchtower's signature, so the proof was edited or is of an earlier release",
        zone);
  }

  /**
   * Verifies all that {@code proof} holds, whatever its age. The result is no proof of solvency for
   * its {@link AuditResult#unverifiedZones}: anyone can remove a failing checkpoint from a proof.
   */
  public AuditResult verifyPartial(AuditProof proof) {
    verifyLedger(proof);
    int zoneCount = proof.ledger().getZoneCount();
    require(
        proof.zones().size() == zoneCount,
        "the proof has %d zones, expected %d",
        proof.zones().size(),
        zoneCount);

    EvidenceVerifier signatures = new EvidenceVerifier(proof.latestLedger().toRegistry());
    List<ZonePosition> positions = proof.zones().stream().map(ZoneStatement::position).toList();
    List<AuditResult.UnverifiedZone> unverifiedZones = new ArrayList<>();
    Int128 paidExits = Int128.ZERO;
    Int128 provedExits = Int128.ZERO;
    Int128 attestedExits = Int128.ZERO;
    for (int zone = 0; zone < zoneCount; zone++) {
      ZonePosition position = positions.get(zone);
      ZoneAccount account = proof.ledger().getZone(zone);
      Books books = position.getBooks(zoneCount);
      verifyPosition(zone, position, proof.epoch(), signatures);
      int peerCount = books.peers().size();
      require(
          peerCount >= genesis.zones().size() && peerCount <= zoneCount,
          "the books of zone %d have %d peers, expected %d to %d",
          zone,
          peerCount,
          genesis.zones().size(),
          zoneCount);
      verifyBooks(zone, books, account);
      verifyExits(zone, proof);
      verifyAttestations(zone, proof);
      paidExits = paidExits.add(account.exitPayoutsPaid());
      boolean hasCheckpoint = position instanceof ZonePosition.Checkpoint;
      Int128 proved = hasCheckpoint ? books.exitPayoutsSeen() : Int128.ZERO;
      provedExits = provedExits.add(proved);
      if (proof.zones().get(zone).exits().signer() != null) {
        attestedExits = attestedExits.add(account.exitPayoutsPaid().subtract(proved));
      }
      if (!hasCheckpoint) {
        unverifiedZones.add(
            new AuditResult.UnverifiedZone(
                zone,
                account.isSealed(),
                account.slice(),
                proof.zones().get(zone).heads() != null));
      }
    }
    return new AuditResult(
        proof.epoch(),
        proof.ledger().signedHeader().header().time(),
        proof.ageBlocks(),
        zoneCount,
        proof.ledger().summary().pool(),
        verifyPoolEquation(proof.ledger(), positions),
        unverifiedZones,
        provedExits,
        attestedExits,
        paidExits.subtract(provedExits).subtract(attestedExits));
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
    if (position instanceof ZonePosition.Checkpoint checkpoint) {
      signatures.verifyCheckpoint(checkpoint.evidence());
      verifyCheckpoint(zone, checkpoint.evidence().checkpoint(), epoch);
    } else if (position instanceof ZonePosition.LatestBlock latest) {
      signatures.verifyBooks(latest.block(), latest.books());
    }
  }

  private static void verifyCheckpoint(int zone, Entry.Checkpoint checkpoint, long epoch) {
    require(
        checkpoint.nextEpoch() > epoch,
        "the checkpoint of zone %d closes only the epochs below %d, not epoch %d",
        zone,
        checkpoint.nextEpoch(),
        epoch);
  }

  private static void verifyBooks(int zone, Books books, ZoneAccount account) {
    books.requireConsistent(zone);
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

  /** An unsigned comparison can fail an audit, but proves nothing. */
  private static void verifyExits(int zone, AuditProof proof) {
    ExitAttestation exits = proof.zones().get(zone).exits();
    ZoneAccount account = proof.ledger().getZone(zone);
    boolean isAbsent =
        exits.signer() == null
            && proof.zones().get(zone).position() instanceof ZonePosition.Unavailable;
    boolean needsSigner =
        !isAbsent
            && account.exitPayoutsPaid().signum() > 0
            && proof.latestLedger().disputes() != null;
    require(
        exits.signer() == null
            ? !needsSigner
            : exits.isSigned(zone, proof.ledger(), proof.latestLedger()),
        "exits of zone %d is not signed by one of its watchtowers for epoch %d",
        zone,
        proof.epoch());
    require(
        isAbsent
            || exits.comparedTotal().equals(account.exitPayoutsPaid())
            || (exits.signer() != null
                && exits.comparedTotal().isGreaterThan(account.exitPayoutsPaid())),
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

  private static void verifyAttestations(int zone, AuditProof proof) {
    ZoneStatement statement = proof.zones().get(zone);
    ZonePosition position = statement.position();
    require(
        statement.absenceSigner() == null
            || (position instanceof ZonePosition.Unavailable
                && statement.isAbsenceSigned(zone, proof.ledger(), proof.latestLedger())),
        "absence_signer of zone %d is not a watchtower's signature for epoch %d",
        zone,
        proof.epoch());
    List<HeadAttestation> heads = statement.heads();
    require(
        heads == null
            || ((position instanceof ZonePosition.LatestBlock
                    || position instanceof ZonePosition.NoBlock)
                && heads.size() == HeadAttestation.QUORUM
                && heads.stream()
                        .filter(head -> head.height() <= position.getHeight())
                        .flatMapToInt(
                            head ->
                                head.findSlot(zone, proof.ledger(), proof.latestLedger()).stream())
                        .distinct()
                        .count()
                    == HeadAttestation.QUORUM),
        "heads of zone %d are not two of its slots' attestations of block %d for epoch %d",
        zone,
        position.getHeight(),
        proof.epoch());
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
    require(
        liabilities.unverifiedRemainder().signum() >= 0,
        "the pool lacks %s for the zones whose books are available",
        Int128.ZERO.subtract(liabilities.unverifiedRemainder()));
    return liabilities;
  }
}
