package io.nereid.testrunner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** Runs a job's process, and turns a crash, a timeout or a missing test into a failed test. */
final class JobExecutor {
  /** A value that the shell's {@code times} prints, such as 1m2.345s. */
  private static final Pattern CPU_TIME = Pattern.compile("(\\d+)m([\\d.]+)s");

  private final Path wrapperScript;

  JobExecutor(Path repositoryRoot) {
    wrapperScript = repositoryRoot.resolve(".ci/run-job");
  }

  JobResult executeJob(Job job, List<Integer> cpus, Duration timeout) {
    try {
      Path timesFile = Files.createDirectories(job.outputDirectory()).resolve("times.txt");
      List<String> command =
          new ArrayList<>(List.of(wrapperScript.toString(), timesFile.toString()));
      command.addAll(Affinity.getCommandPrefix(cpus));
      command.addAll(job.command());
      long startNanos = System.nanoTime();
      Process process =
          new ProcessBuilder(command)
              .directory(job.workingDirectory().toFile())
              .redirectErrorStream(true)
              .redirectOutput(job.getLogFile().toFile())
              .start();
      List<TestResult> tests;
      if (process.waitFor(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
        tests = collectTests(job, process.exitValue());
      } else {
        process.destroy();
        process.waitFor();
        tests =
            List.of(
                TestResult.ofFailure(job.name(), "timed out after " + timeout.toSeconds() + " s"));
      }
      return new JobResult(
          job, tests, Duration.ofNanos(System.nanoTime() - startNanos), readCpuTime(timesFile));
    } catch (IOException | InterruptedException e) {
      return JobResult.ofFailure(job, e.toString());
    }
  }

  private static List<TestResult> collectTests(Job job, int exitCode) throws IOException {
    Path reportFile = job.outputDirectory().resolve(Job.REPORT_FILE_NAME);
    List<TestResult> tests = new ArrayList<>();
    if (!job.hasReport() && exitCode == 0) {
      tests.add(new TestResult(job.name(), "", TestResult.Status.PASSED, ""));
    } else if (Files.exists(reportFile) && Files.size(reportFile) > 0) {
      tests.addAll(TestResult.readReport(reportFile));
    }
    if (exitCode != 0 && tests.stream().noneMatch(it -> it.status() == TestResult.Status.FAILED)) {
      tests.add(TestResult.ofFailure(job.name(), "exited with code " + exitCode));
    } else if (tests.isEmpty()) {
      tests.add(TestResult.ofFailure(job.name(), "ran no test"));
    } else {
      for (String testClass : job.testClasses()) {
        if (tests.stream().noneMatch(it -> it.uniqueId().contains(":" + testClass + "]"))) {
          tests.add(TestResult.ofFailure(testClass, "ran no test"));
        }
      }
    }
    return tests;
  }

  private static Duration readCpuTime(Path timesFile) throws IOException {
    double seconds =
        CPU_TIME
            .matcher(Files.readString(timesFile))
            .results()
            .mapToDouble(it -> 60 * Long.parseLong(it.group(1)) + Double.parseDouble(it.group(2)))
            .sum();
    return Duration.ofMillis(Math.round(seconds * 1_000));
  }
}
