package io.nereid.testkit.chaos;

import io.nereid.cluster.FreePorts;
import io.nereid.cluster.LocalCluster;
import io.nereid.node.config.NodeDirectory;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.KeyFiles;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A second set of a zone's replicas, with the same names and certificates but with their own ports
 * and disks. It stands for the zone's first hosts: traffic to the zone's addresses is forwarded to
 * it until those addresses pass to the cluster's own replicas. Calls block.
 */
public final class ReplicaCopies implements AutoCloseable {
  private final LocalCluster cluster;
  private final List<NodeId> replicas;
  private final List<NodeId> otherNodes;
  private final Topology topology;
  private final PeerProxies outbound = new PeerProxies();
  private final PeerProxies forwarders = new PeerProxies();
  private final List<NodeDirectory> configs = new ArrayList<>();
  private final List<Process> processes = new ArrayList<>();

  /** Starts the copies with empty disks. The cluster's replicas of {@code zone} must be stopped. */
  public ReplicaCopies(LocalCluster cluster, int zone) {
    this.cluster = cluster;
    this.replicas = NodeId.listReplicas(zone);
    this.otherNodes = cluster.listNodes().stream().filter(it -> !replicas.contains(it)).toList();
    int firstPort = FreePorts.findRange(2 * replicas.size());
    this.topology =
        mapNodes(
            cluster.getClientConfig().topology(),
            node ->
                replicas.contains(node.name())
                    ? moveNode(node, firstPort + 2 * node.name().index())
                    : node);
    replicas.forEach(this::startReplica);
  }

  /** Returns the network as the copies' clients know it. */
  public Topology getTopology() {
    return topology;
  }

  public void writeKey(int generation, SigningKey key) {
    configs.forEach(config -> KeyFiles.write(config.getSigningKeyFile(generation), key));
  }

  /** Stalls the connections that the copies open to other nodes. */
  public void blockTraffic() {
    outbound.partitionNodes(replicas, otherNodes);
  }

  public void healTraffic(List<NodeId> nodes) {
    outbound.healTraffic(replicas, nodes);
  }

  /** Frees the zone's addresses, and ends the connections that others opened to the copies. */
  public void stopForwarding() {
    forwarders.close();
  }

  public boolean isRunning() {
    return processes.stream().allMatch(Process::isAlive);
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    forwarders.close();
    outbound.close();
  }

  private void startReplica(NodeId replica) {
    Path directory = cluster.getDeployment().path().resolve("copy-of-" + replica);
    NodeDirectory config = new NodeDirectory(directory);
    Directories.copyTree(cluster.getDeployment().getNodeDirectory(replica).path(), directory);
    Topology view =
        mapNodes(
            topology,
            node ->
                replicas.contains(node.name())
                    ? node
                    : node.withPeerPort(outbound.getPeerPort(replica, node)));
    config.writeNetwork(cluster.getClientConfig().withTopology(view));
    configs.add(config);
    processes.add(cluster.startCopy(replica, config, directory.resolve("data")));

    Topology.Node address = cluster.getClientConfig().topology().getNode(replica);
    Topology.Node copy = topology.getNode(replica);
    forwarders.forwardPort(address.peerPort(), replica, copy);
    forwarders.forwardPort(
        URI.create(address.url()).getPort(),
        replica,
        new Topology.Node(replica, copy.host(), URI.create(copy.url()).getPort(), copy.url()));
  }

  private static Topology.Node moveNode(Topology.Node node, int peerPort) {
    String url = node.url().substring(0, node.url().lastIndexOf(':') + 1) + (peerPort + 1);
    return new Topology.Node(node.name(), node.host(), peerPort, url);
  }

  private static Topology mapNodes(Topology source, UnaryOperator<Topology.Node> mapper) {
    return source.withNodes(source.nodes().stream().map(mapper).toList());
  }
}
