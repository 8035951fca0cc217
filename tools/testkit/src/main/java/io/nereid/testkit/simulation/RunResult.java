package io.nereid.testkit.simulation;

import io.nereid.testkit.check.Violation;
import java.util.List;
import java.util.Map;

/**
 * The result of one seed.
 *
 * @param traceHash a hash of every event and byte of the run, which is equal in every replay
 * @param violations empty if the run passed
 */
public record RunResult(
    long seed,
    long traceHash,
    long virtualMillis,
    List<Violation> violations,
    Map<String, Long> coverage) {}
