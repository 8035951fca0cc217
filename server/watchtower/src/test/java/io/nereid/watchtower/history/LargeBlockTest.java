package io.nereid.watchtower.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.api.PageQuery;
import io.nereid.peer.watchtower.BlockReleaser;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.Countersignature;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.ProvenEntries.PeerBlocks;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.simulator.Host;
import io.nereid.watchtower.block.BlockRecord;
import io.nereid.watchtower.block.DecodedBlock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads through a block's outline must equal the evidence of the whole block. */
class LargeBlockTest {
  private static final int PAYMENT_COUNT = 151;

  /** After the segment's header and the frame's. */
  private static final int FIRST_RECORD_OFFSET = 84;

  private final StoreFixture fixture = new StoreFixture(3, StoreFixture.UNTRIMMED_OPTIONS);
  private final ScriptedZone zone = fixture.zones.getFirst();
  private final ScriptedZone peer = fixture.zones.get(1);
  private final Host host = fixture.watchtowers.getFirst();
  private final List<StateRecord> expectedStates = new ArrayList<>();
  private final List<CreditRecord> expectedCredits = new ArrayList<>();

  /** The zone's second block has the confirmation of its first, and two arrivals. */
  @BeforeEach
  void signBlocks() {
    ProvenBlock first = zone.signPayments(PAYMENT_COUNT);
    peer.addArrival(Objects.requireNonNull(first.extractDebitSegments().get(1)));
    for (int i = 0; i < 2; i++) {
      ProvenBlock peerBlock = peer.signPayments(PAYMENT_COUNT);
      peerBlock
          .extractCreditSegments()
          .values()
          .forEach(it -> zone.addEntry(new Entry.Confirmation(it)));
      zone.addArrival(Objects.requireNonNull(peerBlock.extractDebitSegments().get(0)));
    }
    ProvenBlock second = zone.signBlock();
    for (ProvenBlock block : zone.blocks) {
      for (int index = 0; index < block.getHeader().entryCount(); index++) {
        if (block.getEntry(index) instanceof Entry.Credit) {
          expectedCredits.add(block.getCreditRecord(index));
        } else if (block.getEntry(index) instanceof Entry.Debit debit) {
          StateRecord record = block.getStateRecord(index);
          Countersignature credit =
              debit.linkSequence() == 0
                  ? Objects.requireNonNull(record.credit())
                  : second.getConfirmedCountersignature(0, debit.linkSequence(), PeerBlocks.NONE);
          expectedStates.add(StateRecord.ofFinal(record.state(), credit));
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pagesMatchTheWholeBlocks(boolean storesPeerBlocks) {
    releaseBlocks(zone);
    if (storesPeerBlocks) {
      releaseBlocks(peer);
    }
    assertPagesMatch();
    assertThat(countUnoutlinedReads()).isZero();

    host.crash();
    host.getDisk().openDirectory("index").delete("manifest");
    host.start();
    assertPagesMatch();
  }

  @Test
  void corruptEntryFailsOnlyItsOwnReadsUntilAPeerReplacesTheBlock() {
    releaseBlocks(zone);
    corruptFirstBlock();
    Address lastSender = expectedStates.getLast().terms().sender();

    assertThat(fixture.read(0, 0, history -> history.findLatestState(lastSender)))
        .contains(expectedStates.getLast().state());
    assertThat(
            fixture.read(
                0,
                0,
                history ->
                    history.readStates(createQuery(expectedStates.getFirst().terms().sender()))))
        .isEmpty();

    fixture.simulation.runFor(Duration.ofSeconds(2));
    assertPagesMatch();
  }

  @Test
  void everyTreeShapeIsProvedFromItsOutline() {
    zone.paysOtherZones = false;
    for (int entryCount = 0; entryCount <= 70; entryCount++) {
      if (entryCount % 2 == 1) {
        zone.addEntry(new Entry.Refusal(new Hash(entryCount, 0, 0, 0), 0, RefusalReason.EXPIRED));
      }
      ProvenBlock block = zone.signPayments(entryCount / 2);
      for (int index = entryCount % 2; index < entryCount; index += 2) {
        expectedStates.add(block.getStateRecord(index));
        expectedCredits.add(block.getCreditRecord(index + 1));
      }
    }

    releaseBlocks(zone);

    assertPagesMatch();
    assertThat(countUnoutlinedReads()).isZero();
  }

  /** The offsets are in the first group's entries and leaves, and a later group. */
  @ParameterizedTest
  @ValueSource(ints = {30, 400, 3_000})
  void blockWithACorruptOutlineIsReplacedByAPeers(int outlineOffset) {
    releaseBlocks(zone);
    byte[] record =
        DecodedBlock.decode(BlockReleaser.encodeBlock(zone.getBlock(1))).record().array();
    corruptLog(0, FIRST_RECORD_OFFSET + BlockRecord.getOutlineOffset(record) + outlineOffset);
    fixture.simulation.runFor(Duration.ofSeconds(2));
    fixture.watchtowers.subList(1, 3).forEach(Host::crash);

    assertPagesMatch();
    assertThat(countUnoutlinedReads()).isPositive();
  }

  /**
   * The outline holds the only copy of the entries' offsets, so a group of 16 is lost with its
   * part, and with it a debit in the next group's first slice. The first offset loses the whole
   * block.
   */
  @ParameterizedTest
  @CsvSource({"30, 0, 1000", "400, 0, 18", "3000, 80, 98"})
  void withoutPeersACorruptOutlineFailsExactlyItsEntries(
      int outlineOffset, int firstIndex, int endIndex) {
    releaseBlocks(zone);
    fixture.watchtowers.subList(1, 3).forEach(Host::crash);
    byte[] record =
        DecodedBlock.decode(BlockReleaser.encodeBlock(zone.getBlock(1))).record().array();
    corruptLog(0, FIRST_RECORD_OFFSET + BlockRecord.getOutlineOffset(record) + outlineOffset);

    List<Integer> failedIndices = new ArrayList<>();
    for (StateRecord expected : expectedStates) {
      PageQuery query = PageQuery.ofSingle(expected.terms().sender(), expected.terms().sequence());
      fixture
          .read(0, 0, history -> history.readStates(query).states())
          .ifPresentOrElse(
              actual -> assertThat(actual).containsExactly(expected),
              () -> failedIndices.add(expected.state().debit().inclusion().index()));
    }
    assertThat(failedIndices)
        .isNotEmpty()
        .containsExactlyElementsOf(
            expectedStates.stream()
                .map(it -> it.state().debit().inclusion().index())
                .filter(index -> index >= firstIndex && index < endIndex)
                .toList());
  }

  @Test
  void corruptBlockOfThePeerZoneIsNotNeeded() {
    releaseBlocks(peer);
    releaseBlocks(zone);
    corruptFirstBlock();
    fixture.watchtowers.subList(1, 3).forEach(Host::crash);

    assertPagesMatch();
  }

  private void releaseBlocks(ScriptedZone source) {
    StoreFixture.Leader leader = fixture.new Leader(source, 0, 0);
    fixture.simulation.runUntil(
        () -> leader.releasedHeight == source.getHeight(), StoreFixture.TIMEOUT);
    fixture.waitUntilConverged(source);
    fixture.simulation.runFor(Duration.ofMillis(300));
  }

  /** Corrupts the first entry of the log's first block, which follows the header. */
  private void corruptFirstBlock() {
    corruptLog(0, 600);
  }

  private void corruptLog(long segmentStart, int fileOffset) {
    host.crash();
    String path =
        host.getDrive().listPaths().stream()
            .filter(it -> it.endsWith("%016x.log".formatted(segmentStart)))
            .findFirst()
            .orElseThrow();
    host.getDrive().corruptByte(path, fileOffset);
    host.start();
  }

  private long countUnoutlinedReads() {
    return host.getMetrics().getValue("nereid_watchtower_unoutlined_reads_total");
  }

  private void assertPagesMatch() {
    assertThat(
            readAllChannels(
                query -> fixture.read(0, 0, history -> history.readStates(query).states())))
        .containsExactlyInAnyOrderElementsOf(expectedStates);
    assertThat(
            readAllChannels(
                query -> fixture.read(0, 0, history -> history.readCredits(query).credits())))
        .containsExactlyInAnyOrderElementsOf(expectedCredits);
  }

  private static <T> List<T> readAllChannels(Function<PageQuery, Optional<List<T>>> reader) {
    List<T> records = new ArrayList<>();
    for (int index = 0; index < StoreFixture.CHANNEL_COUNT; index++) {
      records.addAll(reader.apply(createQuery(ScriptedZone.getChannel(0, index))).orElseThrow());
    }
    return records;
  }

  private static PageQuery createQuery(Address channel) {
    return new PageQuery(channel, 1, PageQuery.MAX_LIMIT, null);
  }
}
