package io.nereid.watchtower.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.channel.CreditOpening;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.protocol.ledger.ZoneKey;
import io.nereid.protocol.merkle.Multiproof;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedDrive;
import io.nereid.watchtower.archive.BlockArchive;
import io.nereid.watchtower.archive.DirectoryObjectStore;
import io.nereid.watchtower.archive.EncodedBlock;
import io.nereid.watchtower.archive.ObjectStore;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The packs of one zone, without a watchtower. */
class BlockArchiveTest {
  private final StoreFixture fixture = new StoreFixture(1);
  private final RandomGenerator random = fixture.simulation.getRandom();
  private final ScriptedZone zone = fixture.zones.getFirst();
  private final ScriptedZone peer = fixture.zones.getLast();
  private final Host bucket = fixture.simulation.addClient("bucket", _ -> {});
  private final ObjectStore objects = new DirectoryObjectStore(bucket.getDisk());
  private final KeyRegistry registry = KeyRegistry.fromGenesis(fixture.genesis);

  @Test
  void everyKindOfEntryIsRestoredByteForByte() {
    for (int round = 0; round < 40; round++) {
      zone.addPayment(Address.LEDGER_ZONE, "Bestellung №" + round);
      zone.addEntry(
          new Entry.Refusal(Hash.generate(random), Long.MAX_VALUE, RefusalReason.values()[0]));
      ProvenBlock block = zone.signPayments(random.nextInt(60));
      zone.signCheckpoint(round + 1L);
      zone.signBlock();
      zone.addReclaim(
          block
              .getStateEvidence(
                  block.getBlock().entries().stream()
                      .takeWhile(entry -> !(entry instanceof Entry.Debit))
                      .toList()
                      .size())
              .debit());
      block.extractDebitSegments().values().forEach(peer::addArrival);
      ProvenBlock answer = peer.signPayments(random.nextInt(60));
      answer.extractDebitSegments().values().forEach(zone::addArrival);
      answer
          .extractCreditSegments()
          .values()
          .forEach(segment -> zone.addEntry(new Entry.Confirmation(segment)));
    }
    openArchive(registry).storeBlocks(encodeBlocks(zone));

    assertThat(readBlocks(openArchive(registry), zone.getHeight())).isEqualTo(encodeBlocks(zone));
  }

  /** A stolen key can sign any decodable block, and the watchtower stores it. */
  @Test
  void entriesThatBreakEveryPredictionAreRestoredByteForByte() {
    Int128 maxTotal = new Int128((1L << 48) - 1, -1);
    Totals totals = new Totals(maxTotal, Int128.ZERO, maxTotal);
    Transfer terms =
        new Transfer(
            Hash.generate(random),
            ScriptedZone.getChannel(1, 0),
            ScriptedZone.getChannel(1, 1),
            Long.MAX_VALUE,
            Long.MAX_VALUE,
            Hash.generate(random),
            Hash.ZERO,
            Long.MAX_VALUE,
            "");
    SignedTransfer transfer = SignedTransfer.sign(terms, SigningKey.generate(random));
    CreditOpening opening =
        new CreditOpening(Long.MAX_VALUE, Hash.generate(random), Long.MAX_VALUE, totals, Hash.ZERO);
    SignedHeader source = peer.signPayments(1).getBlock().signedHeader();
    Multiproof proof = new Multiproof(List.of(Integer.MAX_VALUE, 0, 0), List.of(Hash.ZERO));
    List<Entry> entries =
        List.of(
            new Entry.Credit(transfer, 0, opening),
            new Entry.Debit(transfer, new StateOpening(totals, Hash.ZERO), Long.MAX_VALUE),
            new Entry.Credit(transfer, 0, opening),
            new Entry.Credit(transfer, Long.MAX_VALUE, opening),
            new Entry.Debit(transfer, new StateOpening(Totals.ZERO, Hash.ZERO), 0),
            new Entry.Arrival(source, proof),
            new Entry.Confirmation(
                new CreditSegment(
                    source,
                    proof,
                    Long.MAX_VALUE - 1,
                    List.of(new CreditSegment.Item(Hash.ZERO, Hash.ZERO)))));
    SigningKey key = SigningKey.generate(random);
    BlockHeader header =
        new BlockHeader(
            registry.networkId(),
            0,
            1,
            1,
            Hash.ZERO,
            Long.MAX_VALUE,
            0,
            Long.MAX_VALUE,
            entries.size(),
            ProvenBlock.buildTree(entries).getRoot(),
            Hash.ZERO);
    List<EncodedBlock> blocks =
        List.of(EncodedBlock.encode(new SignedBlock(header.sign(key), entries)));
    openArchive(rotateKey(key, 0)).storeBlocks(blocks);

    assertThat(readBlocks(openArchive(rotateKey(key, 0)), 1)).isEqualTo(blocks);
  }

  @Test
  void blocksThatACutVoidsAreNotReturned() {
    IntStream.range(0, 10).forEach(_ -> zone.signPayments(2));
    BlockArchive archive = openArchive(registry);
    archive.storeBlocks(encodeBlocks(zone));
    assertThat(readBlocks(archive, 10)).isEqualTo(encodeBlocks(zone));
    SigningKey key = SigningKey.generate(random);
    ScriptedZone rebuilt = zone.fork(fixture.genesis, 8, 1, key);
    rebuilt.signPayments(1);

    archive.setRegistry(rotateKey(key, 8));
    assertThat(archive.findBlock(0, 9)).isNull();
    archive.storeBlocks(encodeBlocks(rebuilt));

    assertThat(readBlocks(archive, 9)).isEqualTo(encodeBlocks(rebuilt));
    assertThat(archive.findBlock(0, 10)).isNull();
  }

  @Test
  void wellFormedPackThatTheZoneHasNotSignedIsIgnored() {
    SigningKey key = SigningKey.generate(random);
    ScriptedZone forged = zone.fork(fixture.genesis, 0, 0, key);
    forged.signPayments(2);
    openArchive(
            new KeyRegistry(
                registry.networkId(),
                List.of(List.of(new ZoneKey(key.getPublicKey(), 0, Hash.ZERO, false)))))
        .storeBlocks(encodeBlocks(forged));
    BlockArchive archive = openArchive(registry);
    assertThat(archive.findBlock(0, 1)).isNull();

    zone.signPayments(2);
    archive.storeBlocks(encodeBlocks(zone));
    assertThat(readBlocks(archive, 1)).isEqualTo(encodeBlocks(zone));
  }

  @Test
  void packIsVerifiedInTwoReadsAndWrittenAgainFromADamagedChunk() {
    for (int round = 0; round < 40; round++) {
      zone.signPayments(100);
    }
    openArchive(registry).storeBlocks(encodeBlocks(zone));
    AtomicInteger readCount = new AtomicInteger();
    BlockArchive second = new BlockArchive(countReads(readCount), 0);
    second.setRegistry(registry);

    second.storeBlocks(encodeBlocks(zone));
    assertThat(readCount).hasValue(2);
    assertThat(second.getWrittenBytes()).isZero();

    SimulatedDrive drive = bucket.getDrive();
    int packBytes = (int) drive.getUsedBytes();
    drive.corruptByte(drive.listPaths().getFirst(), packBytes * 3 / 4);
    second.storeBlocks(encodeBlocks(zone));
    assertThat(second.getWrittenBytes()).isBetween(packBytes / 8L, packBytes / 2L);
    assertThat(readBlocks(openArchive(registry), zone.getHeight())).isEqualTo(encodeBlocks(zone));
  }

  private ObjectStore countReads(AtomicInteger readCount) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              readCount.addAndGet(method.getName().equals("readRange") ? 1 : 0);
              return method.invoke(objects, arguments);
            });
  }

  private KeyRegistry rotateKey(SigningKey key, long cutHeight) {
    return new KeyRegistry(
        registry.networkId(),
        List.of(
            List.of(
                registry.zones().getFirst().getFirst(),
                new ZoneKey(key.getPublicKey(), cutHeight, zone.getId(cutHeight).hash(), false))));
  }

  private BlockArchive openArchive(KeyRegistry keys) {
    BlockArchive archive = new BlockArchive(objects, 0);
    archive.setRegistry(keys);
    return archive;
  }

  private static List<EncodedBlock> encodeBlocks(ScriptedZone source) {
    return source.blocks.stream().map(block -> EncodedBlock.encode(block.getBlock())).toList();
  }

  private static List<EncodedBlock> readBlocks(BlockArchive archive, long count) {
    return LongStream.rangeClosed(1, count)
        .mapToObj(
            height ->
                EncodedBlock.encode(
                    Objects.requireNonNull(archive.findBlock(0, height)).getBlock()))
        .toList();
  }
}
