package io.nereid.cli;

import io.nereid.cluster.StatusClient;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

/** {@code nereid status}. */
@Command(
    name = "status",
    description =
        "Shows every node. Exits with 1 unless all are ready and each zone has a leader or is sealed.")
@SuppressWarnings("NullAway.Init")
final class StatusCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-14s %-12s %9s  %s";

  /** Includes the start-up of TLS in a new JVM, which takes seconds on a busy machine. */
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private record Result(
      boolean healthy,
      List<String> problems,
      List<Integer> sealedZones,
      List<StatusClient.NodeStatus> nodes) {}

  @Mixin Output output;

  @Mixin ClusterOption cluster;

  @Override
  public Integer call() {
    ClientConfig network = cluster.loadConfig();
    try (StatusClient client = new StatusClient(network, TIMEOUT)) {
      List<StatusClient.NodeStatus> nodes = client.fetchStatuses(network.topology().listNames());
      List<Integer> sealedZones = listSealedZones(nodes);
      List<String> problems =
          StatusClient.listProblems(
              nodes.stream().filter(node -> !isSealedReplica(node, sealedZones)).toList());
      output.printResult(
          new Result(problems.isEmpty(), problems, sealedZones, nodes),
          formatTable(nodes)
              + (sealedZones.isEmpty()
                  ? "\n"
                  : "\nSealed zones, whose replicas are ignored: " + sealedZones + "\n")
              + (problems.isEmpty() ? "Healthy." : String.join("\n", problems)));
      return problems.isEmpty() ? 0 : 1;
    }
  }

  /** A seal is permanent, so one watchtower's report is enough. */
  private static List<Integer> listSealedZones(List<StatusClient.NodeStatus> nodes) {
    return nodes.stream()
        .filter(node -> node.name().role() == NodeId.Role.WATCHTOWER)
        .flatMap(node -> Stream.ofNullable(node.status()))
        .flatMap(status -> status.path("zones").valueStream())
        .filter(zone -> zone.path("state").asString("").equals("sealed"))
        .map(zone -> zone.path("zone").asInt())
        .distinct()
        .sorted()
        .toList();
  }

  private static boolean isSealedReplica(StatusClient.NodeStatus node, List<Integer> sealedZones) {
    return node.name().role() == NodeId.Role.ZONE && sealedZones.contains(node.name().zone());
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
