package io.nereid.protocol.audit;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.LinkTotals;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.CheckpointEvidence;
import io.nereid.protocol.ledger.DisputeSummary;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.LedgerHeader;
import io.nereid.protocol.ledger.LedgerSummary;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import io.nereid.protocol.ledger.WatchtowerSlot;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.protocol.ledger.ZoneDisputes;
import io.nereid.protocol.ledger.ZoneKey;
import io.nereid.protocol.merkle.SumNode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The figures of a consistent cut, which a test may change before {@link #sign} signs them. Every
 * zone pays every other. The last zone is sealed: it has no checkpoint, and zone 0 has reclaimed
 * one transfer to it.
 */
final class AuditFixture {
  static final long EPOCH = 20;

  enum PositionType {
    CHECKPOINT,
    LATEST_BLOCK,
    UNAVAILABLE
  }

  /** One zone's books, checkpoint and ledger account. */
  static final class Zone {
    final List<LinkTotals> peers = new ArrayList<>();
    SigningKey key;
    int generation;
    long height = 90;
    long epoch = EPOCH;
    long nextEpoch = EPOCH + 1;
    long deposits = 1_000_000;
    long creditedDeposits = 999_000;
    long signedWithdrawals = 500;
    long paidWithdrawals = 300;
    long paidExits = 70;
    long seenExits = 40;
    long overpaidExits;
    long uncomparedExits;
    long titlesError;
    long sumTreeError;
    long sliceError;
    long reclaimed;
    boolean sealed;
    UnaryOperator<ExitAttestation> editExits = exits -> exits;
    long attestedEpoch = EPOCH;
    int attestingZone;
    PositionType position = PositionType.CHECKPOINT;
    List<Integer> headSlots = List.of();
    long attestedHeight = 90;
    UnaryOperator<ZoneStatement> editStatement = statement -> statement;

    Zone(SigningKey key) {
      this.key = key;
    }
  }

  final Genesis genesis;
  final List<Zone> zones = new ArrayList<>();
  long poolError;
  boolean isFirstRelease;
  long ageBlocks = 1;
  private final RandomGenerator random = new SplittableRandom(1);
  private final SigningKey ledgerKey = SigningKey.generate(random);

  AuditFixture(int zoneCount) {
    for (int index = 0; index < zoneCount; index++) {
      Zone zone = new Zone(SigningKey.generate(random));
      zone.attestingZone = index;
      for (int peer = 0; peer < zoneCount; peer++) {
        zone.peers.add(peer == index ? LinkTotals.ZERO : createLink(5, 100, 3, 80));
      }
      zones.add(zone);
    }
    zones.getFirst().reclaimed = 7;
    zones.getLast().sealed = true;
    zones.getLast().position = PositionType.LATEST_BLOCK;
    genesis =
        new Genesis(
            Genesis.VERSION,
            "audit",
            new Genesis.Currency("EUR", 2),
            ledgerKey.getPublicKey(),
            ledgerKey.getPublicKey(),
            2_000,
            30,
            1,
            zones.stream().map(zone -> new Genesis.Zone(zone.key.getPublicKey(), 1_000)).toList(),
            List.of());
  }

  static LinkTotals createLink(long sentCount, long sent, long receivedCount, long received) {
    return new LinkTotals(sentCount, Int128.of(sent), receivedCount, Int128.of(received));
  }

  /** Makes zone {@code index} sign with a key that is registered after {@link #EPOCH}. */
  void replaceKey(int index) {
    zones.get(index).key = SigningKey.generate(random);
    zones.get(index).generation = 1;
  }

  AuditProof sign() {
    LedgerHead ledger = signLedger(EPOCH);
    List<ZoneStatement> statements =
        IntStream.range(0, zones.size())
            .mapToObj(index -> addAttestations(index, signStatement(index), ledger))
            .toList();
    return AuditProof.of(ledger, signLedger(EPOCH + ageBlocks), statements, List.of());
  }

  private ZoneStatement addAttestations(int index, ZoneStatement statement, LedgerHead ledger) {
    Zone zone = zones.get(index);
    HeadAttestation.Message message =
        new HeadAttestation.Message(
            genesis.computeNetworkId(), index, zone.attestedEpoch, zone.attestedHeight);
    List<HeadAttestation> heads =
        zone.headSlots.stream()
            .map(slot -> HeadAttestation.sign(getWatchtowerKey(index, slot), message))
            .toList();
    ZoneStatement attested =
        new ZoneStatement(
            statement.position(), statement.exits(), heads.isEmpty() ? null : heads, null);
    return zone.editStatement.apply(
        zone.sealed && zone.position == PositionType.UNAVAILABLE && !isFirstRelease
            ? attested.signAbsence(getWatchtowerKey(0, 1), index, ledger)
            : attested);
  }

  private ZoneStatement signStatement(int index) {
    Zone zone = zones.get(index);
    long titles = zone.creditedDeposits - zone.signedWithdrawals - zone.seenExits;
    for (LinkTotals peer : zone.peers) {
      titles += peer.receivedAmount().subtract(peer.sentAmount()).toLongExact();
    }
    titles += zone.titlesError;
    Books books =
        new Books(
            Int128.of(titles),
            Int128.of(zone.seenExits),
            createLink(2, zone.signedWithdrawals, 4, zone.creditedDeposits),
            zone.peers);
    SumNode root = new SumNode(Hash.generate(random), Int128.of(titles + zone.sumTreeError));
    Entry.Checkpoint checkpoint = new Entry.Checkpoint(zone.nextEpoch, root, books);
    SignedHeader block =
        new BlockHeader(
                genesis.computeNetworkId(),
                index,
                zone.generation,
                zone.height,
                Hash.generate(random),
                zone.epoch,
                zone.epoch,
                1_000,
                1,
                checkpoint.computeLeaf(),
                books.computeHash())
            .sign(zone.key);
    return new ZoneStatement(
        switch (zone.position) {
          case CHECKPOINT -> new ZonePosition.Checkpoint(new CheckpointEvidence(block, checkpoint));
          case LATEST_BLOCK -> new ZonePosition.LatestBlock(block, books);
          case UNAVAILABLE -> new ZonePosition.Unavailable();
        },
        zone.editExits.apply(
            new ExitAttestation(
                    Int128.of(zone.paidExits - zone.uncomparedExits), Int128.of(zone.overpaidExits))
                .sign(
                    getWatchtowerKey(zone.attestingZone, 1),
                    genesis.computeNetworkId(),
                    index,
                    zone.attestedEpoch)));
  }

  private static SigningKey getWatchtowerKey(int zone, int slot) {
    return new SigningKey(new Hash(0, 0, slot, zone));
  }

  private static ZoneDisputes createDisputes(int zone) {
    IntFunction<WatchtowerSlot> createSlot =
        slot -> new WatchtowerSlot(1, getWatchtowerKey(zone, slot).getPublicKey(), false);
    return new ZoneDisputes(
        List.of(WatchtowerSlot.UNREGISTERED, createSlot.apply(1), createSlot.apply(2)),
        Hash.ZERO,
        0,
        0,
        0,
        0,
        0);
  }

  private LedgerHead signLedger(long height) {
    List<ZoneAccount> accounts =
        IntStream.range(0, zones.size()).mapToObj(index -> createAccount(index, height)).toList();
    Int128 pool = accounts.stream().map(ZoneAccount::slice).reduce(Int128.ZERO, Int128::add);
    LedgerSummary summary = new LedgerSummary(pool.add(poolError), accounts);
    LedgerHeader header =
        new LedgerHeader(
            genesis.computeNetworkId(),
            height,
            Hash.generate(random),
            height * 2_000,
            0,
            Hash.ZERO,
            Hash.ZERO,
            summary.computeHash());
    return new LedgerHead(
        new SignedLedgerHeader(header, ledgerKey.sign(Domain.LEDGER_HEADER, header)),
        summary,
        height == EPOCH || isFirstRelease
            ? null
            : new DisputeSummary(
                    header.computeHash(),
                    30,
                    IntStream.range(0, zones.size())
                        .mapToObj(AuditFixture::createDisputes)
                        .toList())
                .sign(ledgerKey));
  }

  private ZoneAccount createAccount(int index, long ledgerHeight) {
    Zone zone = zones.get(index);
    List<ZoneKey> keys = new ArrayList<>();
    keys.add(new ZoneKey(genesis.zones().get(index).key(), 0, Hash.ZERO, zone.generation > 0));
    if (zone.generation > 0 && ledgerHeight > EPOCH) {
      keys.add(new ZoneKey(zone.key.getPublicKey(), 85, Hash.ZERO, false));
    }
    long slice = zone.deposits - zone.reclaimed - zone.paidWithdrawals - zone.paidExits;
    return new ZoneAccount(
        keys,
        Int128.of(slice + zone.sliceError),
        Int128.of(1_000),
        80,
        15,
        16,
        0,
        zone.sealed ? 10 : 0,
        Int128.of(zone.deposits),
        Int128.of(zone.paidWithdrawals),
        Int128.of(zone.paidExits),
        Int128.ZERO,
        0,
        zone.reclaimed == 0
            ? List.of()
            : List.of(new ZoneAccount.Reclaimed(zones.size() - 1, 1, Int128.of(zone.reclaimed))));
  }
}
