package io.nereid.cli;

import io.nereid.cluster.StatusClient;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

/** {@code nereid status}. */
@Command(
    name = "status",
    description = "Shows every node. Exits with 1 unless all are ready and each zone has a leader.")
@SuppressWarnings("NullAway.Init")
final class StatusCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-14s %-12s %9s  %s";

  /** Includes the start-up of TLS in a new JVM, which takes seconds on a busy machine. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private record Result(
      boolean healthy, List<String> problems, List<StatusClient.NodeStatus> nodes) {}

  @Mixin Output output;

  @Mixin ClusterOption cluster;

  @Override
  public Integer call() {
    ClientConfig network = cluster.loadConfig();
    try (StatusClient client = new StatusClient(network, TIMEOUT)) {
      List<StatusClient.NodeStatus> nodes = client.fetchStatuses(network.topology().listNames());
      List<String> problems = StatusClient.listProblems(nodes);
      output.printResult(
          new Result(problems.isEmpty(), problems, nodes),
          formatTable(nodes)
              + "\n"
              + (problems.isEmpty() ? "Healthy." : String.join("\n", problems)));
      return problems.isEmpty() ? 0 : 1;
    }
  }

  static String formatTable(List<StatusClient.NodeStatus> nodes) {
    StringBuilder table =
        new StringBuilder(ROW_FORMAT.formatted("NODE", "STATE", "HEIGHT", "URL")).append('\n');
    for (StatusClient.NodeStatus node : nodes) {
      JsonNode status = node.status();
      String height = status == null ? "-" : status.path("height").asString("-");
      table
          .append(ROW_FORMAT.formatted(node.name(), describeState(node), height, node.url()))
          .append('\n');
    }
    return table.toString();
  }

  private static String describeState(StatusClient.NodeStatus node) {
    if (!node.isReady()) {
      return node.status() == null ? "unreachable" : "recovering";
    } else if (node.name().role() == NodeId.Role.ZONE) {
      return node.isLeader() ? "leader" : "follower";
    }
    return "ready";
  }
}
