package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.Outcome;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.NetworkConditions;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Cuts off the site of all three groups' leaders and of the ledger's, on virtual time. The ledger's
 * failover takes over 3 s, and no payment may wait for it, or for the silent watchtower.
 */
class LostSiteTest {
  private static final int ZONE_COUNT = 6;
  private static final int ACCOUNTS_PER_ZONE = 100;
  private static final int PAYMENT_COUNT = ZONE_COUNT * ACCOUNTS_PER_ZONE;
  private static final int LOSS_INDEX = 50;
  private static final int RETURN_INDEX = 500;

  private Simulation simulation;
  private SimulatedCluster cluster;

  @ParameterizedTest
  @ValueSource(longs = {3, 5, 7})
  void lossAndReturnDelayNoPaymentBeyond700Milliseconds(long seed) {
    simulation = new Simulation(seed);
    cluster =
        new SimulatedCluster(
            simulation,
            SimulatedCluster.Options.ofZones(ZONE_COUNT)
                .withGroupSize(2)
                .withGateways(3)
                .withLedgerCopies(true)
                .withBlockIntervalMillis(2_000));
    List<HttpRequest> payments = preparePayments();
    // Each seed loses the ledger at another point between two of its blocks.
    simulation.runFor(Duration.ofMillis(seed * 250));
    int site = cluster.waitForLeader(0).index();
    List<Host> lost = listLostHosts(site);
    List<Host> others = simulation.listHosts().stream().filter(it -> !lost.contains(it)).toList();

    List<CompletableFuture<Duration>> latencies = new ArrayList<>();
    for (int index = 0; index < PAYMENT_COUNT; index++) {
      if (index == LOSS_INDEX) {
        simulation.getNetwork().partition(lost, others);
      } else if (index == RETURN_INDEX) {
        simulation.getNetwork().heal();
      }
      latencies.add(sendPayment(NodeId.ofGateway((site + 1) % 3), payments.get(index)));
      simulation.runFor(Duration.ofMillis(25));
    }

    assertThat(Collections.max(latencies.stream().map(cluster::await).toList()))
        .isLessThan(Duration.ofMillis(700));
  }

  /** Funds the accounts, waits until the preferred replicas lead, and signs the payments. */
  private List<HttpRequest> preparePayments() {
    List<List<Account>> accountsByZone =
        IntStream.range(0, ZONE_COUNT)
            .mapToObj(zone -> Account.createFunded(cluster, zone, ACCOUNTS_PER_ZONE))
            .toList();
    simulation
        .getNetwork()
        .setConditions(
            NetworkConditions.RELIABLE.withDelay(Duration.ofMillis(1), Duration.ofMillis(3)));
    simulation.runFor(Duration.ofSeconds(35));
    List<HttpRequest> payments = new ArrayList<>();
    for (int index = 0; index < PAYMENT_COUNT; index++) {
      Account payer = accountsByZone.get(index % ZONE_COUNT).get(index / ZONE_COUNT);
      List<Account> recipients = accountsByZone.get(simulation.getRandom().nextInt(ZONE_COUNT));
      Account recipient = recipients.get((index / ZONE_COUNT + 1) % ACCOUNTS_PER_ZONE);
      payments.add(SimulatedCluster.createPost("/v1/transfers", payer.sign(recipient, 1)));
    }
    return payments;
  }

  private List<Host> listLostHosts(int site) {
    List<Host> lost = new ArrayList<>(List.of(simulation.getHost(NodeId.ofGateway(site))));
    cluster.listLedgerHosts().stream()
        .filter(host -> host.getMetrics().getValue("nereid_raft_leader", "log", "ledger") == 1)
        .forEach(lost::add);
    assertThat(lost).hasSize(2);
    cluster.listPeers().stream()
        .filter(node -> node.role() == NodeId.Role.ZONE || node.role() == NodeId.Role.WATCHTOWER)
        .filter(node -> node.index() == site)
        .forEach(node -> lost.add(simulation.getHost(node)));
    return lost;
  }

  private CompletableFuture<Duration> sendPayment(NodeId gateway, HttpRequest payment) {
    Duration startTime = simulation.getElapsedTime();
    return cluster
        .send(gateway, payment, Duration.ofSeconds(10))
        .thenApply(
            response -> {
              assertThat(response.decodeJson(Outcome.class)).isInstanceOf(Outcome.Final.class);
              return simulation.getElapsedTime().minus(startTime);
            });
  }
}
