package io.nereid.watchtower;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;

/** Checks the dependencies between this module's compiled packages. */
class PackageDependencyTest {
  private static final String ROOT = "io.nereid.watchtower";

  private final Map<String, Set<String>> dependencies = readDependencies();

  @Test
  void acceptorDependsOnlyOnTheBlockFormat() {
    assertThat(dependencies.get(ROOT + ".acceptor")).containsExactly(ROOT + ".block");
    assertThat(dependencies).doesNotContainKey(ROOT + ".block");
  }

  @Test
  void packagesHaveNoCycle() {
    Map<String, Set<String>> remaining = new TreeMap<>(dependencies);
    boolean hasRemoved;
    do {
      hasRemoved =
          remaining
              .values()
              .removeIf(targets -> targets.stream().noneMatch(remaining::containsKey));
    } while (hasRemoved);
    assertThat(dependencies).isNotEmpty();
    assertThat(remaining).as("packages that are in a cycle or depend on one").isEmpty();
  }

  private static Map<String, Set<String>> readDependencies() {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output);
    int exitCode =
        ToolProvider.findFirst("jdeps")
            .orElseThrow()
            .run(writer, writer, "-verbose:package", "-e", ROOT + ".*", "target/classes");
    assertThat(exitCode).as(output.toString()).isZero();
    Map<String, Set<String>> dependencies = new TreeMap<>();
    Matcher edge = Pattern.compile("(io\\.\\S+) +-> (\\S+)").matcher(output.toString());
    while (edge.find()) {
      dependencies.computeIfAbsent(edge.group(1), _ -> new TreeSet<>()).add(edge.group(2));
    }
    return dependencies;
  }
}
