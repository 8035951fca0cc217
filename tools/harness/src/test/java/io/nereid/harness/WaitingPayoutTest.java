package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A payout that needs the books of two debtors whose leaders cannot reach the ledger. */
class WaitingPayoutTest {
  private static final long BOND = 1_000;
  private static final int OVERDUE_BLOCKS = 10;

  @Test
  void watchtowersPostTheBooksOfDebtorsBeforeTheyAreOverdue() {
    Simulation simulation = new Simulation(1);
    SimulatedCluster cluster =
        new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(3).withBond(BOND));
    LedgerView ledger = new LedgerView(cluster);
    Account merchant = new Account(cluster, 2, 0);
    List<Account> shoppers = List.of(new Account(cluster, 0, BOND), new Account(cluster, 1, BOND));
    for (int zone = 0; zone < shoppers.size(); zone++) {
      simulation
          .getNetwork()
          .partition(cluster.listReplicas(zone), List.of(simulation.getHost(NodeId.LEDGER)));
    }
    ledger.runForBlocks(1);
    long overdueAt =
        Math.min(ledger.readZone(0).booksIncludedAt(), ledger.readZone(1).booksIncludedAt())
            + OVERDUE_BLOCKS;

    shoppers.forEach(shopper -> shopper.submit(shopper.sign(merchant, 900)));
    merchant.submit(LedgerView.signWithdrawal(merchant, 1_800));
    ledger.waitUntil("a waiting payout", () -> ledger.readZone(2).payoutsWaiting().signum() > 0);

    assertThat(ledger.waitForPayout(merchant, 0)).isEqualTo(1_800);
    assertThat(ledger.readHead().getHeight()).isLessThanOrEqualTo(overdueAt);
  }
}
