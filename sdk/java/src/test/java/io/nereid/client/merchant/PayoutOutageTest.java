package io.nereid.client.merchant;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.TestWallet;
import io.nereid.client.merchant.PayoutRun.RowResult;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.simulator.Host;
import io.nereid.simulator.NetworkConditions;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rows to a zone that is down must not keep a payout from paying the others. */
class PayoutOutageTest {
  private final SimulatedCluster cluster = TestWallet.startCluster(3);
  private final TestWallet employer = new TestWallet(cluster, 0).fund(100_000);
  private final TestWallet neighbour = new TestWallet(cluster, 0);
  private final TestWallet remotePayee = new TestWallet(cluster, 1);

  @BeforeEach
  void crashRemoteZone() {
    employer.pay(neighbour, 1, "first");
    cluster.listReplicas(1).forEach(Host::crash);
    cluster.getSimulation().runFor(Duration.ofSeconds(10));
  }

  @Test
  void paysTheRowsBehindThousandsThatWouldBeRefused() {
    // Each refusal takes a round trip, so few of them fit in the timeout.
    Duration delay = Duration.ofMillis(500);
    for (Host replica : cluster.listReplicas(0)) {
      cluster
          .getSimulation()
          .getNetwork()
          .setConditions(
              employer.getHost(), replica, NetworkConditions.RELIABLE.withDelay(delay, delay));
    }
    List<RowResult> results = runPayout(2_100, 50);

    assertThat(neighbour.getBalance()).isEqualTo(51);
    assertThat(results.subList(2_100, 2_150)).allMatch(row -> row.status() == Status.FINAL);
    assertThat(results.subList(0, 2_100)).noneMatch(row -> row.status() == Status.FINAL);
  }

  @Test
  void postponedRowsGetTheZonesAnswerAndAreNotPaidTwiceByARerun() {
    assertThat(runPayout(3, 2))
        .extracting(RowResult::status)
        .containsExactly(
            Status.ABANDONED, Status.ABANDONED, Status.ABANDONED, Status.FINAL, Status.FINAL);
    cluster.listReplicas(1).forEach(Host::start);
    cluster.getSimulation().runFor(Duration.ofSeconds(20));

    assertThat(runPayout(3, 2)).allMatch(row -> row.status() == Status.FINAL);
    assertThat(List.of(remotePayee.getBalance(), neighbour.getBalance())).containsOnly(3L);
  }

  private List<RowResult> runPayout(int remoteCount, int localCount) {
    List<PayoutRow> rows =
        IntStream.range(0, remoteCount + localCount)
            .mapToObj(
                index -> {
                  TestWallet payee = index < remoteCount ? remotePayee : neighbour;
                  return new PayoutRow(
                      index + 2, new Payment(payee.getAddress(), 1, "row" + index));
                })
            .toList();
    PayoutPlan plan = employer.join(PayoutPlan.compute(employer.getCore(), rows, TIMEOUT));
    return employer.join(
        PayoutRun.start(employer.getCore(), rows, plan, Duration.ofSeconds(10), _ -> {}));
  }
}
