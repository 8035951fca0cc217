package io.nereid.cluster.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.wallet.AsyncWallet;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.cluster.operator.RollingRestart;
import io.nereid.harness.SimulatedCluster;
import io.nereid.node.ClusterException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Cuts the routes between two sets of nodes, while the operator and the payers reach all. Either
 * payments fail and {@code status} says so, or {@code restart} stops no node that they need.
 */
class PartitionHealthTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** The nodes of zone 0, unless the name says otherwise. */
  enum Side {
    LEDGER,
    LEADER,
    FOLLOWER,
    REPLICAS,
    OTHER_ZONE_LEADER,
    OTHER_ZONE_FOLLOWER,
    OTHER_ZONE_REPLICAS,
    WATCHTOWER,
    OTHER_TWO_WATCHTOWERS
  }

  private final Simulation simulation = new Simulation(Long.getLong("nereid.seed", 1));
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          SimulatedCluster.Options.ofZones(2).withWatchtowers(4).withChallengeWindow(1_000));
  private final List<AsyncWallet> wallets =
      List.of(
          SimulatedOperator.createWallet(cluster, 0), SimulatedOperator.createWallet(cluster, 1));

  static Stream<Arguments> listPartitions() {
    return Stream.of(Side.values())
        .flatMap(
            first ->
                Stream.of(Side.values())
                    .filter(second -> first.compareTo(second) < 0)
                    .map(second -> Arguments.of(first, second)));
  }

  @ParameterizedTest
  @MethodSource("listPartitions")
  void statusFailsOrRestartKeepsPaymentsWorking(Side first, Side second, @TempDir Path directory)
      throws IOException {
    SimulatedOperator operator = new SimulatedOperator(cluster, directory);
    wallets.forEach(wallet -> cluster.deposit(wallet.getAddress(), 1_000));
    assertThat(tryPayment(0, 1)).isTrue();
    List<Host> firstHosts = listHosts(first);
    List<Host> secondHosts = listHosts(second);
    for (Host host : firstHosts) {
      simulation
          .getNetwork()
          .partition(List.of(host), secondHosts.stream().filter(it -> !it.equals(host)).toList());
    }
    if (!paysOrReportsProblem(operator)) {
      return;
    }
    RollingRestart restart = new RollingRestart(cluster.getTopology(), operator::assessNetwork);
    List<NodeId> nodes =
        Stream.concat(
                cluster.getTopology().getWatchtowers(0).stream(), NodeId.listReplicas(0).stream())
            .toList();
    for (NodeId node : nodes) {
      try {
        restart.restartProcesses(
            List.of(node.toString()),
            process -> {
              operator.stopProcess(process);
              assertThat(tryPayment(0, 0)).as("a payment without %s", process).isTrue();
              assertThat(tryPayment(0, 1)).as("a payment to zone 1 without %s", process).isTrue();
              assertThat(tryPayment(1, 0)).as("a payment from zone 1 without %s", process).isTrue();
              operator.startNode(node);
            },
            TIMEOUT);
      } catch (ClusterException e) {
        assertThat(operator.assessNetwork().problems()).as(e.getMessage()).isNotEmpty();
      }
    }
    paysOrReportsProblem(operator);
  }

  /** Returns whether both zones pay, 20 s from now. If not, status must fail by then. */
  private boolean paysOrReportsProblem(SimulatedOperator operator) {
    simulation.runFor(Duration.ofSeconds(20));
    NetworkHealth health = operator.assessNetwork();
    boolean canPay = tryPayment(0, 1) && tryPayment(1, 0);
    assertThat(canPay || !health.isHealthy()).as("payments work or status fails").isTrue();
    return canPay;
  }

  private List<Host> listHosts(Side side) {
    NodeId leader = cluster.waitForLeader(0);
    return switch (side) {
      case LEDGER -> List.of(simulation.getHost(NodeId.LEDGER));
      case LEADER -> List.of(simulation.getHost(leader));
      case FOLLOWER -> List.of(cluster.listReplicas(0).get((leader.index() + 1) % 3));
      case REPLICAS -> cluster.listReplicas(0);
      case OTHER_ZONE_LEADER -> List.of(simulation.getHost(cluster.waitForLeader(1)));
      case OTHER_ZONE_FOLLOWER ->
          List.of(cluster.listReplicas(1).get((cluster.waitForLeader(1).index() + 1) % 3));
      case OTHER_ZONE_REPLICAS -> cluster.listReplicas(1);
      case WATCHTOWER -> cluster.listWatchtowers(0).subList(0, 1);
      case OTHER_TWO_WATCHTOWERS -> cluster.listWatchtowers(0).subList(1, 3);
    };
  }

  private boolean tryPayment(int payerZone, int payeeZone) {
    Address payee =
        new Address(payeeZone, SigningKey.generate(simulation.getRandom()).getPublicKey());
    Payment payment = new Payment(payee, 1, Hash.generate(simulation.getRandom()).toString());
    return cluster.await(wallets.get(payerZone).pay(payment, TIMEOUT)).status()
        == PaymentResult.Status.FINAL;
  }
}
