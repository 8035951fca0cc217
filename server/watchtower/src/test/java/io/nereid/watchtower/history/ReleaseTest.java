package io.nereid.watchtower.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.ledger.LedgerTopics;
import io.nereid.peer.watchtower.BlockId;
import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.merkle.Multiproof;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.SentMessage;
import io.nereid.simulator.SimulatedNetwork;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.acceptor.PeerTopics;
import io.nereid.watchtower.history.StoreFixture.Leader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a block is acknowledged and released, and when it is not. */
class ReleaseTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final StoreFixture fixture = new StoreFixture(1);
  private final Simulation simulation = fixture.simulation;
  private final SimulatedNetwork network = simulation.getNetwork();
  private final List<Host> watchtowers = fixture.watchtowers;
  private final Leader leader = fixture.startLeader();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void booksOfAnotherChainDoNotReleaseAFork(int settledBlockCount) {
    ScriptedZone settled = leader.zone.fork(fixture.genesis, 5, 0, fixture.zoneKeys.getFirst());
    network.partition(List.of(leader.host, watchtowers.getFirst()), watchtowers.subList(1, 3));
    leader.appendBlocks(1);
    simulation.runFor(SECOND);
    for (int i = 0; i < settledBlockCount; i++) {
      settled.signPayments(1);
    }

    fixture.settleBooks(settled);

    assertThat(fixture.getStatus(0).stored()).isEqualTo(leader.zone.getId(6));
    assertThat(fixture.getStatus(0).actionableHeight()).isEqualTo(5);
  }

  @Test
  void releasesWithTwoWatchtowersButNotWithOne() {
    watchtowers.get(2).crash();
    leader.releaseBlocks(3);
    assertThat(leader.tryConfirm()).isTrue();

    watchtowers.get(1).crash();
    assertThat(leader.tryConfirm()).isFalse();
    leader.appendBlocks(1);
    simulation.runFor(SECOND);

    assertThat(leader.releasedHeight).isEqualTo(8);
    assertThat(fixture.getStatus(0).stored().height()).isEqualTo(9);
    assertThat(fixture.getStatus(0).actionableHeight()).isEqualTo(8);
    assertThat(
            fixture
                .<List<SignedBlock>>waitForResult(
                    callback -> fixture.getClient(0, 1).queryBlocks(0, 1, callback))
                .orElseThrow())
        .hasSize(8);
  }

  /** The peers never meet the successor, so only the leader knows that the key was replaced. */
  @Test
  void replacedWatchtowerCompletesNoQuorum() {
    Host replaced = watchtowers.getFirst();
    network.partition(List.of(replaced), watchtowers.subList(1, 3));
    fixture.keyGenerations.put(replaced.getNodeId(), 2);
    replaced.restart();
    simulation.runFor(SECOND);
    fixture.keyGenerations.clear();
    replaced.restart();
    network.heal();
    simulation.runFor(SECOND);

    watchtowers.get(2).crash();
    long releasedHeight = leader.releasedHeight;
    leader.appendBlocks(1);
    simulation.runFor(SECOND);

    assertThat(fixture.getStatus(0).stored().height()).isEqualTo(releasedHeight + 1);
    assertThat(leader.releasedHeight).isEqualTo(releasedHeight);
  }

  @Test
  void slowWatchtowersReceiveEachBlockOnce() {
    List<SentMessage> messages = new ArrayList<>();
    network.addMessageObserver(messages::add);
    watchtowers.forEach(host -> host.getDrive().setLatency(Duration.ofMillis(250)));

    leader.releaseBlocks(1);

    assertThat(messages).filteredOn(ReleaseTest::isBlock).hasSize(watchtowers.size());
  }

  @Test
  void retransmitsALostBlockOnceAWatchtowerReportsIt() {
    long expectedHeight = leader.releasedHeight + 1;
    network.dropMessages(ReleaseTest::isBlock);
    leader.appendBlocks(1);
    simulation.runFor(Duration.ofMillis(10));
    network.heal();
    assertThat(leader.releasedHeight).isLessThan(expectedHeight);

    simulation.runUntil(() -> leader.releasedHeight == expectedHeight, Duration.ofMillis(200));
  }

  private static boolean isBlock(SentMessage message) {
    return message.topicId() == ReleaseTopics.BLOCKS.id();
  }

  @Test
  void releasedBlockSurvivesPowerLossOfAllWatchtowers() {
    watchtowers.forEach(host -> host.getDrive().setLatency(Duration.ofMillis(30)));
    leader.releaseBlocks(1);
    leader.host.crash();
    watchtowers.forEach(Host::losePower);
    watchtowers.forEach(Host::start);

    fixture.waitUntilConverged(leader.zone);
  }

  @Test
  void watchtowersReleaseByComparingHeadsAfterTheZoneDies() {
    network.partition(List.of(leader.host), watchtowers.subList(1, 3));
    leader.appendBlocks(2);
    simulation.runUntil(() -> fixture.getStatus(0).stored().height() == 7, SECOND);
    leader.host.crash();

    assertThat(leader.releasedHeight).isEqualTo(5);
    fixture.waitUntilConverged(leader.zone);
  }

  @Test
  void newLeaderReleasesBlocksThatAreAlreadyStored() {
    leader.releaseBlocks(600);
    leader.releaser.stop();

    Leader successor =
        fixture
        .new Leader(leader.zone.fork(fixture.genesis, 3, 0, fixture.zoneKeys.getFirst()), 1, 0);
    simulation.runUntil(() -> successor.releasedHeight == 3, SECOND);

    assertThat(successor.tryConfirm()).as("a read without the later blocks").isFalse();
    successor.releaser.stop();
    Leader current = fixture.new Leader(leader.zone, 2, 0);
    assertThat(current.tryConfirm()).isTrue();
    assertThat(fixture.equivocations).isEmpty();
  }

  @Test
  void acknowledgementFromBeforeADiskLossCompletesNoQuorum() {
    // Only watchtower 0 gets block 6. Its acknowledgement is the last thing the leader hears of it.
    Predicate<SentMessage> isRepair =
        message -> message.topicId() == PeerTopics.REPAIR_REQUESTS.id();
    network.dropMessages(isRepair);
    network.partition(List.of(leader.host), watchtowers.subList(1, 3));
    leader.appendBlocks(1);
    simulation.runFor(Duration.ofMillis(200));
    watchtowers.getFirst().crash();
    watchtowers.getFirst().getDrive().wipe();
    network.heal();
    network.partition(List.of(leader.host), watchtowers);
    watchtowers.getFirst().start();
    simulation.runUntil(() -> !fixture.getStatus(0).recovering(), StoreFixture.TIMEOUT);

    network.heal();
    network.dropMessages(isRepair);
    network.partition(List.of(leader.host), List.of(watchtowers.get(0), watchtowers.get(2)));
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(fixture.getStatus(0).stored().height()).isEqualTo(5);
    assertThat(fixture.getStatus(1).stored().height()).isEqualTo(6);
    assertThat(leader.releasedHeight).isEqualTo(5);
  }

  @Test
  void restartedWatchtowerNeedsAConfirmedLeaderWhileAPeerIsDown() {
    watchtowers.get(2).crash();
    leader.confirmsLeadership = false;
    watchtowers.get(1).crash();
    watchtowers.get(1).getDrive().wipe();
    watchtowers.get(1).start();
    leader.appendBlocks(1);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(fixture.getStatus(1).recovering()).isTrue();
    assertThat(leader.releasedHeight).isEqualTo(5);

    leader.confirmsLeadership = true;
    leader.releaseBlocks(1);
  }

  @Test
  void restartedWatchtowerFormsAQuorumWithAPeerThatItCannotReach() {
    network.partition(watchtowers.subList(0, 1), watchtowers.subList(1, 2));
    watchtowers.getFirst().restart();
    simulation.runFor(SECOND);
    watchtowers.getLast().crash();
    leader.releaseBlocks(1);
    assertThat(leader.tryConfirm()).isTrue();
  }

  @Test
  void restartedWatchtowerNeedsAFreshLedgerHead() {
    simulation.getHost(NodeId.LEDGER).crash();
    watchtowers.get(1).restart();
    watchtowers.get(2).restart();
    leader.appendBlocks(1);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(leader.releasedHeight).isEqualTo(5);

    simulation.getHost(NodeId.LEDGER).start();
    leader.releaseBlocks(1);
  }

  @Test
  void acknowledgementsStopAfterHalfAWindowWithoutTheLedger() {
    network.isolate(simulation.getHost(NodeId.LEDGER));
    simulation.runFor(StoreFixture.CHALLENGE_WINDOW.dividedBy(4));
    leader.releaseBlocks(1);

    simulation.runFor(StoreFixture.CHALLENGE_WINDOW.dividedBy(4));
    assertThat(leader.tryConfirm()).isFalse();
    leader.appendBlocks(1);
    simulation.runFor(SECOND);
    assertThat(leader.releasedHeight).isEqualTo(6);

    network.heal();
    leader.releaseBlocks(1);
  }

  @Test
  void rebuildFencesTheOldLeaderAndTruncatesAboveTheCut() {
    // Watchtower 1 lacks blocks 6 and 7, and only watchtower 2 holds 8 and 9.
    network.partition(
        List.of(watchtowers.get(1)), List.of(leader.host, watchtowers.get(0), watchtowers.get(2)));
    leader.releaseBlocks(2);
    network.partition(List.of(watchtowers.get(0)), List.of(leader.host, watchtowers.get(2)));
    leader.appendBlocks(2);
    simulation.runFor(SECOND);
    assertThat(fixture.getStatus(2).stored().height()).isEqualTo(9);
    watchtowers.get(2).crash();

    fixture.retireKey();
    network.heal();
    assertThat(leader.tryConfirm()).isFalse();
    assertThat(fixture.getStatus(0).retired()).isTrue();
    assertThat(fixture.getStatus(0).stored()).isEqualTo(leader.zone.getId(7));

    ScriptedZone rebuilt = fixture.registerKey(leader.zone, 7);
    watchtowers.get(2).start();
    fixture.waitUntilConverged(rebuilt);
    Leader successor = fixture.new Leader(rebuilt, 1, 7);
    successor.releaseBlocks(1);
    fixture.waitUntilConverged(rebuilt);
    watchtowers.get(2).restart();
    fixture.waitUntilConverged(rebuilt);

    assertThat(successor.tryConfirm()).isTrue();
    assertThat(leader.tryConfirm()).isFalse();
    assertThat(leader.releasedHeight).isEqualTo(7);
    assertThat(fixture.equivocations).isEmpty();
  }

  @Test
  void cutReplacesAForkBelowIt() {
    ScriptedZone fork = leader.zone.fork(fixture.genesis, 5, 0, fixture.zoneKeys.getFirst());
    network.partition(watchtowers.subList(0, 1), watchtowers.subList(1, 3));
    network.partition(List.of(leader.host), List.of(watchtowers.get(0), watchtowers.get(2)));
    watchtowers.get(2).crash();
    sendBlock(0, fork.signPayments(1).getBlock());
    leader.appendBlocks(3);
    simulation.runFor(SECOND);
    assertThat(fixture.getStatus(0).stored()).isEqualTo(fork.getId(6));

    fixture.retireKey();
    ScriptedZone rebuilt = fixture.registerKey(leader.zone, 8);
    network.heal();

    fixture.waitUntilConverged(rebuilt);
  }

  @Test
  void loneWatchtowerActsOnAllThatItHeldAtTheSeal() {
    watchtowers.get(1).crash();
    watchtowers.get(2).crash();
    leader.appendBlocks(2);
    simulation.runFor(SECOND);
    fixture.retireKey();
    assertThat(fixture.getStatus(0).actionableHeight()).isEqualTo(5);

    simulation.runUntil(() -> fixture.getStatus(0).sealed(), StoreFixture.TIMEOUT);
    leader.appendBlocks(1);
    simulation.runFor(StoreFixture.CHALLENGE_WINDOW.dividedBy(4));

    assertThat(fixture.getStatus(0).actionableHeight()).isEqualTo(7);
    assertThat(fixture.getStatus(0).stored().height()).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sealedZonesBlockWaitsUntilTheLedgerHasACopy(boolean restarts) {
    network.dropMessages(
        message ->
            message.decode(LedgerTopics.REQUESTS).orElse(null)
                instanceof LedgerTopics.StoreZoneBlocks);
    sealWithOneCopyOfBlockSix();
    simulation.runFor(StoreFixture.CHALLENGE_WINDOW.dividedBy(2));
    if (restarts) {
      watchtowers.get(0).restart();
    }
    // Only the watchtower with the single copy can answer.
    watchtowers.get(1).crash();
    watchtowers.get(2).crash();
    assertThat(queryDebitHeights()).doesNotContain(6L);
    assertThat(fixture.getStatus(0).actionableHeight()).isEqualTo(5);

    network.heal();
    simulation.runFor(SECOND.multipliedBy(2));
    assertThat(queryDebitHeights()).contains(6L);

    watchtowers.get(0).losePower();
    watchtowers.get(1).start();
    simulation.runFor(SECOND);
    assertThat(queryDebitHeights()).contains(6L);
  }

  @Test
  void ledgerKeepsOnlyASealedZonesBlocksAndOnlyForItsWatchtowers() {
    sealWithOneCopyOfBlockSix();
    simulation.runFor(SECOND.multipliedBy(2));
    List<NodeId> answeredNodes = new ArrayList<>();
    network.addMessageObserver(
        message -> {
          Object response = message.decode(LedgerTopics.RESPONSES).orElse(null);
          if (response instanceof LedgerTopics.ZoneBlocks
              || response instanceof LedgerTopics.ZoneBlocksStored) {
            answeredNodes.add(message.destination());
          }
        });
    List<LedgerTopics.ZoneBlock> conflicting =
        List.of(new LedgerTopics.ZoneBlock(new BlockId(6, Hash.ZERO), Bytes.EMPTY));

    sendToLedger(leader.host, new LedgerTopics.FetchZoneBlocks(0, 6));
    sendToLedger(leader.host, new LedgerTopics.StoreZoneBlocks(Hash.ZERO, 0, List.of()));
    for (int zone = 0; zone < 3; zone++) {
      sendToLedger(
          watchtowers.get(1), new LedgerTopics.StoreZoneBlocks(Hash.ZERO, zone, conflicting));
    }
    sendToLedger(watchtowers.get(2), new LedgerTopics.FetchZoneBlocks(0, 6));
    simulation.runFor(SECOND);

    assertThat(answeredNodes).containsExactly(watchtowers.get(2).getNodeId());
  }

  private static void sendToLedger(Host sender, LedgerTopics.Request request) {
    sender.getEnvironment().network().send(NodeId.LEDGER, LedgerTopics.REQUESTS, request);
  }

  /** Block 6 holds a debit to zone 1. Watchtower 0 has it, and is cut off from its peers. */
  private void sealWithOneCopyOfBlockSix() {
    network.partition(List.of(leader.host, watchtowers.get(0)), watchtowers.subList(1, 3));
    leader.zone.addPayment(1, "last");
    leader.releaser.append(leader.zone.signBlock().getBlock());
    simulation.runFor(SECOND);
    fixture.retireKey();
    simulation.runUntil(() -> fixture.getStatus(0).sealed(), StoreFixture.TIMEOUT);
    assertThat(fixture.getStatus(0).stored().height()).isEqualTo(6);
  }

  /** Returns the heights of the blocks whose debits zone 1 can pull from the watchtowers. */
  private List<Long> queryDebitHeights() {
    return fixture
        .<List<DebitSegment>>waitForResult(
            callback -> fixture.getClient(1, 0).queryDebitSegments(0, 1, 1, callback))
        .orElse(List.of())
        .stream()
        .map(segment -> segment.block().header().height())
        .toList();
  }

  @Test
  void forkIsReportedAndReplacedByTheReleasedChain() {
    ScriptedZone fork = leader.zone.fork(fixture.genesis, 5, 0, fixture.zoneKeys.getFirst());
    network.partition(
        List.of(watchtowers.get(0)), List.of(leader.host, watchtowers.get(1), watchtowers.get(2)));
    sendBlock(0, fork.signPayments(1).getBlock());
    sendBlock(0, fork.signPayments(1).getBlock());
    leader.releaseBlocks(4);
    simulation.runFor(SECOND);
    assertThat(fixture.getStatus(0).stored()).isEqualTo(fork.getId(7));

    network.heal();
    fixture.waitUntilConverged(leader.zone);

    assertThat(fixture.equivocations)
        .contains(List.of(fork.getBlock(6).signedHeader(), leader.zone.getBlock(6).signedHeader()));
  }

  @Test
  void secondHeaderOfAnOldHeightIsReported() {
    leader.releaseBlocks(300);
    SignedBlock second =
        leader
            .zone
            .fork(fixture.genesis, 1, 0, fixture.zoneKeys.getFirst())
            .signPayments(1)
            .getBlock();

    sendBlock(0, second);
    simulation.runFor(SECOND);

    assertThat(fixture.equivocations)
        .containsExactly(List.of(leader.zone.getBlock(2).signedHeader(), second.signedHeader()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"signature", "generation", "prior_hash", "entries", "books", "order", "sender"})
  void invalidBlockIsNotStored(String defect) {
    SignedBlock valid = leader.zone.signPayments(4).getBlock();
    BlockHeader header = valid.header();
    Entry arrival = new Entry.Arrival(valid.signedHeader(), new Multiproof(List.of(0), List.of()));
    List<Entry> entries =
        switch (defect) {
          case "entries" -> valid.entries().reversed();
          case "order" -> Stream.concat(valid.entries().stream(), Stream.of(arrival)).toList();
          default -> valid.entries();
        };
    SignedHeader signed =
        new BlockHeader(
                header.networkId(),
                0,
                defect.equals("generation") ? 1 : 0,
                header.height(),
                defect.equals("prior_hash") ? Hash.ZERO : header.priorHash(),
                0,
                0,
                0,
                entries.size(),
                defect.equals("entries")
                    ? header.entriesRoot()
                    : ProvenBlock.buildTree(entries).getRoot(),
                defect.equals("books") ? Hash.ZERO : header.booksHash())
            .sign(fixture.zoneKeys.get(defect.equals("signature") ? 1 : 0));

    sendBlock(defect.equals("sender") ? 1 : 0, new SignedBlock(signed, entries));
    simulation.runFor(SECOND);
    assertThat(fixture.getStatus(0).stored().height()).isEqualTo(5);

    sendBlock(0, valid);
    fixture.waitUntilConverged(leader.zone);
  }

  /** Sends {@code block} to watchtower 0 from a follower of {@code senderZone}. */
  private void sendBlock(int senderZone, SignedBlock block) {
    simulation
        .getHost(NodeId.ofReplica(senderZone, 1))
        .getEnvironment()
        .network()
        .send(NodeId.ofWatchtower(0), ReleaseTopics.BLOCKS, block);
  }
}
