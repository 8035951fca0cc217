package io.nereid.testrunner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Confines a command to CPUs on Linux. On other systems the CPUs are only counted. */
final class Affinity {
  private static final Path STATUS_FILE = Path.of("/proc/self/status");
  private static final String CPU_LIST_KEY = "Cpus_allowed_list:";

  private Affinity() {}

  /** Returns the CPUs of this process, and no more than its container's quota. */
  static List<Integer> listCpus() throws IOException {
    int count = Runtime.getRuntime().availableProcessors();
    if (!Files.exists(STATUS_FILE)) {
      return IntStream.range(0, count).boxed().toList();
    }
    return Files.readAllLines(STATUS_FILE).stream()
        .filter(line -> line.startsWith(CPU_LIST_KEY))
        .flatMap(line -> parseCpuList(line.substring(CPU_LIST_KEY.length()).strip()).stream())
        .limit(count)
        .toList();
  }

  /** Parses a list such as {@code 0-3,8}. */
  static List<Integer> parseCpuList(String list) {
    return Arrays.stream(list.split(","))
        .map(range -> Arrays.stream(range.split("-")).map(Integer::valueOf).toList())
        .flatMap(bounds -> IntStream.rangeClosed(bounds.getFirst(), bounds.getLast()).boxed())
        .toList();
  }

  static List<String> getCommandPrefix(List<Integer> cpus) {
    String list = cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
    return Files.exists(STATUS_FILE) ? List.of("taskset", "--cpu-list", list) : List.of();
  }
}
