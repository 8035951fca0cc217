package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.ledger.Claim;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A zone that returns during its seal countdown. */
class SealCountdownTest {
  /** The outages end at each phase of the period of the zone's books. */
  @ParameterizedTest
  @ValueSource(ints = {10, 11, 12, 13, 14})
  void newLeaderAnswersWithoutWaitingForItsNextPeriodicBooks(int outageBlocks) {
    SimulatedCluster cluster =
        new SimulatedCluster(new Simulation(1), SimulatedCluster.Options.ofZones(1));
    LedgerView ledger = new LedgerView(cluster);
    Claim exit = ledger.signExit(new Account(cluster, 0, 1_000));
    cluster.listReplicas(0).forEach(Host::crash);
    cluster.submitClaim(exit);
    ledger.runForBlocks(outageBlocks);
    assertThat(ledger.readZone(0).unacknowledgedSince()).isPositive();

    cluster.listReplicas(0).forEach(Host::start);
    cluster.waitForLeader(0);
    ledger.runForBlocks(2);

    assertThat(ledger.readZone(0).unacknowledgedSince()).isZero();
  }
}
