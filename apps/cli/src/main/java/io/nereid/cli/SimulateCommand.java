package io.nereid.cli;

import io.nereid.crypto.Ed25519;
import io.nereid.testkit.simulation.RunResult;
import io.nereid.testkit.simulation.SeedRunner;
import io.nereid.testkit.simulation.SimulationReport;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid simulate}. */
@Command(
    name = "simulate",
    description =
        "Runs the servers and wallets under faults in a deterministic simulation, and checks the"
            + " promises. Exits with 1 if a seed fails.")
@SuppressWarnings("NullAway.Init")
final class SimulateCommand implements Callable<Integer> {
  private static final long DEFAULT_RUN_COUNT = 200;
  private static final long PROGRESS_PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

  @Mixin Output output;

  @Option(names = "--seed", paramLabel = "N", description = "The first seed. Default: random.")
  @Nullable Long seed;

  @Option(
      names = "--runs",
      paramLabel = "N",
      description =
          "The number of consecutive seeds. Default: 1 with --seed, else "
              + DEFAULT_RUN_COUNT
              + ".")
  @Nullable Long runs;

  @Option(names = "--threads", paramLabel = "N", description = "Default: one per core.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--trace",
      description = "Print the faults, verdicts and server logs of one run to standard error.")
  boolean trace;

  private long completedCount;
  private long lastProgressNanos = System.nanoTime();

  @Override
  public Integer call() {
    long firstSeed = seed != null ? seed : new SecureRandom().nextLong(1_000_000_000_000L);
    long runCount = runs != null ? runs : seed != null ? 1 : DEFAULT_RUN_COUNT;
    if (trace && runCount != 1) {
      throw new CommandException("--runs is " + runCount + ", expected 1 with --trace");
    }
    if (!trace) {
      // The servers log every injected fault as an error.
      System.setProperty("slf4j.provider", "org.slf4j.helpers.NOP_FallbackServiceProvider");
      System.setProperty("slf4j.internal.verbosity", "ERROR");
    }
    if (runCount > 1) {
      Ed25519.startBatchWarmUp();
    }
    SimulationReport report =
        SeedRunner.runSeeds(
            firstSeed,
            runCount,
            threadCount,
            trace ? output::printProgress : _ -> {},
            result -> printProgress(result, runCount));
    output.printResult(report, formatReport(report));
    return report.failureCount() == 0 ? 0 : 1;
  }

  private void printProgress(RunResult result, long runCount) {
    completedCount++;
    if (!result.violations().isEmpty()) {
      output.printProgress("Seed " + result.seed() + " failed: " + result.violations().getFirst());
    }
    if (System.nanoTime() - lastProgressNanos >= PROGRESS_PERIOD_NANOS) {
      lastProgressNanos = System.nanoTime();
      output.printProgress(completedCount + " of " + runCount + " seeds");
    }
  }

  private static String formatReport(SimulationReport report) {
    StringBuilder text = new StringBuilder();
    report.coverage().forEach((name, count) -> text.append("%-46s %12d\n".formatted(name, count)));
    for (SimulationReport.Failure failure : report.failures()) {
      text.append("\nReplay: nereid simulate --trace --seed ").append(failure.seed()).append('\n');
      failure.violations().forEach(violation -> text.append("  ").append(violation).append('\n'));
    }
    return text
        + "\nSeeds %d to %d: %d failed. %d s of virtual time, trace digest %s."
            .formatted(
                report.firstSeed(),
                report.firstSeed() + report.runCount() - 1,
                report.failureCount(),
                report.virtualSeconds(),
                report.traceDigest());
  }
}
