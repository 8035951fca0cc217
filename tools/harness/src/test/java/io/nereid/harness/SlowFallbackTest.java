package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.ledger.Claim;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.zone.leader.ZoneOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Exits of a lost zone, while the watchtowers that can correct them read slowly. */
class SlowFallbackTest {
  private static final int WINDOW = 80;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          SimulatedCluster.Options.ofZones(2)
              .withWatchtowers(6)
              .withBlockIntervalMillis(250)
              .withChallengeWindow(WINDOW),
          ZoneOptions.DEFAULT,
          new StoreOptions(256, 1 << 20, 0, 1 << 20, 16, 1 << 30));
  private final LedgerView ledger = new LedgerView(cluster);
  private final Account payer = new Account(cluster, 0, 10_000);
  private final Claim staleExit = ledger.signExit(payer);

  @Test
  void lastWatchtowerChallengesAnExitAlthoughItNeedsLongerThanTheWindow() {
    List<Claim> exits = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      Account owner = new Account(cluster, 0, 0);
      pay(payer, owner, 10);
      exits.add(ledger.signExit(owner));
      pay(owner, payer, 5);
    }
    List<Host> watchtowers = cluster.listWatchtowers(0);
    enterFallback(watchtowers.subList(1, 3));
    watchtowers.getFirst().getDrive().setReadLatency(Duration.ofMillis(120));

    ledger.queueClaims(exits);
    ledger.runForBlocks(5);
    cluster.submitClaim(staleExit);

    assertThat(ledger.waitForPayout(payer, 0)).isEqualTo(9_500);
  }

  @Test
  void otherZoneFilesADebitAlthoughItsScanNeedsLongerThanTheWindow() {
    createLongLink();
    enterFallback(cluster.listWatchtowers(0));
    cluster.listWatchtowers(1).forEach(it -> it.getDrive().setReadLatency(Duration.ofMillis(25)));

    cluster.submitClaim(staleExit);

    assertThat(ledger.waitForPayout(payer, 0)).isEqualTo(1_000);
  }

  @Test
  void currentExitWaitsForNoFurtherScanAlthoughAStaleOneDoes() {
    Account shopper = createLongLink();
    Claim currentExit = ledger.signExit(shopper);
    enterFallback(cluster.listWatchtowers(0));
    cluster.listWatchtowers(1).forEach(it -> it.getDrive().setReadLatency(Duration.ofMillis(25)));

    cluster.submitClaim(staleExit);
    cluster.submitClaim(currentExit);
    ledger.runForBlocks(WINDOW + 5);

    assertThat(ledger.readBalance(shopper)).isEqualTo(872);
    assertThat(ledger.waitForPayout(payer, 0)).isEqualTo(1_000);
  }

  @Test
  void staleExitThatFollowsARestartOfTheOtherZonesWatchtowersIsNotOverpaid() {
    createLongLink();
    enterFallback(cluster.listWatchtowers(0));
    cluster.listWatchtowers(1).forEach(Host::restart);
    ledger.runForBlocks(2);
    cluster.listWatchtowers(1).forEach(it -> it.getDrive().setReadLatency(Duration.ofMillis(25)));

    cluster.submitClaim(staleExit);

    assertThat(ledger.waitForPayout(payer, 0)).isEqualTo(1_000);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/bug-first-scan-delays-fallback.md",
      withExceptions = AssertionError.class)
  void currentExitIsPaidOnTimeAlthoughTheFirstScanIsLong() {
    Account shopper = createLongLink();
    Claim currentExit = ledger.signExit(shopper);
    cluster.listWatchtowers(1).forEach(it -> it.getDrive().setReadLatency(Duration.ofMillis(100)));
    enterFallback(cluster.listWatchtowers(0));

    cluster.submitClaim(currentExit);
    ledger.runForBlocks(WINDOW + 5);

    assertThat(ledger.readBalance(shopper)).isEqualTo(872);
  }

  @Test
  void watchtowerThatCannotFinishItsScanHoldsNoExitThatItsPeersHaveChecked() {
    pay(payer, new Account(cluster, 1, 0), 9_000);
    enterFallback(cluster.listWatchtowers(0));
    cluster.listWatchtowers(1).getFirst().getDrive().setReadLatency(Duration.ofHours(1));

    cluster.submitClaim(staleExit);
    ledger.runForBlocks(WINDOW + 5);

    assertThat(ledger.readBalance(payer)).isEqualTo(1_000);
  }

  @Test
  void deliversTransfersOfManyBlocksWithinTwoWindowsOfTheSeal() {
    Account sender = new Account(cluster, 1, 1_000);
    cluster.listReplicas(0).forEach(Host::crash);
    NodeId leader = cluster.waitForLeader(1);
    Submission payment = sender.sign(payer, 1);
    for (int index = 0; index < 48; index++) {
      var _ = sender.send(leader, payment);
      payment = sender.signAfter(payment, payer, 1);
      simulation.runFor(Duration.ofMillis(20));
    }
    cluster.listWatchtowers(1).forEach(it -> it.getDrive().setReadLatency(Duration.ofMillis(120)));
    cluster.submitClaim(staleExit);

    ledger.waitUntil("the seal", () -> ledger.readZone(0).isSealed());
    ledger.runForBlocks(2 * WINDOW);
    assertThat(ledger.readBalance(payer)).isEqualTo(10_048);
  }

  /** Returns a shopper whose payments follow one of the payer's on the link to zone 1. */
  private Account createLongLink() {
    Account merchant = new Account(cluster, 1, 0);
    pay(payer, merchant, 9_000);
    Account shopper = new Account(cluster, 0, 1_000);
    for (int index = 0; index < 128; index++) {
      pay(shopper, merchant, 1);
    }
    return shopper;
  }

  private void enterFallback(List<Host> lostWatchtowers) {
    Claim firstExit = ledger.signExit(new Account(cluster, 0, 1));
    ledger.runForBlocks(10);
    cluster.listReplicas(0).forEach(Host::crash);
    lostWatchtowers.forEach(Host::crash);
    cluster.submitClaim(firstExit);
    ledger.waitUntil("the fallback", () -> ledger.readHead().getDisputes(0).isInFallback());
  }

  private static void pay(Account sender, Account recipient, long amount) {
    assertThat(sender.submit(sender.sign(recipient, amount))).isInstanceOf(Outcome.Final.class);
  }
}
