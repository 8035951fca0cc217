package io.nereid.watchtower;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.MethodRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the dependencies between this module's compiled packages. */
class PackageDependencyTest {
  private static final String ROOT = "io.nereid.watchtower";

  private final Map<String, Set<String>> dependencies = readDependencies();

  @Test
  void acceptorDependsOnlyOnTheBlockFormatAndTheLimits() {
    assertThat(dependencies.get(ROOT + ".acceptor"))
        .containsExactly(ROOT + ".block", ROOT + ".limits");
    assertThat(dependencies.get(ROOT + ".block")).containsExactly(ROOT + ".limits");
    assertThat(dependencies).doesNotContainKey(ROOT + ".limits");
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

  /** History may read the log on any thread, but its writes belong to the acceptor's loop. */
  @Test
  void onlyTheAcceptorWritesTheLog() throws IOException {
    Set<String> writers = new TreeSet<>();
    try (Stream<Path> files = Files.walk(Path.of("target/classes"))) {
      for (Path file :
          files
              .filter(Files::isRegularFile)
              .filter(it -> it.toString().endsWith(".class"))
              .toList()) {
        for (PoolEntry entry : ClassFile.of().parse(file).constantPool()) {
          if (entry instanceof MethodRefEntry method
              && method.owner().asInternalName().endsWith("/RecordLog")
              && Set.of("append", "flush", "sync", "deleteBefore")
                  .contains(method.name().stringValue())) {
            writers.add(file.getFileName().toString());
          }
        }
      }
    }
    assertThat(writers).containsExactly("BlockLog.class");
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
