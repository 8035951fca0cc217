package io.nereid.testkit.simulation;

import io.nereid.testkit.check.Violation;
import java.util.List;
import java.util.Map;

/**
 * The results of consecutive seeds.
 *
 * @param traceDigest combines the runs' trace hashes, so it is equal if every run replays
 * @param failures the failed runs with the lowest seeds
 */
public record SimulationReport(
    long firstSeed,
    long runCount,
    long failureCount,
    String traceDigest,
    long virtualSeconds,
    List<Failure> failures,
    Map<String, Long> coverage) {

  /** A seed, and the promises that its run broke. */
  public record Failure(long seed, List<Violation> violations) {}
}
