package io.nereid.testrunner;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Finds the test classes of every Maven module, and runs them with JUnit's console launcher. */
final class JavaJobs {
  private static final Pattern MODULE = Pattern.compile("<module>(.*)</module>");

  /**
   * Finds a class with tests whatever its name is, except for a benchmark, which is run by hand.
   */
  private static final Pattern TEST_ANNOTATION =
      Pattern.compile("^ +@\\w*Test(Factory|Template)?\\b", Pattern.MULTILINE);

  /** Short classes share a JVM, whose start and warm-up would take longer than their tests. */
  private static final int BATCH_SIZE = 8;

  private static final List<String> JVM_OPTIONS =
      List.of(
          "-ea",
          "-Xmx3g",
          "--enable-native-access=ALL-UNNAMED",
          "--add-modules=jdk.incubator.vector",
          "-Djunit.jupiter.extensions.autodetection.enabled=true",
          "-Djunit.jupiter.extensions.autodetection.include=" + ShardCondition.class.getName(),
          // A test method that JUnit cannot call, such as a private one, then fails the job.
          "-Djunit.platform.discovery.issue.severity.critical=WARNING");

  private final RunOptions options;
  private final String module;
  private final Path moduleDirectory;

  private JavaJobs(RunOptions options, String module) {
    this.options = options;
    this.module = module;
    this.moduleDirectory = options.repositoryRoot().resolve(module);
  }

  static List<Job> listJobs(RunOptions options) throws IOException {
    String pom = Files.readString(options.repositoryRoot().resolve("pom.xml"));
    List<Job> jobs = new ArrayList<>();
    for (String module : MODULE.matcher(pom).results().map(match -> match.group(1)).toList()) {
      jobs.addAll(new JavaJobs(options, module).listModuleJobs());
    }
    return jobs;
  }

  /** Returns the format check and the static analysis, which would triple the build's time. */
  static Job createLintJob(RunOptions options) {
    String name = "java/lint";
    Cost cost = options.getCost(name, false);
    return new Job(
        name,
        options.repositoryRoot(),
        List.of("mvn", "-B", "-q", "-T" + cost.cores(), "-Pcheck,separate-output", "compile"),
        cost,
        options.getOutputDirectory(name),
        false,
        List.of(),
        null);
  }

  private List<Job> listModuleJobs() throws IOException {
    List<Job> jobs = new ArrayList<>();
    List<String> shortClasses = new ArrayList<>();
    for (String testClass : listTestClasses()) {
      String name = getTestName(testClass);
      boolean isIntegrationTest = name.endsWith("IT");
      if (!options.isSelected(name)) {
        continue;
      }
      if (!isIntegrationTest && !options.costTable().contains(name)) {
        shortClasses.add(testClass);
        continue;
      }
      Cost cost = options.getCost(name, isIntegrationTest);
      for (int index = 0; index < cost.shardCount(); index++) {
        String suffix = cost.shardCount() == 1 ? "" : "." + (index + 1);
        jobs.add(createJob(name + suffix, List.of(testClass), cost, index));
      }
    }
    for (List<String> batch :
        shortClasses.stream().gather(Gatherers.windowFixed(BATCH_SIZE)).toList()) {
      String name =
          getTestName(batch.getFirst()) + (batch.size() == 1 ? "" : "+" + (batch.size() - 1));
      Cost classCost = options.getCost(getTestName(batch.getFirst()), false);
      Cost cost = new Cost(batch.size() * classCost.seconds(), classCost.cores(), 1);
      jobs.add(createJob(name, batch, cost, 0));
    }
    return jobs;
  }

  private String getTestName(String testClass) {
    return module + "/" + testClass.substring(testClass.lastIndexOf('.') + 1);
  }

  private List<String> listTestClasses() throws IOException {
    Path sourceDirectory = moduleDirectory.resolve("src/test/java");
    if (!Files.isDirectory(sourceDirectory)) {
      return List.of();
    }
    List<String> testClasses = new ArrayList<>();
    try (Stream<Path> files = Files.walk(sourceDirectory)) {
      for (Path file : files.filter(it -> it.toString().endsWith(".java")).sorted().toList()) {
        String path = sourceDirectory.relativize(file).toString().replaceFirst("\\.java$", "");
        String simpleName = Path.of(path).getFileName().toString();
        String source = Files.readString(file);
        if ((simpleName.matches(".*(Test|IT)") || TEST_ANNOTATION.matcher(source).find())
            && !simpleName.endsWith("Benchmark")
            && !source.contains("abstract class " + simpleName + " ")) {
          testClasses.add(path.replace(File.separatorChar, '.'));
        }
      }
    }
    return testClasses;
  }

  private Job createJob(String name, List<String> testClasses, Cost cost, int shardIndex)
      throws IOException {
    Path outputDirectory = options.getOutputDirectory(name);
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JVM_OPTIONS);
    command.add("-D" + ShardCondition.INDEX_PROPERTY + "=" + shardIndex);
    command.add("-D" + ShardCondition.COUNT_PROPERTY + "=" + cost.shardCount());
    command.addAll(List.of("-cp", readClassPath(), "org.junit.platform.console.ConsoleLauncher"));
    command.addAll(List.of("execute", "--disable-banner", "--disable-ansi-colors"));
    command.addAll(List.of("--details=testfeed", "--reports-dir=" + outputDirectory));
    testClasses.forEach(testClass -> command.add("--select-class=" + testClass));
    return new Job(name, moduleDirectory, command, cost, outputDirectory, true, testClasses, null);
  }

  /** Tests start child JVMs with this class path. The runner's own adds JUnit's launcher. */
  private String readClassPath() throws IOException {
    Path targetDirectory = moduleDirectory.resolve("target");
    return String.join(
        File.pathSeparator,
        targetDirectory.resolve("test-classes").toString(),
        targetDirectory.resolve("classes").toString(),
        Files.readString(targetDirectory.resolve("test-class-path.txt")).strip(),
        System.getProperty("java.class.path"));
  }
}
