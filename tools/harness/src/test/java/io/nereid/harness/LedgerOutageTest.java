package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.ledger.LedgerTopics;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Leaves;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.protocol.merkle.MerkleTree;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.zone.leader.LinkUpdate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Nodes restart while the ledger is down. The watchtowers' leases last 50 s. */
class LedgerOutageTest extends ZoneFixture {
  /** What the replicas of zone 1 have stored about the replacement of zone 0's key. */
  enum StoredKeys {
    ALL_CURRENT,
    ONLY_ONE_CURRENT,
    ONLY_ONE_PRESENT,
    NONE
  }

  private static final String REGISTRY_PATH = "/key-registry";
  private static final int REGISTRY_TOPIC_ID = 52;

  private final Host ledgerHost = simulation.getHost(NodeId.LEDGER);
  private final List<Host> recipientReplicas = cluster.listReplicas(1);

  @Override
  int getChallengeWindow() {
    return 400;
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void restartedReplicasCreditAZoneWhoseKeyWasReplaced(StoredKeys storedKeys) {
    restartRecipientAfterKeyReplacement(storedKeys);

    for (int index = 1; index <= 3; index++) {
      assertThat(submitUnverified(carol, 10)).isInstanceOf(Outcome.Final.class);
      assertThat(carol.readBalance()).isEqualTo(10L * index);
      waitForLeader(1).restart();
      simulation.runFor(Duration.ofSeconds(4));
    }
  }

  @ParameterizedTest
  @EnumSource
  void restartedReplicasCreditNothingThatARetiredKeySigned(StoredKeys storedKeys) {
    restartRecipientAfterKeyReplacement(storedKeys);

    assertRetiredKeyIsRefused();
  }

  @Test
  void replacedDiskTakesNoOldKeysFromAPeerThatMissedTheChange() {
    ledger.runForBlocks(2);
    Host informed = waitForLeader(1);
    List<Host> followers = recipientReplicas.stream().filter(it -> !it.equals(informed)).toList();
    network.partition(List.of(followers.getFirst()), List.of(ledgerHost));
    network.dropMessages(sent -> sent.topicId() == REGISTRY_TOPIC_ID);
    rebuildZone();
    pay(alice, bob, 1);
    ledgerHost.crash();
    restartWithEmptyDisk(followers.getLast());
    informed.crash();
    network.heal();
    simulation.runFor(Duration.ofSeconds(4));

    assertRetiredKeyIsRefused();

    informed.start();
    simulation.runFor(Duration.ofSeconds(4));
    assertThat(submitUnverified(carol, 10)).isInstanceOf(Outcome.Final.class);
    assertThat(carol.readBalance()).isEqualTo(10);
  }

  @Test
  void keysOfTheBlocksThatALeaderConsumedSurviveRestarts() {
    pay(alice, carol, 1);
    recipientReplicas.forEach(Host::crash);
    ledger.runForBlocks(3);
    recipientReplicas.forEach(Host::start);
    // As with a long block interval, every head arrives before the election.
    simulation.runFor(Duration.ofMillis(50));
    network.dropMessages(
        sent ->
            sent.destination().isReplicaOf(1)
                && sent.decode(LedgerTopics.RESPONSES)
                    .filter(
                        it ->
                            it instanceof LedgerTopics.NewHead
                                || it instanceof LedgerTopics.FreshHead)
                    .isPresent());
    simulation.runFor(Duration.ofSeconds(4));
    ledgerHost.crash();
    network.heal();
    recipientReplicas.forEach(Host::restart);
    simulation.runFor(Duration.ofSeconds(4));

    assertThat(submitUnverified(carol, 10)).isInstanceOf(Outcome.Final.class);
  }

  @Test
  void replicasWithoutStoredKeysResumeWithTheLedger() {
    restartRecipientAfterKeyReplacement(StoredKeys.NONE);
    ledgerHost.start();
    simulation.runFor(Duration.ofSeconds(3));

    pay(alice, carol, 10);
  }

  @Test
  void aRestartedFollowerDoesNotTakeOver() {
    // A follower must report readiness for 2 s, which needs a ledger timeout above that.
    SimulatedCluster slow =
        new SimulatedCluster(
            new Simulation(1), SimulatedCluster.Options.ofZones(1).withBlockIntervalMillis(2_000));
    NodeId leader = slow.waitForLeader(0);
    slow.getSimulation().getHost(NodeId.LEDGER).crash();
    slow.getSimulation().runFor(Duration.ofSeconds(10));

    slow.listReplicas(0).get((leader.index() + 1) % 3).restart();
    slow.getSimulation().runFor(Duration.ofSeconds(8));

    assertThat(slow.waitForLeader(0)).isEqualTo(leader);
  }

  @Test
  void paymentsContinueAfterTwoWatchtowersRestartInTurn() {
    pay(alice, bob, 1);
    Submission submission = alice.sign(bob, 1);
    ledgerHost.crash();
    for (Host watchtower : watchtowers.subList(0, 2)) {
      watchtower.restart();
      simulation.runFor(Duration.ofSeconds(3));
    }

    assertThat(isFinalWithinFiveSeconds(submission)).isTrue();
  }

  /**
   * A cut may rest on the heads of the first two watchtowers, once each has seen the retirement.
   */
  @Test
  void watchtowerThatSawARetirementReleasesNothingAfterARestart() {
    pay(alice, bob, 1);
    Submission submission = alice.sign(bob, 1);
    List<Host> ledgerSide = List.of(ledgerHost);
    network.partition(ledgerSide, replicas);
    network.partition(ledgerSide, watchtowers.subList(1, 3));
    submitOrder(new OperatorOrder.RetireKey(0));
    ledger.runForBlocks(4);
    network.partition(ledgerSide, watchtowers);
    watchtowers.getFirst().restart();
    simulation.runFor(Duration.ofSeconds(3));
    network.heal();
    network.partition(ledgerSide, replicas);
    network.partition(ledgerSide, List.of(watchtowers.getFirst(), watchtowers.getLast()));
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(isFinalWithinFiveSeconds(submission)).isFalse();
  }

  @Test
  void watchtowerBorrowsNothingFromOnePeerAlone() {
    pay(alice, bob, 1);
    Submission submission = alice.sign(bob, 1);
    network.partition(List.of(ledgerHost), replicas);
    network.partition(List.of(ledgerHost), List.of(watchtowers.getLast()));
    submitOrder(new OperatorOrder.RetireKey(0));
    ledger.runForBlocks(4);
    ledgerHost.crash();
    network.isolate(watchtowers.get(1));
    watchtowers.getFirst().restart();
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(isFinalWithinFiveSeconds(submission)).isFalse();
  }

  @Test
  void borrowedLeasesEndWithTheLendersOwn() {
    pay(alice, bob, 1);
    Submission submission = alice.sign(bob, 1);
    ledgerHost.crash();
    simulation.runFor(Duration.ofSeconds(25));
    for (Host watchtower : watchtowers) {
      wipeDisk(watchtower);
      watchtower.start();
      simulation.runFor(Duration.ofSeconds(3));
    }
    assertThat(watchtowers).allMatch(LedgerOutageTest::isActive);

    simulation.runFor(Duration.ofSeconds(16));

    assertThat(watchtowers).noneMatch(LedgerOutageTest::isActive);
    assertThat(isFinalWithinFiveSeconds(submission)).isFalse();
  }

  /** The zone may be sealed before the lease ends, and this watchtower may have attested. */
  @Test
  void watchtowerBorrowsNoLeaseDuringASealCountdown() {
    pay(alice, bob, 1);
    Claim exit = ledger.signExit(alice);
    network.partition(List.of(ledgerHost), replicas);
    cluster.submitClaim(exit);
    ledger.runForBlocks(4);
    assertThat(ledger.readZone(0).unacknowledgedSince()).isPositive();
    ledgerHost.crash();
    watchtowers.getFirst().restart();
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(watchtowers)
        .filteredOn(LedgerOutageTest::isActive)
        .isEqualTo(watchtowers.subList(1, 3));
  }

  private static boolean isActive(Host watchtower) {
    return watchtower.getMetrics().getValue("nereid_watchtower_active", "zone", "0") == 1;
  }

  @Test
  void emptyReplicaOfAZoneWhoseKeyWasReplacedRejoins() {
    rebuildZone();
    pay(alice, bob, 1);
    ledgerHost.crash();
    Host follower = cluster.listReplicas(0).get((cluster.waitForLeader(0).index() + 1) % 3);
    follower.crash();
    follower.getDrive().listPaths().forEach(follower.getDrive()::deleteFile);
    follower.start();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(follower.getMetrics().getValue("nereid_raft_caught_up")).isOne();
    Host leader = waitForLeader(0);
    cluster.shutDownReplica(leader);
    simulation.runUntil(() -> !leader.isRunning(), Duration.ofSeconds(5));
    assertThat(submitUnverified(bob, 1)).isInstanceOf(Outcome.Final.class);
  }

  private boolean isFinalWithinFiveSeconds(Submission submission) {
    CompletableFuture<HttpResponse> result = alice.send(cluster.waitForLeader(0), submission);
    simulation.runFor(Duration.ofSeconds(5));
    return result.state() == Future.State.SUCCESS
        && result.resultNow().status() == 200
        && result.resultNow().decodeJson(Outcome.class) instanceof Outcome.Final;
  }

  private void restartWithEmptyDisk(Host replica) {
    wipeDisk(replica);
    replica.start();
    simulation.runFor(Duration.ofSeconds(4));
  }

  /** Sends zone 1 a debit that zone 0's first key has signed above the cut. */
  private void assertRetiredKeyIsRefused() {
    SignedTransfer transfer = SignedTransfer.sign(bob.sign(carol, 5_000).terms(), bob.key);
    MerkleTree tree = MerkleTree.fromLeaves(new Hash[] {Leaves.hashDebit(transfer.id(), 1)});
    long height = sentBlocks.lastKey() + 1;
    Hash networkId = transfer.terms().networkId();
    BlockHeader header =
        new BlockHeader(networkId, 0, 0, height, Hash.ZERO, 0, 0, 0, 1, tree.getRoot(), Hash.ZERO);
    DebitSegment segment =
        new DebitSegment(
            header.sign(cluster.getZoneKey(0, 0)), tree.prove(List.of(0)), 1, List.of(transfer));
    waitForLeader(0)
        .getEnvironment()
        .network()
        .send(
            cluster.waitForLeader(1),
            LinkUpdate.TOPIC,
            BlockForger.createLinkUpdate(0, 1, segment));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(cluster.findStatus(cluster.waitForLeader(1)).orElseThrow().titlesTotal())
        .hasToString("0");
  }

  /** {@link Account#submit} needs the ledger for its keys. */
  private Outcome submitUnverified(Account recipient, long amount) {
    return cluster
        .await(alice.sendBatch(cluster.waitForLeader(0), List.of(alice.sign(recipient, amount))))
        .getFirst();
  }

  private void restartRecipientAfterKeyReplacement(StoredKeys storedKeys) {
    ledger.runForBlocks(2);
    List<DiskImage> images =
        recipientReplicas.stream().map(host -> host.getDrive().copyImage()).toList();
    rebuildZone();
    pay(alice, bob, 1);
    ledgerHost.crash();
    recipientReplicas.forEach(Host::crash);
    for (int index = storedKeys == StoredKeys.NONE ? 0 : 1; index < 3; index++) {
      Host host = recipientReplicas.get(index);
      if (storedKeys != StoredKeys.ALL_CURRENT
          && host.getDrive().listPaths().contains(REGISTRY_PATH)) {
        host.getDrive().deleteFile(REGISTRY_PATH);
        if (storedKeys == StoredKeys.ONLY_ONE_CURRENT) {
          host.getDrive().writeFile(REGISTRY_PATH, images.get(index).files().get(REGISTRY_PATH));
        }
      }
    }
    recipientReplicas.forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(4));
  }
}
