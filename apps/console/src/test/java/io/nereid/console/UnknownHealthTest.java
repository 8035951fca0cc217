package io.nereid.console;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.codec.Json;
import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.health.NodeStatus;
import io.nereid.runtime.health.Problem;
import io.nereid.runtime.net.NodeId;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnknownHealthTest {
  @Test
  void nodeWithoutItsReportIsNotHealthy() {
    List<NodeStatus> nodes =
        List.of(
            new NodeStatus(NodeId.LEDGER, "", Json.MAPPER.createObjectNode(), null, null),
            new NodeStatus(NodeId.ofWatchtower(0), "", null, null, "unreachable"));

    NetworkHealth health =
        UnknownHealth.addMissingReports(new NetworkHealth(List.of(), List.of(), List.of(), nodes));

    assertThat(health.problems()).extracting(Problem::node).containsExactly(NodeId.LEDGER);
  }

  @Test
  void failedAssessmentJudgesNoNode() {
    List<NodeId> nodes = List.of(NodeId.LEDGER, NodeId.ofWatchtower(0));

    assertThat(
            UnknownHealth.ofFailure(nodes, new IllegalStateException("height is missing"))
                .problems())
        .allMatch(problem -> problem.message().contains("height is missing"))
        .extracting(Problem::node)
        .isEqualTo(nodes);
  }
}
