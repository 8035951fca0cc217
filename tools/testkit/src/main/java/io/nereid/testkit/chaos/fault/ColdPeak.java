package io.nereid.testkit.chaos.fault;

import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Scenario;

/**
 * Restarts every node under the workload's rate, so that cold JVMs meet the peak and a backlog at
 * once. It then offers three times that rate, and the peak again.
 */
public final class ColdPeak implements Scenario {
  @Override
  public void run(ChaosRun run) {
    double rate = LoadPhases.getWorkload(run.getOptions()).rate();
    run.waitUntilHealthy();
    run.printProgress("Warming up");
    LoadPhases.waitForBacklog(run);
    LoadPhases.checkGoodput(
        run, "warm_goodput_per_second", rate, () -> LoadPhases.auditForDuration(run));
    long normalLatency = LoadPhases.measureLatency(run, "p99_before_ms");

    ProcessFaults.killAll(new Round(run, 0, 0, true, run.getRandom()));
    run.waitUntilReady(run.getCluster().listNodes());
    LoadPhases.checkGoodput(
        run, "cold_goodput_per_second", rate, () -> LoadPhases.auditForDuration(run));

    // No fault is declared, so the checker bounds every transfer by the 30 s of P4.
    run.printProgress("Offering three times the rate");
    run.getClients().enableBackpressure();
    run.getClients().setSpeed(3);
    LoadPhases.checkGoodput(
        run, "overload_goodput_per_second", rate, () -> LoadPhases.auditForDuration(run));
    run.getClients().setSpeed(1);
    LoadPhases.checkRecovery(run, normalLatency, "");
  }
}
