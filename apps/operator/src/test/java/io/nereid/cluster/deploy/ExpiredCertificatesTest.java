package io.nereid.cluster.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.cluster.operator.RollingRestart;
import io.nereid.node.ClusterException;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.health.NodeReport;
import io.nereid.runtime.health.NodeStatus;
import io.nereid.runtime.health.Problem;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.net.VersionRange;
import io.nereid.simulator.Topologies;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A rolling restart of nodes whose certificates have expired. */
class ExpiredCertificatesTest {
  private static final String EXPIRY_MESSAGE = "NotAfter: Thu Jan 01 00:00:00 UTC 2026";
  private static final String REFUSAL_MESSAGE = "cannot connect to z:7401: Connection refused";

  private final Topology topology =
      Placement.createTopology(Specs.create("x y z", "a b c"), Placement.Isolation.SEPARATE_HOSTS);
  private final List<String> processes = List.copyOf(topology.getProcesses().keySet());
  private final Set<String> expiredProcesses = new HashSet<>();
  private final Map<String, String> connectionErrors = new HashMap<>();
  private final List<String> restartedProcesses = new ArrayList<>();

  @Test
  void restartsAllExpiredProcessesBeforeItAwaitsOne() {
    expiredProcesses.addAll(processes);

    restartProcesses(processes, true);

    assertThat(restartedProcesses).containsExactlyInAnyOrderElementsOf(processes);
  }

  @Test
  void finishesARunThatWasInterruptedAfterTwoWatchtowers() {
    List<String> renewed = List.of("watchtower-0", "watchtower-1");
    restartedProcesses.addAll(renewed);
    expiredProcesses.addAll(processes);
    renewed.forEach(expiredProcesses::remove);

    restartProcesses(processes, true);

    assertThat(expiredProcesses).isEmpty();
    assertThat(restartedProcesses).endsWith("watchtower-0", "watchtower-1");
  }

  /** A process with an expired certificate refuses to start, so it cannot show the expiry. */
  @Test
  void startsAStoppedProcessBeforeItAwaitsTheExpiredOnes() {
    expiredProcesses.addAll(processes);
    expiredProcesses.remove("watchtower-2");
    connectionErrors.put("watchtower-2", REFUSAL_MESSAGE);

    restartProcesses(processes, true);

    assertThat(restartedProcesses)
        .containsExactlyInAnyOrderElementsOf(processes)
        .endsWith("watchtower-2");
  }

  @Test
  void finishesARunThatWasInterruptedBeforeTheStoppedProcess() {
    restartedProcesses.addAll(List.of("watchtower-0", "watchtower-1"));
    connectionErrors.put("watchtower-2", REFUSAL_MESSAGE);

    restartProcesses(processes, true);

    assertThat(restartedProcesses.subList(2, restartedProcesses.size()))
        .containsExactlyInAnyOrderElementsOf(processes)
        .startsWith("watchtower-2");
  }

  /** It may be cut off from the operator alone, and still serve its zones. */
  @Test
  void keepsAProcessThatTimesOutRunningBesideAnExpiredPeer() {
    expiredProcesses.add("watchtower-0");
    connectionErrors.put("watchtower-2", "cannot connect to z:7401: connection timed out");

    assertThatThrownBy(() -> restartProcesses(List.of("watchtower-2"), true))
        .hasMessageContaining("watchtower-2 was not stopped");
    assertThat(restartedProcesses).isEmpty();
  }

  @Test
  void stopsNoValidProcessThatAZoneStillNeedsAfterTheExpiredOnes() {
    expiredProcesses.addAll(List.of("watchtower-0", "ledger"));

    assertThatThrownBy(() -> restartProcesses(List.of("ledger", "watchtower-1"), true))
        .isInstanceOf(ClusterException.class);
    assertThat(restartedProcesses).containsExactly("ledger");
  }

  @Test
  void keepsAValidPeerOfAnExpiredProcessRunning() {
    expiredProcesses.add("watchtower-0");

    assertThatThrownBy(() -> restartProcesses(List.of("watchtower-1"), true))
        .hasMessageContaining("watchtower-1 was not stopped");
  }

  /** A fast local clock makes the certificates of serving processes appear expired. */
  @Test
  void refusesExpiredProcessesByDefault() {
    expiredProcesses.addAll(processes);

    assertThatThrownBy(() -> restartProcesses(processes, false))
        .hasMessageFindingMatch("local time \\d{4}-")
        .hasMessageContainingAll("was not stopped", EXPIRY_MESSAGE, "--allow-expired");
    assertThat(restartedProcesses).isEmpty();
  }

  /** Zone 1 was added later, so its certificates are still valid. */
  @Test
  void restartsServersThatHaveExpiredAndValidCertificates() {
    Topology grouped = Topologies.formGroups(Topologies.create(2, 3), 2);
    List<String> servers =
        NodeId.listReplicas(0).stream()
            .map(node -> grouped.getNode(node).getProcessName())
            .toList();
    Supplier<NetworkHealth> assessor =
        () -> {
          List<Problem> problems = new ArrayList<>();
          List<NodeStatus> nodes = new ArrayList<>();
          for (NodeId node : NodeId.listReplicas(0)) {
            if (restartedProcesses.contains(servers.get(node.index()))) {
              nodes.add(
                  new NodeStatus(
                      node,
                      "",
                      null,
                      new NodeReport(1, 3, VersionRange.SUPPORTED, 2, Hash.ZERO, List.of()),
                      null));
            } else {
              problems.add(new Problem(node, null, "certificate_expired", true, EXPIRY_MESSAGE));
            }
          }
          return new NetworkHealth(problems, List.of(), List.of(), nodes);
        };

    assertThatThrownBy(() -> new RollingRestart(grouped, assessor).planRestarts(servers))
        .hasMessageContaining("--allow-expired");
    new RollingRestart(grouped, assessor, true)
        .restartProcesses(servers, restartedProcesses::add, Duration.ZERO);

    assertThat(restartedProcesses).isEqualTo(servers);
  }

  private void restartProcesses(List<String> names, boolean allowExpired) {
    new RollingRestart(topology, this::assessNetwork, allowExpired)
        .restartProcesses(
            names,
            process -> {
              expiredProcesses.remove(process);
              connectionErrors.remove(process);
              restartedProcesses.add(process);
            },
            Duration.ZERO);
  }

  /** A restarted node recovers only once no certificate is expired, and all nodes answer. */
  private NetworkHealth assessNetwork() {
    List<Problem> problems = new ArrayList<>();
    List<NodeStatus> nodes = new ArrayList<>();
    for (NodeId node : topology.listNames()) {
      boolean isRestarted = restartedProcesses.contains(node.toString());
      NodeReport report =
          new NodeReport(
              1 + Collections.frequency(restartedProcesses, node.toString()),
              3,
              VersionRange.SUPPORTED,
              1,
              Hash.ZERO,
              List.of());
      if (expiredProcesses.contains(node.toString())) {
        problems.add(new Problem(node, null, "certificate_expired", true, EXPIRY_MESSAGE));
        report = null;
      } else if (connectionErrors.containsKey(node.toString())) {
        problems.add(
            new Problem(node, null, "unreachable", true, connectionErrors.get(node.toString())));
        report = null;
      } else if (isRestarted && !(expiredProcesses.isEmpty() && connectionErrors.isEmpty())) {
        problems.add(new Problem(node, null, "recovering", true, "recovering"));
      }
      nodes.add(new NodeStatus(node, "", null, report, null));
    }
    return new NetworkHealth(problems, List.of(), List.of(), nodes);
  }
}
