package io.nereid.cluster.deploy;

import io.nereid.node.config.NodeDirectory;
import io.nereid.node.config.ServerDirectory;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.config.ZoneMove;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.replica.ReplicaKey;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;

/** What the move of a zone writes in the deployment's directory. Every call can be repeated. */
public record ZoneMoveFiles(Deployment deployment) {
  /**
   * Gives the target of the move in {@code next} the zone's key, and a new group its directories.
   * Nothing is signed yet, so no other node learns of the move.
   */
  public void stageTarget(Topology next, ReplicaKey key) {
    ZoneMove move = Objects.requireNonNull(next.move());
    ClientConfig network = deployment.readNetwork();
    ClientConfig staged = network.withTopology(next);
    List<NodeId> added = listAddedReplicas(next);
    CertificateIssuer issuer = deployment.getIssuer();
    for (NodeId replica : added) {
      NodeDirectory directory = deployment.getNodeDirectory(next, replica);
      if (!directory.hasCertificate()) {
        directory.create(replica);
        directory.copyLimits(deployment.getNodeDirectory(network.topology(), replica));
        directory.writeRevokedSerials(issuer.listRevokedSerials());
        directory.writeNetwork(staged);
        issuer.issueCertificates(
            staged,
            List.of(replica),
            Deployment.DEFAULT_CERTIFICATE_VALIDITY,
            issuer.readRegistry());
      }
    }
    deployment.writeZoneKey(next, move.zone(), move.generation(), key);
    for (NodeId replica : NodeId.listReplicas(move.zone())) {
      String process = next.getNode(replica).getProcessName();
      // A running server starts the replica once this lists it.
      if (!added.isEmpty() && !isListed(process, replica)) {
        deployment.updateServer(network.topology(), next, process);
      }
      deployment.getJvmOptionsFile(next, process).renew();
    }
  }

  /** Undoes {@link #stageTarget}, for a move that was not announced. */
  public void unstageTarget(Topology next) {
    Topology topology = deployment.readNetwork().topology();
    for (NodeId replica : listAddedReplicas(next)) {
      String server = next.getNode(replica).getProcessName();
      deployment.getIssuer().revokeCertificates(replica);
      if (topology.listServers().contains(server)) {
        deployment.updateServer(topology, topology, server);
      }
      NodeDirectory directory = deployment.getNodeDirectory(next, replica);
      if (Files.exists(directory.path())) {
        directory.deleteFiles();
      }
    }
    ZoneMove move = Objects.requireNonNull(next.move());
    deleteOtherKeys(move.zone(), move.generation());
  }

  /** Signs {@code next} as the next revision. */
  public void signTopology(Topology next) {
    deployment.publishChange(deployment.readNetwork().withTopology(next));
  }

  /**
   * Deletes the zone's keys up to {@code generation} from the directories of every group but its
   * own.
   */
  public void deleteOtherKeys(int zone, int generation) {
    Topology topology = deployment.readNetwork().topology();
    for (NodeId peer : topology.listPeerNames()) {
      if (peer.role() == NodeId.Role.ZONE && !topology.getGroup(peer.zone()).contains(zone)) {
        deployment.getNodeDirectory(topology, peer).deleteZoneKeysBefore(zone, generation + 1);
        deployment.getJvmOptionsFile(topology, topology.getNode(peer).getProcessName()).renew();
      }
    }
  }

  private List<NodeId> listAddedReplicas(Topology next) {
    List<NodeId> known = deployment.readNetwork().topology().listPeerNames();
    return next.listPeerNames().stream().filter(node -> !known.contains(node)).toList();
  }

  private boolean isListed(String server, NodeId replica) {
    ServerDirectory directory = new ServerDirectory(deployment.getProcessDirectory(server));
    return directory.exists() && directory.readSettings().replicas().contains(replica);
  }
}
