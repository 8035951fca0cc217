package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.audit.AuditResult;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.Claim;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedNetwork;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What watchtowers file on the ledger. Each zone has three watchtowers of its own. */
class DutiesTest {
  private static final int WINDOW = 40;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          SimulatedCluster.Options.ofZones(2)
              .withWatchtowers(6)
              .withBlockIntervalMillis(250)
              .withChallengeWindow(WINDOW));
  private final LedgerView ledger = new LedgerView(cluster);
  private final Account alice = new Account(cluster, 0, 10_000);
  private final Account bob = new Account(cluster, 0, 0);
  private final Account carol = new Account(cluster, 1, 5_000);

  /** What happens between a stale exit's signature and its inclusion. */
  enum Fault {
    NONE,
    WATCHTOWER_DOWN,
    WATCHTOWERS_RESTART_AFTER_EXIT,
    WATCHTOWER_LOSES_DISK,
    LEDGER_RESTARTS,
    ZONE_CUT_OFF_FROM_LEDGER,
    ZONE_DESTROYED,
    ZONE_AND_TWO_WATCHTOWERS_DESTROYED
  }

  @ParameterizedTest
  @EnumSource(Fault.class)
  void paysAStaleExitItsTrueBalance(Fault fault) {
    pay(alice, bob, 1_000);
    Claim.Exit staleExit = ledger.signExit(alice);
    pay(alice, carol, 2_000);
    pay(carol, alice, 50);
    pay(alice, bob, 300);
    List<Host> watchtowers = cluster.listWatchtowers(0);
    switch (fault) {
      case WATCHTOWER_DOWN -> watchtowers.getFirst().crash();
      case WATCHTOWERS_RESTART_AFTER_EXIT -> watchtowers.forEach(Host::losePower);
      case WATCHTOWER_LOSES_DISK -> {
        watchtowers.getFirst().crash();
        watchtowers.getFirst().getDrive().wipe();
      }
      case ZONE_CUT_OFF_FROM_LEDGER ->
          simulation.getNetwork().partition(cluster.listReplicas(0), List.of(getLedgerHost()));
      case ZONE_DESTROYED -> destroyZone(0);
      case ZONE_AND_TWO_WATCHTOWERS_DESTROYED -> {
        destroyZone(0);
        ledger.runForBlocks(1);
        watchtowers.subList(0, 2).forEach(Host::crash);
        watchtowers.getLast().restart();
      }
      default -> {}
    }

    cluster.submitClaim(staleExit);
    switch (fault) {
      case WATCHTOWERS_RESTART_AFTER_EXIT -> {
        ledger.runForBlocks(5);
        watchtowers.forEach(Host::start);
      }
      case WATCHTOWER_LOSES_DISK -> watchtowers.getFirst().start();
      case LEDGER_RESTARTS -> {
        simulation.runFor(Duration.ofMillis(100));
        getLedgerHost().restart();
        simulation.runFor(Duration.ofMillis(100));
      }
      default -> {}
    }

    assertThat(ledger.waitForPayout(alice, 0)).isEqualTo(10_000 - 1_000 - 2_000 + 50 - 300);
    AuditResult audit = ledger.verifyNextCut(3);
    assertThat(audit.provedExitPayouts().add(audit.attestedExitPayouts()))
        .isEqualTo(Int128.of(6_750));
    assertThat(audit.pool()).isEqualTo(Int128.of(15_000 - 6_750));
  }

  /** The zone is never sealed, and with one peer lost the restarted watchtower never recovers. */
  @Test
  void challengesAnAcknowledgedExitWhenNoWatchtowerLearnedOfTheRelease() {
    Claim.Exit staleExit = ledger.signExit(alice);
    List<Host> watchtowers = cluster.listWatchtowers(0);
    SimulatedNetwork network = simulation.getNetwork();
    network.partition(watchtowers.subList(0, 1), watchtowers.subList(1, 3));
    network.partition(watchtowers.subList(1, 2), watchtowers.subList(2, 3));
    network.dropMessages(
        message ->
            message.decode(ReleaseTopics.NOTICES).orElse(null) instanceof ReleaseTopics.Released);
    pay(alice, bob, 1_000);
    cluster.submitClaim(staleExit);
    ledger.waitUntil("the exit", () -> ledger.readZone(0).openExitCount() == 1);
    ledger.waitUntil("its acknowledgement", () -> ledger.readZone(0).unacknowledgedSince() == 0);

    destroyZone(0);
    watchtowers.get(0).crash();
    watchtowers.get(1).restart();
    network.heal();

    assertThat(ledger.waitForPayout(alice, 0)).isEqualTo(9_000);
  }

  @Test
  void filesEachClaimOnceWhenHealthy() {
    Claim.Exit staleExit = ledger.signExit(alice);
    pay(alice, carol, 2_000);
    cluster.submitClaim(staleExit);
    for (int i = 0; i < 5; i++) {
      withdraw(carol, 100);
    }
    ledger.waitForPayout(alice, 0);

    assertThat(ledger.readBalance(carol)).isEqualTo(500);
    assertThat(ledger.countSubmittedClaims(0, "challenge")).isLessThanOrEqualTo(1);
    assertThat(ledger.countSubmittedClaims(1, "withdrawal")).isEqualTo(5);
    for (String kind : List.of("top_up", "books", "close", "payments", "equivocation")) {
      assertThat(ledger.countSubmittedClaims(0, kind)).as(kind).isZero();
    }
  }

  @Test
  void topsUpCreditsThatArriveAfterTheExitAndAfterItsPayout() {
    cluster.submitClaim(ledger.signExit(alice));
    pay(carol, alice, 7);
    assertThat(ledger.waitForPayout(alice, 0)).isEqualTo(10_007);

    pay(carol, alice, 20);
    assertThat(ledger.waitForPayout(alice, 10_007)).isEqualTo(10_027);
    ledger.runForBlocks(2);
    assertThat(ledger.verifyNextCut(0).provedExitPayouts()).isEqualTo(Int128.of(10_027));
  }

  @Test
  void filesTheWithdrawalOfAZoneThatDiesAtOnce() {
    simulation.getNetwork().isolate(getLedgerHost());
    Submission withdrawal = LedgerView.signWithdrawal(alice, 400);
    assertThat(cluster.await(alice.send(cluster.waitForLeader(0), withdrawal)).status())
        .isEqualTo(200);
    destroyZone(0);
    cluster.listWatchtowers(0).forEach(Host::restart);
    simulation.getNetwork().heal();

    assertThat(ledger.waitForPayout(alice, 0)).isEqualTo(400);
    assertThat(ledger.verifyNextCut(4).zonesWithoutCheckpoint()).containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sealsADeadZoneAndDeliversOnlyWhatItNeverReceived(boolean sourceDiesToo) {
    Claim.Exit aliceExit = ledger.signExit(alice);
    Claim.Exit carolExit = ledger.signExit(carol);
    pay(alice, carol, 100);
    Submission lost = alice.sign(carol, 900);
    destroyZone(1);
    assertThat(alice.submit(lost)).isInstanceOf(Outcome.Pending.class);
    if (sourceDiesToo) {
      destroyZone(0);
    }

    ledger.waitUntil("the delivery", () -> !ledger.readZone(0).reclaimed().isEmpty());
    assertThat(ledger.verifyNextPartialCut(0).liabilities().transfersInFlight())
        .isEqualTo(Int128.ZERO);
    assertThat(ledger.readZone(0).isSealed()).isFalse();
    cluster.submitClaim(aliceExit);
    cluster.submitClaim(carolExit);
    assertThat(ledger.waitForPayout(alice, 0)).isEqualTo(9_000);
    assertThat(ledger.waitForPayout(carol, 0)).isEqualTo(6_000);
    assertThat(ledger.verifyNextCut(0).pool()).isEqualTo(Int128.ZERO);
    assertThat(ledger.readHead().summary().zones()).allMatch(zone -> zone.slice().signum() == 0);
  }

  @Test
  void deliversFinalAndPendingTransfersToAZoneThatWasLostWithItsWatchtowers() {
    Claim.Exit carolExit = ledger.signExit(carol);
    List<Host> failingHosts = new ArrayList<>(cluster.listReplicas(1));
    failingHosts.addAll(cluster.listWatchtowers(1));
    simulation.getNetwork().partition(failingHosts, List.of(getLedgerHost()));
    pay(alice, carol, 100);
    Submission lost = alice.sign(carol, 900);
    failingHosts.forEach(Host::crash);
    assertThat(alice.submit(lost)).isInstanceOf(Outcome.Pending.class);

    ledger.waitUntil("the delivery", () -> !ledger.readZone(0).reclaimed().isEmpty());
    ledger.runForBlocks(20);
    assertThat(alice.readBalance()).isEqualTo(9_000);
    assertThat(alice.submit(lost)).isInstanceOf(Outcome.Delivered.class);
    cluster.submitClaim(carolExit);
    assertThat(ledger.waitForPayout(carol, 0)).isEqualTo(6_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {WINDOW / 3, WINDOW})
  void doesNotSealAZoneThatReturns(int outageBlocks) {
    Submission payment = alice.sign(carol, 900);
    cluster.listReplicas(1).forEach(Host::crash);
    alice.send(cluster.waitForLeader(0), payment);
    ledger.runForBlocks(outageBlocks);
    assertThat(ledger.readZone(1).unacknowledgedSince() > 0).isEqualTo(outageBlocks == WINDOW);
    cluster.listReplicas(1).forEach(Host::start);
    ledger.runForBlocks(2 * WINDOW);

    assertThat(ledger.readZone(1).isSealed()).isFalse();
    assertThat(ledger.readZone(1).unacknowledgedSince()).isZero();
    assertThat(carol.readBalance()).isEqualTo(5_900);
  }

  @Test
  void doesNotCloseAZoneThatIsOnlyPartitionedFromTheSender() {
    Submission payment = alice.sign(carol, 900);
    simulation.getNetwork().partition(cluster.listReplicas(0), cluster.listReplicas(1));
    simulation.getNetwork().partition(cluster.listWatchtowers(0), cluster.listReplicas(1));
    assertThat(alice.submit(payment)).isInstanceOf(Outcome.Pending.class);
    ledger.runForBlocks(2 * WINDOW);

    assertThat(ledger.countSubmittedClaims(0, "close")).isZero();
  }

  @Test
  void servesEvidenceOfADeadZoneToItsOwnerOnly() {
    pay(alice, bob, 10);
    ChannelEvidence expected = alice.read("/evidence", Map.of()).decodeJson(ChannelEvidence.class);
    destroyZone(0);
    ledger.runForBlocks(1);
    NodeId watchtower = cluster.getTopology().getWatchtowers(0).getFirst();
    HttpRequest ownRead = alice.createRead("/evidence", Map.of(), alice.key, null);

    assertThat(cluster.fetch(watchtower, ownRead).decodeJson(ChannelEvidence.class))
        .isEqualTo(expected);
    assertThat(
            cluster
                .fetch(watchtower, alice.createRead("/states", Map.of(), bob.key, null))
                .status())
        .isEqualTo(401);
    assertThatThrownBy(
            () ->
                cluster
                    .fetch(cluster.getTopology().getWatchtowers(1).getFirst(), ownRead)
                    .decodeJson(ChannelEvidence.class))
        .hasMessage("zone is 0, but this watchtower stores zones [1]");
  }

  private void pay(Account sender, Account recipient, long amount) {
    assertThat(sender.submit(sender.sign(recipient, amount))).isInstanceOf(Outcome.Final.class);
  }

  private void withdraw(Account owner, long amount) {
    assertThat(owner.submit(LedgerView.signWithdrawal(owner, amount)))
        .isInstanceOf(Outcome.Withdrawal.class);
  }

  private void destroyZone(int zone) {
    cluster.listReplicas(zone).forEach(Host::losePower);
  }

  private Host getLedgerHost() {
    return simulation.getHost(NodeId.LEDGER);
  }
}
