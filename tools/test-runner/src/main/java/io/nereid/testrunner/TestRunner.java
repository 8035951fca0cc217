package io.nereid.testrunner;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** Runs the tests of a finished build in the working directory. The arguments select tests. */
public final class TestRunner {
  private static final int MAX_PRINTED_LOG_COUNT = 5;
  private static final int PRINTED_LINE_COUNT = 40;
  private static final int MAX_LINE_LENGTH = 240;

  private TestRunner() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    // Each job's wrapper script then ends its process group.
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> ProcessHandle.current().children().forEach(ProcessHandle::destroy)));
    try {
      System.exit(runTests(parseOptions(arguments)) ? 0 : 1);
    } catch (IllegalArgumentException e) {
      System.err.println("error: " + e.getMessage());
      System.exit(2);
    }
  }

  private static RunOptions parseOptions(String[] arguments) throws IOException {
    Path root = Path.of("").toAbsolutePath();
    return new RunOptions(
        root,
        Affinity.listCpus(),
        new CostTable(Files.readAllLines(root.resolve(".ci/test-costs.txt"))),
        Arrays.stream(arguments).map(Pattern::compile).toList());
  }

  private static boolean runTests(RunOptions options) throws IOException, InterruptedException {
    for (Pattern pattern : options.patterns()) {
      if (listJobs(options.withPattern(pattern)).isEmpty()) {
        throw new IllegalArgumentException("no test's name matches the pattern '" + pattern + "'");
      }
    }
    List<Job> jobs = listJobs(options);
    System.out.println("Running " + jobs.size() + " jobs on " + options.cpus().size() + " cores.");
    JobExecutor executor = new JobExecutor(options.repositoryRoot());
    List<JobResult> results =
        new JobQueue(
                jobs,
                options.cpus(),
                (job, cpus) -> executor.executeJob(job, cpus, job.cost().getTimeout()))
            .runJobs(TestRunner::printProgress);
    for (JobResult result :
        results.stream().filter(it -> !it.hasPassed()).limit(MAX_PRINTED_LOG_COUNT).toList()) {
      printLogTail(result.job().getLogFile());
    }
    Summary summary = new Summary(results);
    summary.formatLines().forEach(System.out::println);
    return summary.hasPassed();
  }

  private static List<Job> listJobs(RunOptions options) throws IOException {
    List<Job> jobs = new ArrayList<>(JavaJobs.listJobs(options));
    jobs.addAll(NodeJobs.listJobs(options));
    Job lint = JavaJobs.createLintJob(options);
    if (options.isSelected(lint.name())) {
      jobs.add(lint);
    }
    Set<String> names = new HashSet<>();
    for (Job job : jobs) {
      // Two such jobs would overwrite each other's report.
      if (!names.add(job.name())) {
        throw new IllegalArgumentException("two tests are named " + job.name() + "; rename one");
      }
    }
    return jobs;
  }

  private static void printProgress(JobResult result) {
    System.out.printf(
        Locale.ROOT,
        "%-6s %4d s %4.1f cores  %s%n",
        result.hasPassed() ? "ok" : "FAILED",
        result.duration().toSeconds(),
        (double) result.cpuTime().toMillis() / Math.max(result.duration().toMillis(), 1),
        result.job().name());
  }

  /** A CI service may keep only the standard output. */
  private static void printLogTail(Path logFile) throws IOException {
    if (Files.exists(logFile)) {
      List<String> lines =
          new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8).lines().toList();
      System.out.println("\nThe end of " + logFile + ":");
      lines.stream()
          .skip(Math.max(lines.size() - PRINTED_LINE_COUNT, 0))
          .map(line -> line.substring(0, Math.min(line.length(), MAX_LINE_LENGTH)))
          .forEach(System.out::println);
    }
  }
}
