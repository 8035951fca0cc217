package io.nereid.testkit.chaos;

import io.nereid.cluster.LocalCluster;
import io.nereid.runtime.net.NodeId;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What a scenario does to a node's process through the operating system. It needs Linux. */
public final class NodeProcesses {
  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

  /** The unit of the CPU times in {@code /proc}. */
  private static final int MILLIS_PER_TICK = 10;

  private NodeProcesses() {}

  /** Makes every write beyond {@code bytes} of any file fail, until the node restarts. */
  public static void limitFileSize(LocalCluster cluster, NodeId node, long bytes) {
    runCommand("prlimit", "--pid", getPid(cluster, node), "--fsize=" + bytes + ":");
  }

  /** Restricts all the node's threads to {@code cpus}. */
  public static void pinThreads(LocalCluster cluster, NodeId node, List<Integer> cpus) {
    pinProcess(getPid(cluster, node), cpus);
  }

  /** Restricts all the threads of this process to {@code cpus}. */
  public static void pinOwnThreads(List<Integer> cpus) {
    pinProcess(Long.toString(ProcessHandle.current().pid()), cpus);
  }

  /** Returns the CPU time of the live JIT compiler threads of all nodes. */
  public static Duration readCompilerTime(LocalCluster cluster) {
    long tickCount = 0;
    for (NodeId node : cluster.listProcesses()) {
      for (File task :
          Objects.requireNonNull(
              Path.of("/proc", getPid(cluster, node), "task").toFile().listFiles())) {
        try {
          String stat = Files.readString(task.toPath().resolve("stat"));
          if (stat.contains(" CompilerThre")) {
            // The fields after the name start with the third; utime and stime are the 14th and
            // 15th.
            String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
            tickCount += Long.parseLong(fields[11]) + Long.parseLong(fields[12]);
          }
        } catch (IOException _) {
          // The thread has ended since the directory was listed.
        }
      }
    }
    return Duration.ofMillis(tickCount * MILLIS_PER_TICK);
  }

  private static void pinProcess(String pid, List<Integer> cpus) {
    String list = cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
    runCommand("taskset", "--all-tasks", "--cpu-list", "--pid", list, pid);
  }

  /** Returns the CPUs that this process may use. */
  public static List<Integer> listAllowedCpus() {
    List<Integer> cpus = new ArrayList<>();
    for (String range : readStatusField("self", "Cpus_allowed_list").split(",", -1)) {
      String[] ends = range.split("-", -1);
      IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
          .forEach(cpus::add);
    }
    return cpus;
  }

  /** Returns the highest resident memory of the node's current process, in MiB. */
  public static long readPeakMemory(LocalCluster cluster, NodeId node) {
    return Long.parseLong(readStatusField(getPid(cluster, node), "VmHWM").replace(" kB", "")) >> 10;
  }

  /** Returns whether the node's HTTP port accepts a TCP connection. */
  public static boolean isListening(LocalCluster cluster, NodeId node) {
    URI url = URI.create(cluster.getClientConfig().topology().getNode(node).url());
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(url.getHost(), url.getPort()), CONNECT_TIMEOUT_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns the start of the log line in which the node last said why it halted, or "". */
  public static String findHaltMessage(LocalCluster cluster, NodeId node) {
    return readFile(Path.of(cluster.getNode(node).log()))
        .lines()
        .filter(
            line ->
                line.contains("Halting") || line.contains("Exception") || line.contains("Error"))
        .reduce((_, later) -> later)
        .map(line -> line.substring(0, Math.min(line.length(), 400)))
        .orElse("");
  }

  private static String getPid(LocalCluster cluster, NodeId node) {
    return Integer.toString(cluster.getNode(node).pid());
  }

  private static String readStatusField(String pid, String field) {
    return readFile(Path.of("/proc", pid, "status"))
        .lines()
        .filter(line -> line.startsWith(field + ":"))
        .map(line -> line.substring(field.length() + 1).strip())
        .findFirst()
        .orElseThrow(() -> new ScenarioFailure("process " + pid + " has no " + field));
  }

  private static String readFile(Path file) {
    try {
      return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void runCommand(String... command) {
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new ScenarioFailure(String.join(" ", command) + " failed: " + output);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
