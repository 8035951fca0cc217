package io.nereid.testrunner;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The settings of one run.
 *
 * @param patterns select the tests whose name contains one of them; none selects every test
 */
record RunOptions(
    Path repositoryRoot, List<Integer> cpus, CostTable costTable, List<Pattern> patterns) {

  boolean isSelected(String testName) {
    return patterns.isEmpty() || patterns.stream().anyMatch(it -> it.matcher(testName).find());
  }

  Cost getCost(String testName, boolean isIntegrationTest) {
    return costTable.getCost(testName, isIntegrationTest).splitAcross(cpus.size());
  }

  RunOptions withPattern(Pattern pattern) {
    return new RunOptions(repositoryRoot, cpus, costTable, List.of(pattern));
  }

  Path getOutputDirectory(String jobName) {
    return repositoryRoot.resolve(".nereid/test-logs").resolve(jobName);
  }
}
