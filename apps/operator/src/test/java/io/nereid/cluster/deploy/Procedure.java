package io.nereid.cluster.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.cluster.operator.KeyReplacement;
import io.nereid.cluster.operator.NodeReplacement;
import io.nereid.cluster.operator.RollingRestart;
import io.nereid.cluster.operator.WatchtowerDrain;
import io.nereid.cluster.operator.WatchtowerMove;
import io.nereid.cluster.operator.ZoneOperator;
import io.nereid.cluster.operator.ZoneOperator.KeyChange;
import io.nereid.cluster.operator.ZoneRegistration;
import io.nereid.harness.SimulatedCluster;
import io.nereid.node.ClusterException;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * A procedure of docs/runbooks.md, for zone 1 of a simulated network. It calls the classes that its
 * command calls, and takes the operator's manual steps.
 *
 * @param prepare causes the incident, once
 * @param execute runs the procedure, and can be repeated
 * @param verify checks the ledger's head after it has finished
 */
record Procedure(Runnable prepare, Runnable execute, Consumer<LedgerHead> verify) {
  enum Kind {
    ROTATE_KEY,
    REBUILD_LOST_ZONE,
    REBUILD_LOST_GROUP,
    REVOKE_KEY,
    TOP_UP_BOND,
    ADD_ZONE,
    DECLARE_LOST,
    RESTART,
    DRAIN_WATCHTOWER,
    /** The nodes see {@code move-replica} as this too. */
    REPLACE_REPLICA,
    REPLACE_WATCHTOWER;

    int getGroupSize() {
      return List.of(ROTATE_KEY, REBUILD_LOST_GROUP, REPLACE_REPLICA).contains(this) ? 2 : 1;
    }
  }

  static final int ZONE = 1;

  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final long AMOUNT = 50_000;

  static Procedure create(Kind kind, SimulatedCluster cluster, SimulatedOperator operator) {
    Factory factory = new Factory(cluster, operator);
    return switch (kind) {
      case ROTATE_KEY -> factory.createKeyChange(KeyChange.ROTATION, List.of(ZONE));
      case REBUILD_LOST_ZONE -> factory.createKeyChange(KeyChange.REBUILD, List.of(ZONE));
      case REBUILD_LOST_GROUP -> factory.createKeyChange(KeyChange.REBUILD, List.of(0, ZONE));
      case REVOKE_KEY -> factory.createKeyChange(KeyChange.REVOCATION, List.of(ZONE));
      case TOP_UP_BOND -> factory.createTopUp();
      case ADD_ZONE -> factory.createZoneAddition();
      case DECLARE_LOST -> factory.createLossDeclaration(NodeId.ofWatchtower(3));
      case RESTART -> new Procedure(() -> {}, factory::restartProcesses, _ -> {});
      case DRAIN_WATCHTOWER -> factory.createDrain();
      case REPLACE_REPLICA -> factory.createReplacement(NodeId.ofReplica(0, 2));
      case REPLACE_WATCHTOWER -> factory.createReplacement(NodeId.ofWatchtower(3));
    };
  }

  private record Factory(SimulatedCluster cluster, SimulatedOperator operator) {
    Procedure createKeyChange(KeyChange change, List<Integer> zones) {
      KeyReplacement.Request request = new KeyReplacement.Request(change, zones, null, TIMEOUT);
      return new Procedure(
          () -> {
            if (change == KeyChange.REBUILD) {
              List<NodeId> replicas =
                  NodeId.listReplicas(ZONE).stream()
                      .map(cluster.getTopology()::getGroupReplica)
                      .toList();
              replicas.forEach(this::destroyDisk);
              replicas.forEach(operator::startNode);
            }
            if (change != KeyChange.REVOCATION) {
              planReplacement(request).prepareKeys();
              zones.forEach(operator::installKeys);
            }
          },
          () -> {
            planReplacement(request).registerKeys(change != KeyChange.REVOCATION);
            zones.forEach(operator::installKeys);
          },
          head -> zones.forEach(zone -> assertThat(head.getZone(zone).getGeneration()).isOne()));
    }

    Procedure createTopUp() {
      return new Procedure(
          () -> {},
          () -> {
            ZoneOperator orders = createOperator(ZONE);
            SigningKey source = cluster.getTreasuryKey();
            operator.await(() -> orders.fundTopUp(source, AMOUNT, Hash.ZERO, TIMEOUT));
            operator.await(() -> orders.topUpBond(AMOUNT, Hash.ZERO, TIMEOUT));
          },
          head ->
              assertThat(head.getZone(ZONE).bond())
                  .isEqualTo(Int128.of(cluster.getGenesis().zones().get(ZONE).bond() + AMOUNT)));
    }

    Procedure createZoneAddition() {
      int zone = cluster.getTopology().getZoneCount();
      ZoneRegistration registration =
          new ZoneRegistration(operator.getDeployment(), operator, zone);
      return new Procedure(
          () -> {
            operator.addZone();
            restartProcesses();
          },
          () -> {
            ZoneOperator orders = createOperator(zone);
            if (!registration.isRegistered(TIMEOUT)) {
              registration.checkPreconditions(operator.assessNetwork(), TIMEOUT);
              registration.registerZone(orders, AMOUNT, cluster.getTreasuryKey(), TIMEOUT);
            }
            operator.await(() -> orders.waitForLeader(0, TIMEOUT));
          },
          head -> assertThat(head.getZone(zone).bond()).isEqualTo(Int128.of(AMOUNT)));
    }

    Procedure createLossDeclaration(NodeId node) {
      int slot = cluster.getTopology().getWatchtowers(ZONE).indexOf(node);
      return new Procedure(
          () -> {},
          () -> operator.await(() -> createOperator(ZONE).declareLost(node, TIMEOUT)),
          head -> assertThat(head.getDisputes(ZONE).slots().get(slot).lost()).isTrue());
    }

    Procedure createDrain() {
      WatchtowerMove move =
          new WatchtowerMove(NodeId.ofWatchtower(0), NodeId.ofWatchtower(2), List.of(ZONE));
      Deployment deployment = operator.getDeployment();
      return new Procedure(
          () -> {},
          () ->
              new WatchtowerDrain(
                      deployment, operator::assessNetwork, operator::installProcess, TIMEOUT)
                  .executeMove(move),
          _ ->
              assertThat(deployment.readNetwork().topology().getWatchtowers(ZONE))
                  .contains(move.target()));
    }

    Procedure createReplacement(NodeId node) {
      return new Procedure(
          () -> {},
          () -> {
            List<NodeId> unready =
                NodeReplacement.listUnreadyPeers(
                    cluster.getTopology(), operator.assessNetwork(), node.toString());
            if (!unready.isEmpty()) {
              throw new ClusterException(unready + " are not ready");
            }
            destroyDisk(node);
            if (node.role() == NodeId.Role.WATCHTOWER) {
              cluster.replaceWatchtowerKey(node);
            }
            operator.announceStep();
            operator.restartProcess(node.toString());
            // The new node is copying its data.
            cluster.getSimulation().runFor(Duration.ofMillis(100));
            operator.announceStep();
          },
          _ -> {});
    }

    void restartProcesses() {
      new RollingRestart(cluster.getTopology(), operator::assessNetwork)
          .restartProcesses(
              operator.listPeers().stream().map(NodeId::toString).toList(),
              operator::restartProcess,
              TIMEOUT);
    }

    private KeyReplacement planReplacement(KeyReplacement.Request request) {
      return new KeyReplacement(operator.getDeployment(), operator, request, _ -> {});
    }

    private ZoneOperator createOperator(int zone) {
      return new ZoneOperator(operator.getNetwork(), cluster.getOperatorKey(), zone, _ -> {});
    }

    private void destroyDisk(NodeId node) {
      Host host = cluster.getSimulation().getHost(node);
      host.losePower();
      host.getDrive().wipe();
    }
  }
}
