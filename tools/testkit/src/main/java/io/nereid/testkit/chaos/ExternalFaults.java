package io.nereid.testkit.chaos;

import io.nereid.client.submit.SubmitterOptions;
import io.nereid.testkit.bench.BenchTarget;
import io.nereid.testkit.check.HistoryChecker;
import io.nereid.testkit.check.Violation;
import io.nereid.testkit.load.Workload;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/**
 * Runs the load, the probes and the checker against a network on other machines, whose faults
 * someone else injects. The network must be new, and every fault healed when the duration ends.
 */
public final class ExternalFaults {
  public static final String NAME = "external";

  private ExternalFaults() {}

  public static ChaosReport execute(
      BenchTarget target, ChaosOptions options, Consumer<String> log) {
    HistoryChecker checker =
        new HistoryChecker(target.config().genesis(), () -> System.nanoTime() / 1_000_000);
    Workload workload = ControlledWorkload.extendDuration(options.workload());
    try (Clients clients =
        new Clients(target, workload, SubmitterOptions.DEFAULT, options.seed(), checker)) {
      log.accept("Funding the accounts");
      clients.start(new Random(options.seed()));
      Duration duration = options.workload().getDuration();
      log.accept("Inject faults now, and heal them within " + duration.toSeconds() + " s");
      checker.recordFault();
      Waits.sleep(duration);
      checker.recordHeal();
      log.accept("Reading back every channel");
      clients.finish();
      List<String> violations = checker.finish().stream().map(Violation::toString).toList();
      return new ChaosReport(
          NAME,
          BigInteger.valueOf(options.seed()),
          BigInteger.valueOf(clients.getPayments().getFinalCount()),
          List.of(),
          violations,
          clients.countObservations());
    }
  }
}
