package io.nereid.console;

import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.health.Problem;
import io.nereid.runtime.net.NodeId;
import java.util.ArrayList;
import java.util.List;

/** Gives a problem to each node that an assessment could not judge, so that none looks healthy. */
final class UnknownHealth {
  private static final String CHECK = "health_unknown";

  private UnknownHealth() {}

  /** Returns the result of an assessment that has thrown, as it does at a malformed status. */
  static NetworkHealth ofFailure(List<NodeId> nodes, Throwable failure) {
    String message = "the assessment failed: " + failure.getMessage();
    return new NetworkHealth(
        nodes.stream().map(node -> createProblem(node, message)).toList(),
        List.of(),
        List.of(),
        List.of());
  }

  /** Adds the nodes that have served a status, but lack the route of their health checks. */
  static NetworkHealth addMissingReports(NetworkHealth health) {
    List<Problem> problems = new ArrayList<>(health.problems());
    health.nodes().stream()
        .filter(node -> node.status() != null && node.report() == null && node.error() == null)
        .forEach(node -> problems.add(createProblem(node.name(), "GET /v1/node failed")));
    return new NetworkHealth(problems, health.warnings(), health.sealedZones(), health.nodes());
  }

  private static Problem createProblem(NodeId node, String message) {
    return new Problem(node, null, CHECK, false, message);
  }
}
