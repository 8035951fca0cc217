package io.nereid.testrunner;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the queue: a command with its own process group.
 *
 * @param outputDirectory holds the log, and the report in JUnit's XML format
 * @param hasReport false for a command that counts as one test, such as a linter
 * @param testClasses the Java classes that the report must mention
 * @param prerequisite a job that must pass first
 */
record Job(
    String name,
    Path workingDirectory,
    List<String> command,
    Cost cost,
    Path outputDirectory,
    boolean hasReport,
    List<String> testClasses,
    @Nullable Job prerequisite) {

  /** JUnit's console launcher chooses this name. */
  static final String REPORT_FILE_NAME = "TEST-junit-jupiter.xml";

  Path getLogFile() {
    return outputDirectory.resolve("output.log");
  }
}
