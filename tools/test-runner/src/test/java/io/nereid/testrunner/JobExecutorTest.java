package io.nereid.testrunner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs real processes on the tests of a temporary repository. */
@Timeout(300)
class JobExecutorTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String SHARDED_TESTS =
      """
      @Test void passes() {}
      @ParameterizedTest @ValueSource(ints = {1, 2, 3}) void passesWith(int value) {}
      @TestFactory DynamicTest makes() { return DynamicTest.dynamicTest("one", () -> {}); }
      """;

  private final JobExecutor executor = new JobExecutor(Path.of("../..").toAbsolutePath());

  @TempDir Path root;

  @Test
  void runsEachTestInExactlyOneShard() throws IOException {
    addTestClass("SplitIT", SHARDED_TESTS);

    List<JobResult> results = runJavaJobs("module/SplitIT 10 1 2");

    assertThat(results).hasSize(2);
    assertThat(new Summary(results).formatLines()).containsExactly("5 passed, 0 failed");
    Summary firstShardOnly = new Summary(results.subList(0, 1));
    assertThat(firstShardOnly.hasPassed()).isFalse();
    assertThat(firstShardOnly.formatLines()).endsWith("3 passed, 2 failed");
  }

  @Test
  void namesAFailedTestAndItsLogWhateverItsClassIsCalled() throws IOException {
    addTestClass(
        "Checks", "@Test void passes() {}\n@Test void fails() { Assertions.fail(\"why\"); }");
    addTestClass("EmptyTest", "");

    Summary summary = new Summary(runJavaJobs(""));

    String logLine = "\n  log: " + root.resolve(".nereid/test-logs/module/Checks+1/output.log");
    assertThat(summary.formatLines())
        .containsExactly(
            "FAILED Checks.fails(): why" + logLine,
            "FAILED EmptyTest: ran no test" + logLine,
            "1 passed, 2 failed");
  }

  @Test
  void failsAJvmThatExitsSuccessfullyBeforeItsReport() throws IOException {
    addTestClass("ExitTest", "@Test void exits() { System.exit(0); }");

    assertThat(new Summary(runJavaJobs("")).formatLines()).endsWith("0 passed, 1 failed");
  }

  @Test
  void failsATestMethodThatJUnitWouldIgnore() throws IOException {
    addTestClass("HiddenTest", "@Test void passes() {}\n@Test private void isIgnored() {}");

    assertThat(new Summary(runJavaJobs("")).hasPassed()).isFalse();
  }

  @Test
  void failsAScriptWithANonZeroExitCode() throws IOException {
    assertThat(runScript("exit 3", TIMEOUT).tests())
        .containsExactly(TestResult.ofFailure("script", "exited with code 3"));
  }

  @Test
  void failsAHungJobAndEndsItsDescendants() throws IOException {
    JobResult result = runScript("sleep 600 & echo $! >pid; wait", Duration.ofSeconds(3));

    assertThat(result.tests())
        .containsExactly(TestResult.ofFailure("script", "timed out after 3 s"));
    long pid = Long.parseLong(Files.readString(root.resolve("pid")).strip());
    // A zombie has no command.
    assertThat(ProcessHandle.of(pid).flatMap(process -> process.info().command())).isEmpty();
  }

  private JobResult runScript(String script, Duration timeout) throws IOException {
    List<String> command = List.of("sh", "-c", script);
    Job job = new Job("script", root, command, new Cost(1, 1, 1), root, false, List.of(), null);
    return executor.executeJob(job, Affinity.listCpus(), timeout);
  }

  private void addTestClass(String name, String body) throws IOException {
    Path file =
        Files.createDirectories(root.resolve("module/src/test/java")).resolve(name + ".java");
    Files.writeString(
        file,
        """
        import org.junit.jupiter.api.*;
        import org.junit.jupiter.params.*;
        import org.junit.jupiter.params.provider.*;
        class %s {
        %s}
        """
            .formatted(name, body.indent(2)));
    Path classDirectory = root.resolve("module/target/test-classes");
    String[] arguments = {"-d", classDirectory.toString(), file.toString()};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
  }

  private List<JobResult> runJavaJobs(String costRow) throws IOException {
    Files.writeString(root.resolve("pom.xml"), "<module>module</module>");
    Files.writeString(root.resolve("module/target/test-class-path.txt"), "");
    CostTable costTable = new CostTable(List.of(costRow));
    List<JobResult> results = new ArrayList<>();
    for (Job job : JavaJobs.listJobs(new RunOptions(root, List.of(0, 1), costTable, List.of()))) {
      results.add(executor.executeJob(job, Affinity.listCpus(), TIMEOUT));
    }
    return results;
  }
}
