package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.ledger.LedgerTopics;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateEvidence;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.DepositOrder;
import io.nereid.protocol.ledger.ExitOrder;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedNetwork;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.zone.leader.ZoneOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Exits and netting when watchtowers are slow, cut off or lost. Each zone has three of its own. */
class SettlementTest {
  private static final int WINDOW = 30;
  private static final long SMALL_BOND = 1_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNetwork network = simulation.getNetwork();
  private SimulatedCluster cluster;
  private LedgerView ledger;

  @Test
  void paysStaleExitsExactlyWhileWatchtowersArePartitionedFromTheLedger() {
    startCluster(1);
    Account owner = new Account(cluster, 0, 10_000);
    List<Account> channels = new ArrayList<>(List.of(new Account(cluster, 0, 1_000)));
    List<Claim> exits = new ArrayList<>(List.of(ledger.signExit(channels.getFirst())));
    while (channels.size() < 12) {
      Account next = new Account(cluster, 0, 0);
      pay(channels.getLast(), next, 1_000);
      channels.add(next);
      exits.add(ledger.signExit(next));
    }
    network.partition(cluster.listWatchtowers(0), listLedgerHosts());
    ledger.queueClaims(exits);
    ledger.runForBlocks(WINDOW + 10);
    network.heal();
    ledger.runForBlocks(10);
    cluster.submitClaim(ledger.signExit(owner));
    ledger.runForBlocks(WINDOW + 20);

    assertThat(channels.stream().mapToLong(ledger::readBalance).sum()).isEqualTo(1_000);
    assertThat(ledger.readBalance(owner)).isEqualTo(10_000);
  }

  @Test
  void paysAStaleExitBehindAMassExitExactlyWhenWatchtowersNeedLongerThanItsWindow() {
    startCluster(1);
    Account payer = new Account(cluster, 0, 10_000);
    Account merchant = new Account(cluster, 0, 0);
    Claim staleExit = ledger.signExit(payer);
    pay(payer, merchant, 9_000);
    Claim merchantExit = ledger.signExit(merchant);
    List<Claim> exits = prepareDustExits(1_200);
    cluster.listReplicas(0).forEach(ZoneFixture::wipeDisk);
    ledger.runForBlocks(2);
    cluster.listWatchtowers(0).forEach(Host::pause);
    ledger.queueClaims(exits);
    ledger.queueClaims(List.of(staleExit, merchantExit));

    ledger.runForBlocks(2L * WINDOW + 10);
    assertThat(ledger.readZone(0).exitPayoutsPaid()).isEqualTo(Int128.ZERO);
    cluster.listWatchtowers(0).forEach(Host::resume);
    ledger.runForBlocks(10);

    assertThat(List.of(ledger.readBalance(payer), ledger.readBalance(merchant)))
        .containsExactly(1_000L, 9_000L);
    assertThat(ledger.readZone(0).slice()).isEqualTo(Int128.ZERO);
    assertThat(ledger.readHead().getDisputes(0).isInFallback()).isFalse();
  }

  /** The zones share their watchtowers, and each read of a disk takes 120 ms. */
  @Test
  void slowHistoryDelaysNoPayoutWithdrawalOrAuditDuringAMassExit() {
    cluster =
        new SimulatedCluster(
            simulation,
            SimulatedCluster.Options.ofZones(2).withChallengeWindow(WINDOW),
            ZoneOptions.DEFAULT,
            new StoreOptions(256, 1 << 20, 0, 1 << 20, 256, 1 << 30));
    ledger = new LedgerView(cluster);
    Account payer = new Account(cluster, 0, 10_000);
    Account merchant = new Account(cluster, 0, 0);
    Account outsider = new Account(cluster, 1, 5_000);
    Claim staleExit = ledger.signExit(payer);
    pay(payer, merchant, 9_000);
    List<Claim> exits = prepareDustExits(1_200);
    exits.addAll(List.of(staleExit, ledger.signExit(merchant)));
    cluster.listReplicas(0).forEach(ZoneFixture::wipeDisk);
    cluster.listWatchtowers(0).forEach(it -> it.getDrive().setReadLatency(Duration.ofMillis(120)));
    ledger.queueClaims(exits);
    ledger.runForBlocks(10);
    outsider.submit(LedgerView.signWithdrawal(outsider, 5_000));

    ledger.runForBlocks(WINDOW);
    assertThat(ledger.readBalance(outsider)).isEqualTo(5_000);
    ledger.runForBlocks(WINDOW + 10);
    assertThat(List.of(ledger.readBalance(payer), ledger.readBalance(merchant)))
        .containsExactly(1_000L, 9_000L);
    assertThat(ledger.verifyNextCut(0).attestedExitPayouts()).isEqualTo(Int128.of(11_200));
  }

  @Test
  void deliversAPendingTransferFromALostZoneToAHealthyZone() {
    startCluster(2);
    Account payer = new Account(cluster, 0, 1_000);
    Account merchant = new Account(cluster, 1, 0);
    network.partitionOneWay(listZoneHosts(0), cluster.listReplicas(1));
    Submission payment = payer.sign(merchant, 700);
    DebitEvidence debit = ((Outcome.Pending) payer.submit(payment)).debit();
    listZoneHosts(0).forEach(ZoneFixture::wipeDisk);
    network.heal();

    cluster.submitClaim(
        new ExitOrder(cluster.getGenesis().computeNetworkId(), payer.address)
            .sign(payer.key, new StateEvidence(debit, payment.opening()), null));
    ledger.runForBlocks(4L * WINDOW);

    assertThat(List.of(ledger.readBalance(payer), merchant.readBalance()))
        .containsExactly(300L, 700L);
  }

  @Test
  void netsFinalPaymentsAboveALostZonesBooks() {
    startCluster(3);
    Account source = new Account(cluster, 2, 3_000);
    Account payer = new Account(cluster, 0, 0);
    Account merchant = new Account(cluster, 1, 0);
    network.partitionOneWay(listZoneHosts(0), listLedgerHosts());
    for (int index = 0; index < 3; index++) {
      pay(source, payer, 900);
      pay(payer, merchant, 900);
      ledger.runForBlocks(3);
    }
    listZoneHosts(0).forEach(ZoneFixture::wipeDisk);
    network.heal();

    assertThat(merchant.submit(LedgerView.signWithdrawal(merchant, 2_700)))
        .isInstanceOf(Outcome.Withdrawal.class);
    ledger.runForBlocks(2L * WINDOW);
    assertThat(ledger.readBalance(merchant)).isEqualTo(2_700);

    ledger.runForBlocks(2L * WINDOW);
    assertThat(ledger.readHead().summary().zones().stream().map(zone -> zone.slice().toLongExact()))
        .containsExactly(0L, 0L, 300L);
  }

  @Test
  void paysAnExitWhoseLastOpeningIsLost() {
    startCluster(2);
    Account payer = new Account(cluster, 0, 10_000);
    Account merchant = new Account(cluster, 1, 0);
    pay(payer, merchant, 5);
    Claim backup = ledger.signExit(payer);
    Receipt lastPayment = pay(payer, merchant, 1);
    listZoneHosts(0).forEach(ZoneFixture::wipeDisk);

    cluster.submitClaim(backup);
    cluster.submitClaim(new Claim.Challenge(payer.address, null, null, lastPayment.debit()));
    ledger.runForBlocks(4L * WINDOW);

    assertThat(ledger.readBalance(payer)).isEqualTo(9_994);
  }

  /** The small bond limits what can be in flight, and the large one lets every payment start. */
  @ParameterizedTest
  @CsvSource({"1000, 70", "1000, 700", "1000000, 700"})
  void settlesTwoZonesThatAreDestroyedTogether(long bond, long amount) {
    startCluster(2, bond);
    Account first = new Account(cluster, 0, 10_000);
    Account second = new Account(cluster, 1, 5_000);
    List<Claim> exits = List.of(ledger.signExit(first), ledger.signExit(second));
    Submission forward = first.sign(second, amount);
    Submission backward = second.sign(first, 30);
    NodeId firstLeader = cluster.waitForLeader(0);
    NodeId secondLeader = cluster.waitForLeader(1);
    for (int index = 0; index < 10; index++) {
      var _ = first.send(firstLeader, forward);
      var _ = second.send(secondLeader, backward);
      forward = first.signAfter(forward, second, amount);
      backward = second.signAfter(backward, first, 30);
      simulation.runFor(Duration.ofNanos(simulation.getRandom().nextLong(3_000_000)));
    }
    for (int zone = 0; zone < 2; zone++) {
      destroyZoneWithOneWatchtowerLostAndOneRestarted(zone);
    }

    exits.forEach(cluster::submitClaim);
    ledger.runForBlocks(4L * WINDOW);

    assertThat(ledger.readBalance(first) + ledger.readBalance(second)).isEqualTo(15_000);
    assertThat(ledger.readHead().summary().zones()).allMatch(zone -> zone.slice().signum() == 0);
  }

  @Test
  void restartedWatchtowerAttestsOnlyOnceTheSilentSlotIsDeclaredLost() {
    startCluster(1);
    Account payer = new Account(cluster, 0, 10_000);
    Claim staleExit = ledger.signExit(payer);
    pay(payer, new Account(cluster, 0, 0), 9_000);
    destroyZoneWithOneWatchtowerLostAndOneRestarted(0);
    cluster.submitClaim(staleExit);
    ledger.runForBlocks(2L * WINDOW + 10);
    assertThat(ledger.readHead().getDisputes(0).isFrozen()).isFalse();

    cluster.submitClaim(
        new OperatorOrder(
                cluster.getGenesis().computeNetworkId(), 0, new OperatorOrder.DeclareSlotLost(0, 1))
            .sign(cluster.getOperatorKey()));
    ledger.runForBlocks(5);

    assertThat(ledger.readBalance(payer)).isEqualTo(1_000);
    assertThat(ledger.readHead().getDisputes(0).isInFallback()).isFalse();
  }

  @Test
  void deliversToThePayeeAndPaysALaterCreditToTheExitedPayer() {
    startCluster(2);
    Account owner = new Account(cluster, 0, 1_000);
    Account payer = new Account(cluster, 0, 50);
    Account merchant = new Account(cluster, 1, 0);
    Claim staleExit = ledger.signExit(owner);
    Claim merchantExit =
        new ExitOrder(cluster.getGenesis().computeNetworkId(), merchant.address)
            .sign(merchant.key, null, null);
    Submission pending = owner.sign(merchant, 700);
    cluster.listReplicas(1).forEach(ZoneFixture::wipeDisk);
    assertThat(owner.submit(pending)).isInstanceOf(Outcome.Pending.class);
    cluster.submitClaim(staleExit);
    ledger.runForBlocks(WINDOW + 10);
    assertThat(ledger.readBalance(owner)).isEqualTo(300);

    pay(payer, owner, 50);
    ledger.runForBlocks(WINDOW);
    cluster.submitClaim(merchantExit);
    ledger.runForBlocks(WINDOW + 5);

    assertThat(List.of(ledger.readBalance(owner), ledger.readBalance(merchant)))
        .containsExactly(350L, 700L);
    assertThat(owner.submit(pending)).isInstanceOf(Outcome.Delivered.class);
    assertThat(ledger.verifyNextCut(0).pool()).isEqualTo(Int128.ZERO);
  }

  private void startCluster(int zoneCount) {
    startCluster(zoneCount, SMALL_BOND);
  }

  private void startCluster(int zoneCount, long bond) {
    cluster =
        new SimulatedCluster(
            simulation,
            SimulatedCluster.Options.ofZones(zoneCount)
                .withWatchtowers(3 * zoneCount)
                .withChallengeWindow(WINDOW)
                .withBond(bond));
    ledger = new LedgerView(cluster);
    IntStream.range(0, zoneCount).forEach(cluster::waitForLeader);
  }

  private void destroyZoneWithOneWatchtowerLostAndOneRestarted(int zone) {
    cluster.listReplicas(zone).forEach(ZoneFixture::wipeDisk);
    ZoneFixture.wipeDisk(cluster.listWatchtowers(zone).get(0));
    cluster.listWatchtowers(zone).get(1).losePower();
    cluster.listWatchtowers(zone).get(1).start();
  }

  /** Deposits 1 to each of {@code count} new channels of zone 0, and returns their exits. */
  private List<Claim> prepareDustExits(int count) {
    Hash networkId = cluster.getGenesis().computeNetworkId();
    SigningKey treasury = cluster.getTreasuryKey();
    List<Claim> deposits = new ArrayList<>();
    List<Claim> exits = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      SigningKey key = SigningKey.generate(simulation.getRandom());
      Address channel = new Address(0, key.getPublicKey());
      deposits.add(
          new DepositOrder(networkId, treasury.getPublicKey(), channel, 1, Hash.ZERO)
              .sign(treasury));
      exits.add(new ExitOrder(networkId, channel).sign(key, null, null));
    }
    ledger.queueClaims(deposits);
    ledger.runForBlocks(10);
    return exits;
  }

  private List<Host> listLedgerHosts() {
    return List.of(simulation.getHost(NodeId.LEDGER));
  }

  private List<Host> listZoneHosts(int zone) {
    return Stream.concat(
            cluster.listReplicas(zone).stream(), cluster.listWatchtowers(zone).stream())
        .toList();
  }

  private static Receipt pay(Account sender, Account recipient, long amount) {
    return ((Outcome.Final) sender.submit(sender.sign(recipient, amount))).receipt();
  }

  @Test
  void paysExactlyWhenWatchtowersReturnAfterTheFallbackFrozeOlderBooks() {
    startCluster(2);
    Account neighbour = new Account(cluster, 0, 500);
    Account remote = new Account(cluster, 1, 500);
    Account merchant = new Account(cluster, 0, 0);
    pay(neighbour, merchant, 1);
    ledger.runForBlocks(6);
    network.partition(listZoneHosts(0), listLedgerHosts());
    pay(neighbour, merchant, 2);
    pay(remote, merchant, 4);
    Claim exit = ledger.signExit(merchant);
    Submission pending = remote.sign(merchant, 8);
    cluster.listReplicas(0).forEach(ZoneFixture::wipeDisk);
    assertThat(remote.submit(pending)).isInstanceOf(Outcome.Pending.class);
    ledger.waitUntil("the fallback", () -> ledger.readHead().getDisputes(0).isInFallback());

    network.heal();
    cluster.submitClaim(exit);

    assertThat(ledger.waitForPayout(merchant, 0)).isEqualTo(15);
    assertThat(ledger.verifyNextCut(3).pool()).isEqualTo(Int128.of(985));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void attestsFromTheTotalsTableAndRebuildsADamagedOne(boolean damaged) {
    startCluster(1);
    Account payer = new Account(cluster, 0, 10_000);
    Claim staleExit = ledger.signExit(payer);
    pay(payer, new Account(cluster, 0, 0), 9_000);
    cluster.listReplicas(0).forEach(ZoneFixture::wipeDisk);
    simulation.runFor(Duration.ofMinutes(11));
    for (Host watchtower : cluster.listWatchtowers(0)) {
      watchtower.restart();
      simulation.runFor(Duration.ofSeconds(3));
      List<String> paths =
          watchtower.getDrive().listPaths().stream()
              .filter(path -> path.contains("totals"))
              .toList();
      assertThat(paths).as("%s", watchtower.getDrive().listPaths()).hasSize(1);
      if (damaged) {
        watchtower.getDrive().corruptByte(paths.getFirst(), 50);
      }
    }
    network.dropMessages(
        message ->
            message.decode(LedgerTopics.REQUESTS).orElse(null)
                    instanceof LedgerTopics.SubmitClaims submit
                && submit.claims().getFirst() instanceof Claim.Challenge);

    cluster.submitClaim(staleExit);

    assertThat(ledger.waitForPayout(payer, 0)).isEqualTo(1_000);
    long lookupCount =
        cluster.listWatchtowers(0).stream()
            .mapToLong(
                host ->
                    host.getMetrics()
                        .getValue("nereid_watchtower_attestation_lookups_total", "zone", "0"))
            .sum();
    assertThat(lookupCount > 0).as("lookups in the history").isEqualTo(damaged);
  }
}
