package io.nereid.cluster.operator;

import io.nereid.client.Connection;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.node.ClusterException;
import io.nereid.protocol.api.HeldKey;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.DepositOrder;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.health.NodeReport;
import io.nereid.runtime.health.NodeStatus;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Registers a zone that the topology lists. That cannot be undone, and a node that does not know
 * the zone would stop, so every node is checked first. Calls block.
 */
public record ZoneRegistration(Deployment deployment, Connection connection, int zone) {
  public boolean isRegistered(Duration timeout) {
    return connection
        .await(() -> connection.getNetwork().getLedger().getHead(timeout))
        .hasZone(zone);
  }

  /** Fails unless the zone would serve at once. It changes nothing. */
  public void checkPreconditions(NetworkHealth health, Duration timeout) {
    NetworkClient network = connection.getNetwork();
    int nextZone = connection.await(() -> network.getLedger().getHead(timeout)).getZoneCount();
    List<String> problems = new ArrayList<>();
    if (zone != nextZone) {
      problems.add("the ledger's next zone is " + nextZone);
    }
    problems.addAll(listNodeProblems(network.getTopology(), health, zone));
    health.problems().stream()
        .filter(
            it ->
                it.disqualifying()
                    && network.getTopology().getWatchtowers(zone).contains(it.node()))
        .forEach(it -> problems.add(it.toString()));
    PublicKey key = readKey();
    connection
        .await(
            () ->
                NodeProbes.fetchAll(
                    network, NodeId.listReplicas(zone), "/v1/keys/0", HeldKey.class))
        .forEach(
            (replica, held) -> {
              if (!key.equals(held.key())) {
                problems.add(replica + " cannot read the zone's signing-0.key");
              }
            });
    if (!problems.isEmpty()) {
      throw new ClusterException(
          "zone %d was not registered, because %s".formatted(zone, String.join("; ", problems)));
    }
  }

  /** Returns whether an interrupted run has already moved {@code bond} from {@code sourceKey}. */
  public boolean isFunded(long bond, @Nullable SigningKey sourceKey, Duration timeout) {
    if (sourceKey == null) {
      return false;
    }
    NetworkClient network = connection.getNetwork();
    Address account = Address.ofLedgerAccount(network.getGenesis().operatorKey());
    Hash id =
        new DepositOrder(
                network.getNetworkId(), sourceKey.getPublicKey(), account, bond, readKey().value())
            .computeId();
    return connection.await(() -> network.getLedger().findDeposit(id, timeout)).isPresent();
  }

  /** Takes {@code bond} from the operator's ledger account, which {@code sourceKey} may fund. */
  public void registerZone(
      ZoneOperator operator, long bond, @Nullable SigningKey sourceKey, Duration timeout) {
    PublicKey key = readKey();
    if (sourceKey != null) {
      // The zone's key is the nonce, so that a repeated command moves the money once.
      connection.await(() -> operator.fundAccount(sourceKey, bond, key.value(), timeout));
    }
    connection.await(() -> operator.addZone(key, bond, timeout));
  }

  /** A sealed zone's replica counts if its halt would stop a server of other zones. */
  public static List<String> listNodeProblems(Topology topology, NetworkHealth health, int zone) {
    List<String> problems = new ArrayList<>();
    for (NodeStatus node : health.nodes()) {
      String process = topology.getNode(node.name()).getProcessName();
      if (!RollingRestart.hasOnlySealedZones(topology, health, process)) {
        checkNode(node, zone, problems);
      }
    }
    return problems;
  }

  private static void checkNode(NodeStatus node, int zone, List<String> problems) {
    NodeReport report = node.report();
    if (report == null) {
      problems.add(node.name() + " does not answer");
    } else if (report.zoneCount() <= zone) {
      problems.add(node.name() + " has not restarted with the new client.json");
    } else if (node.name().isReplicaOf(zone) && !node.isReady()) {
      problems.add(node.name() + " is not ready");
    }
  }

  private PublicKey readKey() {
    return Objects.requireNonNull(
            deployment.findZoneKey(zone, 0), "the deployment lacks the zone's key")
        .signingKey()
        .getPublicKey();
  }
}
