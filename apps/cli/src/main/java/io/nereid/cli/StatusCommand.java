package io.nereid.cli;

import io.nereid.cluster.StatusClient;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.health.NodeStatus;
import io.nereid.runtime.health.Problem;
import io.nereid.runtime.metrics.HealthChecks;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

/** {@code nereid status}. */
@Command(
    name = "status",
    description =
        "Shows every node. Exits with 1 if payments cannot become final, or any node fails a check.")
@SuppressWarnings("NullAway.Init")
final class StatusCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-14s %-12s %9s  %s";

  /** Includes the start-up of TLS in a new JVM, which takes seconds on a busy machine. */
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  private record Result(
      boolean healthy,
      List<String> problems,
      List<Problem> failedChecks,
      List<String> warnings,
      List<Integer> sealedZones,
      List<NodeStatus> nodes) {}

  @Mixin Output output;

  @Mixin ClusterOption cluster;

  @Override
  public Integer call() {
    ClientConfig network = cluster.loadConfig();
    try (StatusClient client = new StatusClient(network, TIMEOUT)) {
      NetworkHealth health = client.assessNetwork();
      List<String> problems = health.problems().stream().map(Problem::toString).toList();
      List<String> lines = new ArrayList<>(List.of(formatTable(health.nodes())));
      if (!health.sealedZones().isEmpty()) {
        lines.add("Sealed zones, whose replicas are ignored: " + health.sealedZones());
      }
      health.warnings().forEach(warning -> lines.add("warning: " + warning));
      lines.addAll(health.isHealthy() ? List.of("Healthy.") : problems);
      output.printResult(
          new Result(
              health.isHealthy(),
              problems,
              health.problems(),
              health.warnings(),
              health.sealedZones(),
              health.nodes()),
          String.join("\n", lines));
      return health.isHealthy() ? 0 : 1;
    }
  }

  static String formatTable(List<NodeStatus> nodes) {
    StringBuilder table =
        new StringBuilder(ROW_FORMAT.formatted("NODE", "STATE", "HEIGHT", "URL")).append('\n');
    for (NodeStatus node : nodes) {
      JsonNode status = node.status();
      String height = status == null ? "-" : status.path("height").asString("-");
      table
          .append(ROW_FORMAT.formatted(node.name(), describeState(node), height, node.url()))
          .append('\n');
    }
    return table.toString();
  }

  private static String describeState(NodeStatus node) {
    if (!node.isReady()) {
      return node.status() == null ? "unreachable" : "recovering";
    } else if (node.listFailures().stream().anyMatch(HealthChecks.Failure::disqualifying)) {
      return "failing";
    } else if (node.name().role() == NodeId.Role.ZONE
        || (node.name().role() == NodeId.Role.LEDGER && !node.isSingleLedger())) {
      return node.isLeader() ? "leader" : "follower";
    }
    return "ready";
  }
}
