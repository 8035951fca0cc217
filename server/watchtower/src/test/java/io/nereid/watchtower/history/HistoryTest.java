package io.nereid.watchtower.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.api.PageQuery;
import io.nereid.peer.watchtower.KnownHead;
import io.nereid.peer.watchtower.QueryTopics;
import io.nereid.peer.watchtower.ReadPriority;
import io.nereid.peer.watchtower.WatchtowerClient;
import io.nereid.peer.watchtower.ZoneSnapshot;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.Countersignature;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.ledger.LedgerEvent;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedDrive;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.history.StoreFixture.Leader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries on the history of two zones that pay each other, checked against their blocks. */
class HistoryTest {
  private static final int ROUND_COUNT = 60;

  /** The first debit that the peer does not credit. */
  private static final long DELIVERED_LINK_SEQUENCE = 2 * (ROUND_COUNT - 2) + 1;

  private final StoreFixture fixture = new StoreFixture(2, StoreFixture.UNTRIMMED_OPTIONS);
  private final Simulation simulation = fixture.simulation;
  private final ScriptedZone zone = fixture.zones.getFirst();
  private final WatchtowerClient client = fixture.getClient(0, 1);
  private final WatchtowerClient peerClient = fixture.getClient(1, 1);
  private final List<StateRecord> states = new ArrayList<>();
  private final List<CreditRecord> credits = new ArrayList<>();
  private final List<DebitSegment> debitSegments = new ArrayList<>();
  private final List<CreditSegment> creditSegments = new ArrayList<>();

  @BeforeEach
  void releaseHistory() {
    ScriptedZone peer = fixture.zones.get(1);
    Map<Hash, Countersignature> countersignatures = new HashMap<>();
    for (int round = 1; round <= ROUND_COUNT; round++) {
      zone.addPayment(0, "order-" + round % 3);
      zone.addPayment(1, "");
      zone.addPayment(Address.LEDGER_ZONE, "");
      zone.addPayment(1, "order-" + round % 3);
      debitSegments.add(Objects.requireNonNull(zone.signBlock().extractDebitSegments().get(1)));
      if (round <= ROUND_COUNT - 2) {
        peer.addArrival(debitSegments.getLast());
        peer.addPayment(0, "order-0");
        ProvenBlock peerBlock = peer.signBlock();
        for (int index = 1; index <= 2; index++) {
          Receipt receipt = Objects.requireNonNull(peerBlock.getCreditRecord(index).toReceipt());
          countersignatures.put(receipt.debit().transfer().id(), receipt.credit());
        }
        zone.addEntry(
            new Entry.Confirmation(
                Objects.requireNonNull(peerBlock.extractCreditSegments().get(0))));
        zone.addArrival(Objects.requireNonNull(peerBlock.extractDebitSegments().get(0)));
        creditSegments.add(Objects.requireNonNull(zone.signBlock().extractCreditSegments().get(1)));
      }
      zone.signCheckpoint(2L * round);
    }
    DebitEvidence reclaimed = zone.blocks.get(zone.blocks.size() - 2).getStateEvidence(2).debit();
    zone.addReclaim(reclaimed);
    zone.addEntry(new Entry.LedgerNotice(new LedgerEvent.Delivered(0, 1, DELIVERED_LINK_SEQUENCE)));
    zone.signBlock();
    zone.blocks.forEach(block -> collectRecords(block, countersignatures, reclaimed));

    // The index is flushed and merged only if the blocks arrive over time.
    Leader leader =
        fixture.new Leader(zone.fork(fixture.genesis, 0, 0, fixture.zoneKeys.getFirst()), 0, 0);
    for (ProvenBlock block : zone.blocks) {
      leader.releaser.append(block.getBlock());
      simulation.runUntil(
          () -> leader.releasedHeight == block.getHeader().height(), StoreFixture.TIMEOUT);
    }
    fixture.waitUntilConverged(zone);
    simulation.runFor(Duration.ofMillis(300));
  }

  private void collectRecords(
      ProvenBlock block, Map<Hash, Countersignature> countersignatures, DebitEvidence reclaimed) {
    for (int index = 0; index < block.getHeader().entryCount(); index++) {
      Entry entry = block.getEntry(index);
      if (entry instanceof Entry.Debit debit) {
        StateRecord record = block.getStateRecord(index);
        Countersignature credit = countersignatures.get(debit.transfer().id());
        if (credit != null) {
          record = StateRecord.ofFinal(record.state(), credit);
        } else if (record.state().debit().equals(reclaimed)) {
          record = new StateRecord(record.state(), StateRecord.Status.RECLAIMED, null);
        } else if (debit.linkSequence() == DELIVERED_LINK_SEQUENCE) {
          record = new StateRecord(record.state(), StateRecord.Status.DELIVERED, null);
        }
        states.add(record);
      } else if (entry instanceof Entry.Credit || entry instanceof Entry.LedgerCredit) {
        credits.add(block.getCreditRecord(index));
      }
    }
  }

  @Test
  void pagesMatchTheBlocks() {
    assertThat(states).extracting(StateRecord::status).contains(StateRecord.Status.values());
    for (int index = 0; index < StoreFixture.CHANNEL_COUNT; index++) {
      Address channel = ScriptedZone.getChannel(0, index);
      List<StateRecord> chain = listStates(channel);
      List<CreditRecord> creditChain =
          credits.stream()
              .filter(record -> record.credit().state().channel().equals(channel))
              .toList();
      for (int from = 1; from <= chain.size() + 1; from += 4) {
        assertThat(queryStates(channel, from, 7, null))
            .contains(new StatePage(chain.stream().skip(from - 1).limit(7).toList(), chain.size()));
      }
      assertThat(queryStates(channel, 1, 100, "order-1").orElseThrow().states())
          .isEqualTo(
              chain.stream()
                  .filter(record -> record.terms().reference().equals("order-1"))
                  .toList());
      assertThat(
              fixture.<CreditPage>waitForResult(
                  callback ->
                      client.queryCredits(
                          new PageQuery(channel, 3, 100, null), new KnownHead(0, 0), callback)))
          .contains(new CreditPage(creditChain.subList(2, creditChain.size()), creditChain.size()));
      assertThat(
              fixture
                  .<CreditPage>waitForResult(
                      callback ->
                          client.queryCredits(
                              new PageQuery(channel, 1, 100, "order-0"),
                              new KnownHead(0, 0),
                              callback))
                  .orElseThrow()
                  .credits())
          .isEqualTo(
              creditChain.stream()
                  .filter(
                      record ->
                          record.debit() != null
                              && record.debit().terms().reference().equals("order-0"))
                  .toList());
      assertThat(fixture.read(1, 0, history -> history.readEvidence(channel)))
          .contains(new ChannelEvidence(chain.getLast(), creditChain.getLast()));
      assertThat(fixture.read(1, 0, history -> history.findLatestState(channel)))
          .contains(chain.getLast().state());
      assertThat(fixture.read(1, 0, history -> history.findLatestCredit(channel)))
          .contains(creditChain.getLast().credit());
    }
    assertThat(queryStates(ScriptedZone.getChannel(0, 99), 1, 10, null))
        .contains(new StatePage(List.of(), 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void paymentIsFoundAlthoughOneIndexOmitsIt(int faultyIndex) {
    Host faulty = fixture.watchtowers.get(faultyIndex);
    StateRecord paid = states.getFirst();
    Bytes emptyPage = new Bytes(QueryTopics.STATE_PAGE.encode(new StatePage(List.of(), 1)));
    simulation
        .getNetwork()
        .dropMessages(
            message -> {
              Optional<QueryTopics.Request> search =
                  message
                      .decode(QueryTopics.REQUESTS)
                      .filter(it -> it.query() instanceof QueryTopics.States)
                      .filter(_ -> message.destination().equals(faulty.getNodeId()));
              search.ifPresent(
                  request ->
                      faulty
                          .getLoop()
                          .execute(
                              () ->
                                  faulty
                                      .getEnvironment()
                                      .network()
                                      .send(
                                          message.source(),
                                          QueryTopics.RESPONSES,
                                          new QueryTopics.Response(
                                              request.requestId(), emptyPage))));
              return search.isPresent();
            });

    assertThat(searchPayment(paid.terms(), paid.terms().reference()).orElseThrow().states())
        .containsExactly(paid);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void emptySearchForAPaymentNeedsAnyTwoWatchtowers(int lostIndex) {
    Transfer terms = states.getFirst().terms();
    fixture.watchtowers.get(lostIndex).crash();
    assertThat(searchPayment(terms, "unpaid").orElseThrow().states()).isEmpty();

    fixture.watchtowers.get((lostIndex + 1) % 3).crash();
    assertThat(searchPayment(terms, "unpaid")).isEmpty();
  }

  @Test
  void linksAreReadFromTheSegmentThatContainsTheSequence() {
    fixture.watchtowers.getFirst().crash();

    assertThat(
            fixture.<List<DebitSegment>>waitForResult(
                callback -> peerClient.queryDebitSegments(0, 1, 4, callback)))
        .contains(debitSegments.subList(1, debitSegments.size()));
    assertThat(
            fixture.<List<DebitSegment>>waitForResult(
                callback -> peerClient.queryDebitSegments(0, 1, 2 * ROUND_COUNT + 1, callback)))
        .contains(List.of());
    assertThat(
            fixture.<List<CreditSegment>>waitForResult(
                callback -> peerClient.queryCreditSegments(0, 1, 9, callback)))
        .contains(creditSegments.subList(8, creditSegments.size()));
    assertThat(fixture.read(1, 0, history -> history.readDebits(Address.LEDGER_ZONE, 5, 3)))
        .contains(
            states.stream()
                .filter(record -> record.terms().isWithdrawal())
                .skip(4)
                .limit(3)
                .map(record -> record.state().debit())
                .toList());
  }

  @Test
  void checkpointsAreFoundAtAnyEpoch() {
    for (long epoch : new long[] {0, 1, 2, 2 * ROUND_COUNT - 1}) {
      assertThat(
              fixture
                  .read(0, 0, history -> history.readCheckpoint(epoch))
                  .orElseThrow()
                  .checkpoint()
                  .nextEpoch())
          .isEqualTo(epoch - epoch % 2 + 2);
    }
    assertThat(fixture.read(0, 0, history -> history.readCheckpoint(2 * ROUND_COUNT))).isEmpty();
  }

  @Test
  void queryFailsAboveTheReleasedHeightAndForAnotherZone() {
    Address channel = ScriptedZone.getChannel(0, 0);

    assertThat(
            fixture.<StatePage>waitForResult(
                callback ->
                    client.queryStates(
                        PageQuery.ofSingle(channel, 1),
                        new KnownHead(zone.getHeight() + 1, 0),
                        ReadPriority.HISTORY,
                        callback)))
        .isEmpty();
    assertThat(
            fixture.<StatePage>waitForResult(
                callback ->
                    peerClient.queryStates(
                        PageQuery.ofSingle(channel, 1),
                        new KnownHead(0, 0),
                        ReadPriority.HISTORY,
                        callback)))
        .isEmpty();
    assertThat(
            fixture.<List<SignedBlock>>waitForResult(
                callback -> peerClient.queryBlocks(0, 1, callback)))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"index/manifest", ".run"})
  void corruptIndexIsRebuiltFromTheLog(String pathSuffix) {
    Host host = fixture.watchtowers.getFirst();
    fixture.watchtowers.subList(1, 3).forEach(Host::crash);
    host.crash();
    host.getDrive().listPaths().stream()
        .filter(path -> path.endsWith(pathSuffix))
        .forEach(path -> host.getDrive().corruptByte(path, 20));
    host.start();
    Address channel = ScriptedZone.getChannel(0, 0);

    simulation.runFor(Duration.ofSeconds(3));
    assertThat(host.listIoFailures()).isEmpty();
    assertThat(queryStates(channel, 1, 1_000, null).orElseThrow().states())
        .isEqualTo(listStates(channel));
  }

  @Test
  void corruptBlockIsCopiedFromAPeer() {
    Host host = fixture.watchtowers.getFirst();
    host.crash();
    host.getDrive()
        .corruptByte(
            host.getDrive().listPaths().stream()
                .filter(path -> path.endsWith(".log"))
                .findFirst()
                .orElseThrow(),
            200);
    host.start();
    assertThat(fixture.read(0, 0, history -> history.readBlocks(1, 1))).isEmpty();

    simulation.runFor(Duration.ofSeconds(2));
    fixture.watchtowers.subList(1, 3).forEach(Host::crash);
    host.restart();

    assertThat(queryBlocks()).contains(zone.blocks.stream().map(ProvenBlock::getBlock).toList());
  }

  @Test
  void backupOfTheBlocksAloneRestoresTheHistory() {
    Host host = fixture.watchtowers.getFirst();
    fixture.watchtowers.subList(1, 3).forEach(Host::crash);
    host.getDrive().listPaths().stream()
        .filter(path -> path.contains("/index/"))
        .forEach(host.getDrive()::deleteFile);
    host.restart();

    Address channel = ScriptedZone.getChannel(0, 1);
    assertThat(queryStates(channel, 1, 1_000, null).orElseThrow().states())
        .isEqualTo(listStates(channel));
  }

  private Optional<List<SignedBlock>> queryBlocks() {
    return fixture.waitForResult(callback -> client.queryBlocks(0, 1, callback));
  }

  @Test
  void newestCompleteSnapshotIsKept() {
    assertThat(downloadSnapshot(100)).isEqualTo(ZoneSnapshot.NONE);
    List<byte[]> chunks = List.of(new byte[] {1}, new byte[100_000], new byte[] {3});
    fixture.waitForResult(
        callback ->
            client.uploadSnapshot(0, 10, List.of(new byte[1]), () -> callback.accept(true)));
    fixture.waitForResult(
        callback -> client.uploadSnapshot(0, 20, chunks, () -> callback.accept(true)));
    fixture.getClient(0, 2).uploadSnapshot(0, 30, Collections.nCopies(50, new byte[1]), () -> {});
    simulation.runFor(Duration.ofMillis(200));
    simulation.getHost(NodeId.ofReplica(0, 2)).crash();
    fixture.watchtowers.forEach(Host::losePower);
    SimulatedDrive drive = fixture.watchtowers.getFirst().getDrive();
    drive.listPaths().stream()
        .filter(path -> path.contains("/20-"))
        .forEach(path -> drive.corruptByte(path, 5));
    fixture.watchtowers.forEach(Host::start);

    ZoneSnapshot snapshot = downloadSnapshot(100);

    assertThat(snapshot.height()).isEqualTo(20);
    assertThat(snapshot.chunks()).containsExactlyElementsOf(chunks);
    assertThat(downloadSnapshot(19)).isEqualTo(ZoneSnapshot.NONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void lostWatchtowerDoesNotHoldASnapshotDownloadUntilItsTimeout(int lostIndex) {
    fixture.watchtowers.get(lostIndex).crash();
    Duration start = simulation.getElapsedTime();

    assertThat(downloadSnapshot(100)).isEqualTo(ZoneSnapshot.NONE);
    assertThat(queryBlocks().orElseThrow()).isNotEmpty();
    assertThat(simulation.getElapsedTime().minus(start)).isLessThan(Duration.ofMillis(500));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void blockDownloadResumesAfterAPartitionDespiteALostWatchtower(int lostIndex) {
    fixture.watchtowers.get(lostIndex).crash();
    for (int millis = 100; millis < 4_000; millis += 300) {
      simulation.getNetwork().isolate(simulation.getHost(NodeId.ofReplica(0, 1)));
      List<@Nullable List<SignedBlock>> answers = new ArrayList<>();
      client.queryBlocks(0, 1, answers::add);
      simulation.runFor(Duration.ofMillis(millis));
      simulation.getNetwork().heal();

      // One attempt from before the heal, and one to the lost watchtower.
      simulation.runFor(Duration.ofMillis(1_300));
      assertThat(answers).as("after a partition of %d ms", millis).singleElement().isNotNull();
    }
  }

  private ZoneSnapshot downloadSnapshot(long maxHeight) {
    return fixture
        .<ZoneSnapshot>waitForResult(callback -> client.downloadSnapshot(0, maxHeight, callback))
        .orElseThrow();
  }

  private List<StateRecord> listStates(Address channel) {
    return states.stream().filter(record -> record.terms().sender().equals(channel)).toList();
  }

  private Optional<StatePage> searchPayment(Transfer parties, String reference) {
    return fixture.waitForResult(
        callback ->
            client.queryStates(
                new PageQuery(parties.sender(), 1, 1, reference, parties.recipient(), null),
                new KnownHead(zone.getHeight(), 0),
                ReadPriority.HISTORY,
                callback));
  }

  private Optional<StatePage> queryStates(
      Address channel, long from, int limit, @Nullable String reference) {
    return fixture.waitForResult(
        callback ->
            client.queryStates(
                new PageQuery(channel, from, limit, reference),
                new KnownHead(zone.getHeight(), 0),
                ReadPriority.HISTORY,
                callback));
  }
}
