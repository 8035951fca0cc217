package io.nereid.testrunner;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The measured costs of the long tests. A unit test that is not listed gets the row of its module,
 * whose name ends in an asterisk. Other tests get the default of their kind.
 */
final class CostTable {
  private static final Cost UNIT_TEST_COST = new Cost(5, 2, 1);
  private static final Cost INTEGRATION_TEST_COST = new Cost(100, 3, 1);
  private static final Pattern ROW =
      Pattern.compile("(\\S+) +([1-9]\\d{0,3}) +([1-9]\\d{0,3}) +([1-9]\\d{0,3})");

  private final Map<String, Cost> costs = new HashMap<>();

  CostTable(List<String> lines) {
    for (String line : lines) {
      if (line.isBlank() || line.startsWith("#")) {
        continue;
      }
      Matcher row = ROW.matcher(line.strip());
      if (!row.matches()) {
        throw new IllegalArgumentException(
            "the cost row is '" + line + "'; expected NAME SECONDS CORES SHARDS, each at least 1");
      }
      costs.put(
          row.group(1),
          new Cost(
              Integer.parseInt(row.group(2)),
              Integer.parseInt(row.group(3)),
              Integer.parseInt(row.group(4))));
    }
  }

  boolean contains(String testName) {
    return costs.containsKey(testName);
  }

  Cost getCost(String testName, boolean isIntegrationTest) {
    String pattern = testName.substring(0, testName.lastIndexOf('/')) + "/*";
    return costs.getOrDefault(
        testName,
        isIntegrationTest ? INTEGRATION_TEST_COST : costs.getOrDefault(pattern, UNIT_TEST_COST));
  }
}
