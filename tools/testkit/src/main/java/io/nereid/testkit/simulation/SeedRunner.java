package io.nereid.testkit.simulation;

import io.nereid.protocol.core.Ranges;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs consecutive seeds in parallel. The report does not depend on the thread count. */
public final class SeedRunner {
  private static final int MAX_REPORTED_FAILURES = 1_000;

  private final long firstSeed;
  private final long runCount;
  private final Consumer<RunResult> listener;
  private final Coverage coverage = new Coverage();
  private final NavigableMap<Long, SimulationReport.Failure> failures = new TreeMap<>();
  private long startedCount;
  private long failureCount;
  private long traceDigest;
  private long virtualMillis;

  private SeedRunner(long firstSeed, long runCount, Consumer<RunResult> listener) {
    this.firstSeed = firstSeed;
    this.runCount = runCount;
    this.listener = listener;
  }

  /** {@code listener} receives one result at a time, in the order of completion. */
  public static SimulationReport runSeeds(
      long firstSeed,
      long runCount,
      int threadCount,
      Consumer<String> trace,
      Consumer<RunResult> listener) {
    Ranges.requirePositive("runs", runCount);
    Ranges.require("seed", firstSeed, 0, Long.MAX_VALUE - runCount);
    Ranges.require("threads", threadCount, 1, 1_024);
    SeedRunner runner = new SeedRunner(firstSeed, runCount, listener);
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      Stream.generate(() -> CompletableFuture.runAsync(() -> runner.runWorker(trace), executor))
          .limit(threadCount)
          .toList()
          .forEach(CompletableFuture::join);
    }
    return runner.createReport();
  }

  private void runWorker(Consumer<String> trace) {
    for (long index = takeIndex(); index < runCount; index = takeIndex()) {
      addResult(SimulationRun.runSeed(firstSeed + index, trace));
    }
  }

  private synchronized long takeIndex() {
    return startedCount++;
  }

  private synchronized void addResult(RunResult result) {
    result.coverage().forEach(coverage::add);
    traceDigest += result.traceHash();
    virtualMillis += result.virtualMillis();
    if (!result.violations().isEmpty()) {
      failureCount++;
      failures.put(result.seed(), new SimulationReport.Failure(result.seed(), result.violations()));
      if (failures.size() > MAX_REPORTED_FAILURES) {
        failures.pollLastEntry();
      }
    }
    listener.accept(result);
  }

  private synchronized SimulationReport createReport() {
    return new SimulationReport(
        firstSeed,
        runCount,
        failureCount,
        HexFormat.of().toHexDigits(traceDigest),
        virtualMillis / 1_000,
        List.copyOf(failures.values()),
        coverage.toMap());
  }
}
