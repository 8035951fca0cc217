package io.nereid.cluster.operator;

import io.nereid.cluster.deploy.NetworkSpec;
import io.nereid.cluster.deploy.Placement;
import io.nereid.cluster.deploy.Sites;
import io.nereid.node.ClusterException;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.health.Problem;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.net.NodeId;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether a process or a group's replica can be replaced by one with an empty disk. */
public final class NodeReplacement {
  /** The machine of a replacement, and the rule under which it was checked. */
  public record Target(NetworkSpec.Machine machine, Placement.Isolation isolation) {}

  private NodeReplacement() {}

  /**
   * Returns the nodes that the replacement of {@code process} must copy from and that are not
   * ready. While there is one, the old node's disk may hold the only other copy of a block.
   */
  public static List<NodeId> listUnreadyPeers(
      Topology topology, NetworkHealth health, String process) {
    if (topology.listHostedNodes(process).contains(NodeId.LEDGER) && !topology.hasLedgerCopies()) {
      throw new ClusterException(
          "node is ledger, which cannot be replaced without copies; see 'operator add-ledger-copies'");
    }
    return RollingRestart.listPeerProblems(topology, health, process).stream()
        .filter(NodeReplacement::preventsCopy)
        .flatMap(problem -> Stream.ofNullable(problem.node()))
        .distinct()
        .toList();
  }

  /** A new watchtower copies the archived blocks too, which a quorum does not need. */
  static boolean preventsCopy(Problem problem) {
    return problem.disqualifying() || problem.check().equals(HealthCheck.DATA_DAMAGED.getLabel());
  }

  /**
   * Returns where the new {@code process} runs, having checked that the placement is allowed. A
   * gateway behind a public URL keeps the ports that wallets use, on any host. The site is by
   * default that of the host's other nodes, or else unchanged.
   */
  public static Target chooseTarget(
      Topology topology,
      String process,
      @Nullable String host,
      @Nullable String site,
      @Nullable Integer peerPort,
      @Nullable Integer httpPort,
      @Nullable Integer streamPort) {
    Topology.Node previous = topology.getProcess(process).getFirst();
    if (streamPort != null && previous.streamUrl() == null) {
      throw new ClusterException("--stream-port applies to a gateway, but node is " + process);
    }
    NetworkSpec.Machine current = Placement.getMachine(previous);
    boolean isSameHost = host == null || host.equals(previous.host());
    boolean keepsClientPorts =
        isSameHost || (previous.streamUrl() != null && topology.findPublicEndpoint() != null);
    NetworkSpec.Machine machine =
        new NetworkSpec.Machine(
            Objects.requireNonNullElse(host, previous.host()),
            peerPort == null && isSameHost ? current.peerPort() : peerPort,
            httpPort == null && keepsClientPorts ? current.httpPort() : httpPort,
            streamPort == null && keepsClientPorts ? current.streamPort() : streamPort,
            null,
            site);
    if (site == null) {
      String knownSite = Sites.findSite(topology.nodes(), machine.host());
      machine = machine.withSite(knownSite == null ? previous.site() : knownSite);
    }
    Placement.Isolation isolation = chooseIsolation(topology, machine);
    Placement.moveProcess(topology, process, machine, isolation);
    return new Target(machine, isolation);
  }

  /**
   * Returns the topology with a group's replica on {@code server}. A new one needs {@code host}.
   */
  public static Topology planMove(
      Topology topology,
      NodeId replica,
      String server,
      @Nullable String host,
      @Nullable String site,
      @Nullable Integer peerPort,
      @Nullable Integer httpPort) {
    if (topology.getNode(replica).server() == null) {
      throw new ClusterException(
          replica + " is not on a zone server; move it with 'operator replace --host'");
    } else if (!server.matches("server-\\d{1,5}")) {
      throw new ClusterException("server is '" + server + "', expected server-INDEX");
    }
    Topology.Node known =
        topology.listServers().contains(server) ? topology.getProcess(server).getFirst() : null;
    String knownHost = known == null ? null : known.host();
    String targetHost = host == null ? knownHost : host;
    if (targetHost == null) {
      throw new ClusterException(server + " is a new server, so it needs --host");
    }
    NetworkSpec.Machine machine =
        new NetworkSpec.Machine(
            targetHost,
            peerPort,
            httpPort,
            null,
            null,
            site == null && known != null ? known.site() : site);
    if (knownHost != null && !knownHost.equals(machine.host())) {
      throw new ClusterException(
          "host is '%s', but %s runs on '%s'".formatted(host, server, knownHost));
    }
    return Placement.moveReplica(
        topology, replica, server, machine, chooseIsolation(topology, machine));
  }

  /** Fails if a zone needs one of the existing {@code servers} now. */
  public static void requireRestartable(
      Topology topology, NetworkHealth health, List<String> servers) {
    for (String server : topology.listServers().stream().filter(servers::contains).toList()) {
      List<NodeId> unready = listUnreadyPeers(topology, health, server);
      if (!unready.isEmpty()) {
        throw new ClusterException(
            "the move restarts %s, but its peers %s are not ready".formatted(server, unready));
      }
    }
  }

  static Placement.Isolation chooseIsolation(Topology topology, NetworkSpec.Machine machine) {
    return topology.nodes().stream().allMatch(it -> it.host().equals(machine.host()))
        ? Placement.Isolation.SHARED_HOST
        : Placement.Isolation.SEPARATE_HOSTS;
  }
}
