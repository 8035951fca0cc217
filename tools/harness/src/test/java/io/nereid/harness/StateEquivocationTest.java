package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.ledger.LedgerTopics;
import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.BooksAccumulator;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.ledger.Claim;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.SentMessage;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.zone.leader.LinkUpdate;
import io.nereid.zone.leader.ZoneOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An attacker with zone 0's key signs a second successor of a state. Both zones share watchtowers.
 */
class StateEquivocationTest {
  private final Simulation simulation = new Simulation(1);
  private final NavigableMap<Long, SignedBlock> blocks = new TreeMap<>();
  private final List<Claim> proofs = new ArrayList<>();
  private final SimulatedCluster cluster = createCluster();
  private final LedgerView ledger = new LedgerView(cluster);
  private final Account alice = new Account(cluster, 0, 10_000);
  private final Account carol = new Account(cluster, 1, 0);

  /** 200 payments move the first successor from the index's memory table to its files. */
  @ParameterizedTest
  @CsvSource({"0, false", "3, false", "200, false", "0, true", "200, true"})
  void retiresAKeyThatExtendsTheChainWithASecondSuccessor(int laterCount, boolean restarts) {
    Submission rival = alice.sign(carol, 9_000);
    for (int i = 0; i <= laterCount; i++) {
      pay();
    }
    stopZone();
    if (restarts) {
      cluster.listWatchtowers(0).forEach(Host::restart);
      ledger.runForBlocks(4);
    }

    storeBlock(List.of(rival));

    assertRetiredBy(Claim.StateEquivocation.class);
  }

  /** With slow reads, the debits arrive before the earlier blocks are read. */
  @ParameterizedTest
  @CsvSource({"0, false", "300, false", "0, true"})
  void retiresAKeyThatHidesASecondSuccessorAmongManyDebitsAfterARestart(
      int readMillis, boolean hasTotalsFile) {
    List<Submission> debits = new ArrayList<>();
    for (int i = 0; i < 1_100; i++) {
      debits.add(new Account(cluster, 0, 0).sign(carol, 1));
    }
    debits.add(alice.sign(carol, 9_000));
    pay();
    stopZone();
    simulation.runFor(Duration.ofMinutes(hasTotalsFile ? 11 : 0));
    for (Host watchtower : cluster.listWatchtowers(0)) {
      watchtower.getDrive().setReadLatency(Duration.ofMillis(readMillis));
      watchtower.restart();
    }
    ledger.runForBlocks(4);

    storeBlock(debits);
    cluster.listWatchtowers(0).forEach(it -> it.getDrive().setReadLatency(Duration.ZERO));
    simulation.runFor(Duration.ofSeconds(20));

    assertRetiredBy(Claim.StateEquivocation.class);
  }

  @Test
  void retiresAKeyThatSignsBothSuccessorsInOneBlock() {
    List<Submission> rivals = List.of(alice.sign(carol, 9_000), alice.sign(carol, 8_000));
    stopZone();

    storeBlock(rivals);

    assertRetiredBy(Claim.StateEquivocation.class);
  }

  @Test
  void keepsAConflictThatItFindsBeforeItsFirstLedgerHead() {
    List<Submission> rivals = List.of(alice.sign(carol, 9_000), alice.sign(carol, 8_000));
    stopZone();
    Host finder = cluster.listWatchtowers(0).getFirst();
    List<Host> peers = cluster.listWatchtowers(0).subList(1, 3);
    Host ledgerHost = simulation.getHost(NodeId.LEDGER);
    ledgerHost.crash();
    simulation.getNetwork().partition(List.of(finder), peers);
    storeBlock(rivals);

    // The peers' heartbeats release the stored block in the new process.
    finder.restart();
    simulation.getNetwork().heal();
    ledger.runForBlocks(2);
    peers.forEach(Host::crash);
    proofs.clear();
    ledgerHost.start();

    assertRetiredBy(Claim.StateEquivocation.class);
  }

  @Test
  void aSuccessorThatTheOwnerDidNotSignHidesNoLaterProof() {
    Submission rival = alice.sign(carol, 9_000);
    Submission forged =
        new Submission(
            SignedTransfer.sign(alice.sign(carol, 5).terms(), carol.key), rival.opening());
    pay();
    stopZone();

    storeBlock(List.of(forged));
    assertThat(proofs).isEmpty();
    storeBlock(List.of(rival));

    assertRetiredBy(Claim.StateEquivocation.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retiresAKeyThatShowsTheSecondSuccessorOnlyToAnotherZone(boolean forgesFirst) {
    Account bob = new Account(cluster, 0, 0);
    Submission rival = alice.sign(carol, 9_000);
    Runnable forgery = () -> deliverBlock(signBlock(1_000_000, List.of(rival)));
    if (forgesFirst) {
      forgery.run();
      assertThat(proofs).isEmpty();
    }
    assertThat(alice.submit(alice.sign(bob, 9_000))).isInstanceOf(Outcome.Final.class);
    if (!forgesFirst) {
      forgery.run();
    }

    assertRetiredBy(Claim.StateEquivocation.class);
  }

  @Test
  void retiresAKeyThatShowsASecondHeaderOnlyToAnotherZone() {
    deliverBlock(signBlock(1, List.of(alice.sign(carol, 9_000))));

    assertRetiredBy(Claim.HeaderEquivocation.class);
  }

  private void pay() {
    assertThat(alice.submit(alice.sign(carol, 1))).isInstanceOf(Outcome.Final.class);
  }

  private void assertRetiredBy(Class<? extends Claim> type) {
    ledger.runForBlocks(6);
    assertThat(proofs).isNotEmpty().hasOnlyElementsOfType(type);
    assertThat(ledger.readZone(0).keys().getLast().retired()).isTrue();
    assertThat(ledger.readZone(1).keys().getLast().retired()).isFalse();
  }

  /**
   * Leaves the first replica as the attacker's host. The zone signs no header that could conflict.
   */
  private void stopZone() {
    cluster.listReplicas(0).subList(1, 3).forEach(Host::crash);
    ledger.runForBlocks(4);
  }

  private void storeBlock(List<Submission> debits) {
    SignedBlock block = signBlock(blocks.lastKey() + 1, debits);
    for (Host watchtower : cluster.listWatchtowers(0)) {
      getAttackerNetwork().send(watchtower.getNodeId(), ReleaseTopics.BLOCKS, block);
    }
    ledger.runForBlocks(2);
  }

  private void deliverBlock(SignedBlock block) {
    DebitSegment segment = ProvenBlock.of(block).extractDebitSegments().get(1);
    getAttackerNetwork()
        .send(
            cluster.waitForLeader(1),
            LinkUpdate.TOPIC,
            BlockForger.createLinkUpdate(0, 1, segment));
    ledger.runForBlocks(4);
    assertThat(carol.readBalance()).isEqualTo(9_000);
  }

  private Network getAttackerNetwork() {
    return cluster.listReplicas(0).getFirst().getEnvironment().network();
  }

  /** Signs payments to zone 1 that follow the last block, whatever {@code height} is. */
  private SignedBlock signBlock(long height, List<Submission> debits) {
    BooksAccumulator books = new BooksAccumulator(Books.createEmpty(2));
    blocks.values().forEach(block -> block.entries().forEach(books::apply));
    List<Entry> entries = new ArrayList<>();
    for (Submission debit : debits) {
      entries.add(
          new Entry.Debit(debit.transfer(), debit.opening(), books.getLink(1).sentCount() + 1));
      books.apply(entries.getLast());
    }
    return BlockForger.signBlock(
        blocks.lastEntry().getValue().header(),
        height,
        entries,
        books.toBooks().computeHash(),
        cluster.getZoneKey(0, 0));
  }

  private SimulatedCluster createCluster() {
    simulation.getNetwork().addMessageObserver(this::recordMessage);
    return new SimulatedCluster(
        simulation,
        SimulatedCluster.Options.ofZones(2),
        ZoneOptions.DEFAULT,
        new StoreOptions(64, 64 << 10, 4 << 20, 64 << 10, 2, 1 << 30));
  }

  private void recordMessage(SentMessage message) {
    message
        .decode(ReleaseTopics.BLOCKS)
        .filter(block -> block.header().zone() == 0)
        .ifPresent(block -> blocks.put(block.header().height(), block));
    if (message.decode(LedgerTopics.REQUESTS).orElse(null)
        instanceof LedgerTopics.SubmitClaims(_, List<Claim> claims)) {
      claims.stream()
          .filter(
              it -> it instanceof Claim.StateEquivocation || it instanceof Claim.HeaderEquivocation)
          .forEach(proofs::add);
    }
  }
}
