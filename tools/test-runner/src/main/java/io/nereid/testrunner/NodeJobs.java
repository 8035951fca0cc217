package io.nereid.testrunner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes the jobs of the npm packages: the build, the linters and each test file. */
final class NodeJobs {
  /** The other packages import the SDK's build. */
  private static final String SDK_PACKAGE = "sdk/typescript";

  private static final List<String> PACKAGES =
      List.of(SDK_PACKAGE, "examples/shop", "apps/console/web");
  private static final String BUILD_SCRIPT =
      "npm ci --prefer-offline --no-audit --no-fund && npm run --if-present build:tests";
  private static final String TEST_FILE_SUFFIX = "\\.test\\.[jt]sx?$";

  private NodeJobs() {}

  static List<Job> listJobs(RunOptions options) throws IOException {
    List<Job> jobs = new ArrayList<>();
    Job sdkBuild = createScriptJob(options, SDK_PACKAGE, "build", BUILD_SCRIPT, null);
    for (String packagePath : PACKAGES) {
      Job build =
          packagePath.equals(SDK_PACKAGE)
              ? sdkBuild
              : createScriptJob(options, packagePath, "build", BUILD_SCRIPT, sdkBuild);
      List<Job> packageJobs = new ArrayList<>();
      packageJobs.add(createScriptJob(options, packagePath, "lint", "npm run lint", build));
      for (String file : listTestFiles(options.repositoryRoot().resolve(packagePath))) {
        packageJobs.add(createTestJob(options, packagePath, file, build));
      }
      if (options.isSelected(build.name())) {
        packageJobs.add(build);
      }
      for (Job job : packageJobs) {
        if (options.isSelected(job.name())) {
          Stream.of(sdkBuild, build, job).forEach(jobs::add);
        }
      }
    }
    return jobs.stream().distinct().toList();
  }

  private static List<String> listTestFiles(Path packageDirectory) throws IOException {
    try (Stream<Path> files = Files.walk(packageDirectory)) {
      return files
          .map(file -> packageDirectory.relativize(file).toString())
          .filter(file -> file.matches("(?!dist/|node_modules/).*" + TEST_FILE_SUFFIX))
          .sorted()
          .toList();
    }
  }

  private static Job createScriptJob(
      RunOptions options, String packagePath, String step, String script, @Nullable Job build) {
    String name = packagePath + "/" + step;
    return new Job(
        name,
        options.repositoryRoot().resolve(packagePath),
        List.of("sh", "-c", script),
        options.getCost(name, false),
        options.getOutputDirectory(name),
        false,
        List.of(),
        build);
  }

  private static Job createTestJob(RunOptions options, String packagePath, String file, Job build) {
    String stem = file.replaceFirst(TEST_FILE_SUFFIX, "");
    String name = packagePath + "/" + stem;
    Path outputDirectory = options.getOutputDirectory(name);
    return new Job(
        name,
        options.repositoryRoot().resolve(packagePath),
        List.of(
            "node",
            "--test",
            "--test-timeout=1200000",
            "--test-reporter=spec",
            "--test-reporter-destination=stdout",
            "--test-reporter=junit",
            "--test-reporter-destination=" + outputDirectory.resolve(Job.REPORT_FILE_NAME),
            file.endsWith(".js") ? file : "dist/" + stem + ".test.js"),
        options.getCost(name, file.contains("/integration/")),
        outputDirectory,
        true,
        List.of(),
        build);
  }
}
