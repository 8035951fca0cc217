package io.nereid.testkit.chaos.exit;

import io.nereid.protocol.core.Address;
import io.nereid.testkit.chaos.ChaosOptions;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Scenario;
import io.nereid.testkit.chaos.Waits;
import io.nereid.testkit.chaos.exit.CrowdWorkload.Crowd;
import io.nereid.testkit.load.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A scenario whose load is a {@link CrowdWorkload}. */
abstract class CrowdScenario implements Scenario {
  static final int ZONE = CrowdWorkload.ZONE;

  private final Crowd crowd;
  private @Nullable CrowdWorkload workload;

  CrowdScenario(Crowd crowd) {
    this.crowd = crowd;
  }

  @Override
  public Workload createWorkload(ChaosOptions options) {
    workload =
        new CrowdWorkload(
            Scenario.super.createWorkload(options),
            options.zoneCount(),
            crowd,
            listFundedZones(options));
    return workload;
  }

  /** Returns the zones that each get the crowd's channel count. */
  List<Integer> listFundedZones(ChaosOptions options) {
    return List.of(ZONE);
  }

  Crowd getCrowd() {
    return crowd;
  }

  void silenceZone(int zone) {
    Objects.requireNonNull(workload).silenceZone(zone);
  }

  /** Starts the crowd's payments, and waits until each of {@code spenders} has made two. */
  void runSpenders(ChaosRun run, List<Address> spenders) {
    run.getPayments().setMissListener(Objects.requireNonNull(workload)::repeatPayment);
    workload.startSpending(run.getPayments()::getOutstandingCount);
    for (Address spender : spenders) {
      BooleanSupplier hasSpent =
          () ->
              run.getChecker().beginRead(spender).sequence() >= CrowdWorkload.PAYMENTS_PER_SPENDER;
      if (!hasSpent.getAsBoolean()) {
        Waits.waitUntil("two payments from " + spender, hasSpent);
      }
    }
  }

  /** Reports how many of the ledger's exits were paid the title that the clients' history gives. */
  static void requireExactPayouts(ChaosRun run, int exitCount) {
    long exactCount = run.getChecker().countExitsPaidExactly();
    run.recordMeasurement("exits", exitCount);
    run.recordMeasurement("exits_paid_exactly", exactCount);
    run.require(
        exactCount == exitCount,
        "ExactExits",
        exactCount + " exits were paid exactly, expected " + exitCount);
  }

  /** Stops the load, and waits until the last credits to exiting channels are paid too. */
  static void waitForTopUps(ChaosRun run, int exitCount) {
    run.getClients().stopLoad();
    // The final checks name each channel that is still wrong after the timeout.
    Waits.tryWaitUntil(
        Waits.RECOVERY_TIMEOUT,
        () -> {
          Waits.sleep(Duration.ofMillis(500));
          run.getClients().readEverything();
          return run.getChecker().countExitsPaidExactly() == exitCount;
        });
  }
}
