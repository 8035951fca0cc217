package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.Totals;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shares of the net debit cap count only what the zone signs. */
class NetDebitCapTest {
  private static final long BOND = 1_600_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          SimulatedCluster.Options.ofZones(2).withBlockIntervalMillis(2_000).withBond(BOND));
  private final LedgerView ledger = new LedgerView(cluster);
  private final Account first = new Account(cluster, 0, BOND);
  private final Account second = new Account(cluster, 0, BOND);
  private final Account shopper = new Account(cluster, 0, 100);
  private final Account merchant = new Account(cluster, 1, 1);

  @BeforeEach
  void waitForTheStartOfALedgerBlock() {
    ledger.runForBlocks(1);
  }

  @Test
  void twoSendersInOneRoundLeaveTheReserve() {
    assertThat(submitBatch(first.sign(merchant, BOND / 2), second.sign(merchant, BOND / 2)))
        .containsExactly("final", "net_debit_cap");
    assertThat(submitBatch(shopper.sign(merchant, 1))).containsExactly("final");
  }

  @Test
  void resubmissionInOneRoundCountsOnce() {
    Submission large = first.sign(merchant, BOND * 6 / 10);

    assertThat(submitBatch(large, large, first.signAfter(large, merchant, 1)))
        .containsExactly("final", "final", "final");
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 10, 20, 40})
  void copiesInSeveralRoundsDoNotMakeTheNextPaymentUnfunded(int diskMillis) {
    cluster.listReplicas(0).forEach(it -> it.getDrive().setLatency(Duration.ofMillis(diskMillis)));
    NodeId leader = cluster.waitForLeader(0);
    Account payer = new Account(cluster, 0, BOND / 10);
    Submission prior = payer.sign(merchant, BOND / 50);
    Submission next = payer.signAfter(prior, merchant, BOND / 10 - BOND / 50);

    CompletableFuture<List<Outcome>> outcomes =
        payer.sendBatch(leader, List.of(prior, prior, next));
    for (int round = 0; round < 20; round++) {
      simulation.runFor(Duration.ofMillis(3));
      var _ = payer.sendBatch(leader, List.of(prior));
    }

    assertThat(cluster.await(outcomes)).hasSize(3).allMatch(Outcome.Final.class::isInstance);
  }

  @Test
  void unfundedTransferDoesNotCount() {
    assertThat(submitBatch(shopper.sign(merchant, BOND), shopper.sign(merchant, 1)))
        .containsExactly("insufficient_funds", "final");
  }

  @Test
  void transfersWithFalseOpeningsDelayNobody() {
    ChannelView view = shopper.readView();
    Totals claimed = view.totals().addDeposit(BOND);
    Submission honest = first.sign(merchant, BOND / 500);
    NodeId leader = cluster.waitForLeader(0);
    List<Submission> flood = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      long amount = BOND >> (1 + index % 10);
      flood.add(
          shopper.sign(
              merchant.address, amount, 1, view.stateHash(), claimed, shopper.getTime() + 20_000));
    }

    CompletableFuture<List<Outcome>> refusals = shopper.sendBatch(leader, flood);
    simulation.runFor(Duration.ofMillis(2));
    Duration startTime = simulation.getElapsedTime();

    assertThat(submitBatch(honest)).containsExactly("final");
    assertThat(simulation.getElapsedTime().minus(startTime)).isLessThan(Duration.ofMillis(100));
    assertThat(cluster.await(refusals)).allMatch(Outcome.Refused.class::isInstance);
  }

  @Test
  void creditInTheSameRoundFundsAPaymentButNotTheReserve() {
    Account neighbor = new Account(cluster, 0, 100);

    assertThat(
            submitBatch(
                first.sign(shopper, BOND / 2),
                second.sign(neighbor, BOND / 2),
                signWithCredit(shopper, BOND / 2),
                signWithCredit(neighbor, BOND / 2)))
        .containsExactly("final", "final", "final", "net_debit_cap");
  }

  @Test
  void refusedPaymentUsesNoLoan() {
    simulation.getNetwork().partition(cluster.listReplicas(0), cluster.listReplicas(1));
    ledger.runForBlocks(2);
    assertThat(submitBatch(first.sign(merchant, BOND))).containsExactly("link_down");

    simulation.getNetwork().heal();
    ledger.runForBlocks(1);

    assertThat(submitBatch(first.sign(merchant, BOND))).containsExactly("final");
  }

  @Test
  void resubmissionsDuringALoanDisplaceNoOtherPayment() {
    Host ledgerHost = simulation.getHost(NodeId.LEDGER);
    NodeId leader = cluster.waitForLeader(0);
    ledgerHost.pause();
    assertThat(submitBatch(first.sign(merchant, BOND))).containsExactly("final");
    List<Submission> copies = Collections.nCopies(1_024, second.sign(merchant, 1));
    for (int round = 0; round < 9; round++) {
      var _ = second.sendBatch(leader, copies);
      simulation.runFor(Duration.ofMillis(50));
    }

    CompletableFuture<List<Outcome>> outcomes =
        shopper.sendBatch(leader, List.of(shopper.sign(merchant, 1)));
    simulation.runFor(Duration.ofMillis(50));
    ledgerHost.resume();

    assertThat(cluster.await(outcomes)).singleElement().isInstanceOf(Outcome.Final.class);
  }

  @Test
  void newLeaderKnowsTheLastLoan() {
    assertThat(submitBatch(first.sign(merchant, BOND))).containsExactly("final");
    Host leader = simulation.getHost(cluster.waitForLeader(0));
    leader.crash();
    ledger.runForBlocks(4);

    assertThat(submitBatch(second.sign(merchant, BOND))).containsExactly("net_debit_cap");
    simulation.runFor(Duration.ofMinutes(10));
    assertThat(submitBatch(second.sign(merchant, BOND))).containsExactly("final");
  }

  /** Spends a credit of {@code amount} that {@code sender} has not received yet. */
  private Submission signWithCredit(Account sender, long amount) {
    ChannelView view = sender.readView();
    return sender.sign(
        merchant.address,
        amount,
        1,
        view.stateHash(),
        view.totals().addCredit(amount),
        sender.getTime() + 20_000);
  }

  private List<String> submitBatch(Submission... batch) {
    return cluster.await(first.sendBatch(cluster.waitForLeader(0), List.of(batch))).stream()
        .map(
            outcome ->
                outcome instanceof Outcome.Refused refused
                    ? refused.reason().name()
                    : outcome.getClass().getSimpleName())
        .map(name -> name.toLowerCase(Locale.ROOT))
        .toList();
  }
}
