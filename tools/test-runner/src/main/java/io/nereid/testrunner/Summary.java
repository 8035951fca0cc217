package io.nereid.testrunner;

import io.nereid.testrunner.TestResult.Status;
import java.util.ArrayList;
import java.util.List;

/** The verdict on a whole run. */
final class Summary {
  private static final int MAX_REASON_LENGTH = 200;

  private final List<String> failureLines = new ArrayList<>();
  private int passedCount;
  private int skippedCount;

  Summary(List<JobResult> results) {
    List<String> reportedIds =
        results.stream()
            .flatMap(result -> result.tests().stream())
            .filter(test -> test.status() != Status.IN_OTHER_SHARD)
            .map(TestResult::uniqueId)
            .toList();
    List<String> missingIds = new ArrayList<>();
    for (JobResult result : results) {
      for (TestResult test : result.tests()) {
        switch (test.status()) {
          case PASSED -> passedCount++;
          case SKIPPED -> skippedCount++;
          case FAILED -> addFailure(result.job(), test.name(), truncateReason(test));
          case IN_OTHER_SHARD -> {
            // The ids of a test factory's tests extend its own.
            if (reportedIds.stream().noneMatch(id -> id.startsWith(test.uniqueId()))
                && !missingIds.contains(test.uniqueId())) {
              missingIds.add(test.uniqueId());
              addFailure(result.job(), test.name(), "no shard reported its result");
            }
          }
        }
      }
    }
  }

  boolean hasPassed() {
    return failureLines.isEmpty();
  }

  List<String> formatLines() {
    List<String> lines = new ArrayList<>(failureLines);
    if (skippedCount > 0) {
      lines.add(skippedCount + " tests are expected failures, or their assumptions do not hold.");
    }
    lines.add(passedCount + " passed, " + failureLines.size() + " failed");
    return lines;
  }

  private void addFailure(Job job, String testName, String reason) {
    failureLines.add("FAILED " + testName + ": " + reason + "\n  log: " + job.getLogFile());
  }

  private static String truncateReason(TestResult test) {
    return test.reason().substring(0, Math.min(test.reason().length(), MAX_REASON_LENGTH));
  }
}
