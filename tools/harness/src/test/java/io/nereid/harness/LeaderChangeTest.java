package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.Outcome;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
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
 * Bounds the slowest payment through a gateway while leaders change, on virtual time. Zones 0 and 1
 * share a log, as do 2 and 3, and every zone pays every zone.
 */
class LeaderChangeTest {
  private static final int ZONE_COUNT = 4;
  private static final int PAYMENT_COUNT = 1_000;
  private static final Duration PAYMENT_INTERVAL = Duration.ofMillis(4);
  private static final Duration SIGNING_TIME = Duration.ofSeconds(10);

  private Simulation simulation;
  private SimulatedCluster cluster;
  private List<List<Account>> accountsByZone;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void handoverDelaysNoPaymentBeyond150Milliseconds(long seed) {
    startCluster(seed);
    cluster.listReplicas(0).getFirst().crash();
    cluster.waitForLeader(0);
    cluster.listReplicas(0).getFirst().start();
    // The first replica takes the leadership back once it has been stable for 30 s.
    simulation.runFor(Duration.ofSeconds(28).minus(SIGNING_TIME));

    assertThat(
            measureSlowestPayment(() -> assertThat(cluster.waitForLeader(0).index()).isNotZero()))
        .isLessThan(Duration.ofMillis(150));
    assertThat(cluster.waitForLeader(0).index()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void silentLeaderDelaysNoPaymentBeyond500Milliseconds(long seed) {
    startCluster(seed);
    NodeId leader = cluster.waitForLeader(0);

    assertThat(measureSlowestPayment(simulation.getHost(leader)::pause))
        .isLessThan(Duration.ofMillis(500));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void killedLeaderDelaysNoPaymentBeyond150Milliseconds(long seed) {
    startCluster(seed);
    NodeId leader = cluster.waitForLeader(0);

    assertThat(measureSlowestPayment(simulation.getHost(leader)::crash))
        .isLessThan(Duration.ofMillis(150));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void twoSilentLeadersDelayNoPaymentBeyond700Milliseconds(long seed) {
    startCluster(seed);
    List<NodeId> leaders = List.of(cluster.waitForLeader(0), cluster.waitForLeader(2));

    assertThat(measureSlowestPayment(() -> leaders.forEach(it -> simulation.getHost(it).pause())))
        .isLessThan(Duration.ofMillis(700));
  }

  private void startCluster(long seed) {
    simulation = new Simulation(seed);
    cluster =
        new SimulatedCluster(
            simulation,
            SimulatedCluster.Options.ofZones(ZONE_COUNT).withGroupSize(2).withGateways(1));
    accountsByZone =
        IntStream.range(0, ZONE_COUNT)
            .mapToObj(zone -> Account.createFunded(cluster, zone, PAYMENT_COUNT / ZONE_COUNT))
            .toList();
    simulation
        .getNetwork()
        .setConditions(
            NetworkConditions.RELIABLE.withDelay(Duration.ofMillis(1), Duration.ofMillis(2)));
    // Followers learn the other zones' leaders within 5 s.
    simulation.runFor(Duration.ofSeconds(6));
  }

  private List<HttpRequest> signPayments() {
    List<HttpRequest> payments = new ArrayList<>();
    for (int index = 0; index < PAYMENT_COUNT; index++) {
      Account payer = accountsByZone.get(index % ZONE_COUNT).get(index / ZONE_COUNT);
      List<Account> recipients = accountsByZone.get(simulation.getRandom().nextInt(ZONE_COUNT));
      Account recipient = recipients.get((index / ZONE_COUNT + 1) % recipients.size());
      payments.add(SimulatedCluster.createPost("/v1/transfers", payer.sign(recipient, 1)));
    }
    return payments;
  }

  /** Signs for {@link #SIGNING_TIME}, and then pays for 4 s, with {@code fault} after the first. */
  private Duration measureSlowestPayment(Runnable fault) {
    Duration loadStartTime = simulation.getElapsedTime().plus(SIGNING_TIME);
    List<HttpRequest> payments = signPayments();
    simulation.runFor(loadStartTime.minus(simulation.getElapsedTime()));
    List<CompletableFuture<Duration>> latencies = new ArrayList<>();
    for (int index = 0; index < PAYMENT_COUNT; index++) {
      if (index == PAYMENT_COUNT / 4) {
        fault.run();
      }
      Duration startTime = simulation.getElapsedTime();
      latencies.add(
          cluster
              .send(NodeId.ofGateway(0), payments.get(index), Duration.ofSeconds(10))
              .thenApply(
                  response -> {
                    assertThat(response.decodeJson(Outcome.class))
                        .isInstanceOf(Outcome.Final.class);
                    return simulation.getElapsedTime().minus(startTime);
                  }));
      simulation.runFor(PAYMENT_INTERVAL);
    }
    return Collections.max(latencies.stream().map(cluster::await).toList());
  }
}
