package io.nereid.testrunner;

import java.time.Duration;
import java.util.List;

/** A job that failed in any way has at least one failed test. */
record JobResult(Job job, List<TestResult> tests, Duration duration, Duration cpuTime) {
  static JobResult ofFailure(Job job, String reason) {
    return new JobResult(
        job, List.of(TestResult.ofFailure(job.name(), reason)), Duration.ZERO, Duration.ZERO);
  }

  boolean hasPassed() {
    return tests.stream().noneMatch(test -> test.status() == TestResult.Status.FAILED);
  }
}
