package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.Outcome;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.NetworkConditions;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Prints the virtual latency of cross-zone payments and balance reads through a gateway, with round
 * trips of 3 ms. It counts hops, syncs and pacing, but no CPU time. Run it with {@code mvn -q -pl
 * tools/harness -am test -Dtest=LatencyBenchmark}.
 */
class LatencyBenchmark {
  private static final int PAYERS_PER_ZONE = 500;
  private static final NodeId GATEWAY = NodeId.ofGateway(0);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(2).withGateways(1));

  @ParameterizedTest
  @CsvSource({"500, false", "500, true", "5000, false", "5000, true", "20000, false"})
  void measureLatency(int diskMicros, boolean hasFailedMachine) {
    List<List<Account>> zones =
        List.of(
            Account.createFunded(cluster, 0, PAYERS_PER_ZONE),
            Account.createFunded(cluster, 1, PAYERS_PER_ZONE));
    List<HttpRequest> payments = new ArrayList<>();
    List<HttpRequest> reads = new ArrayList<>();
    for (int index = 0; index < 2 * PAYERS_PER_ZONE; index++) {
      Account payer = zones.get(index % 2).get(index / 2);
      Account recipient = zones.get(1 - index % 2).get(index / 2);
      payments.add(SimulatedCluster.createPost("/v1/transfers", payer.sign(recipient, 1)));
      reads.add(payer.createRead("", Map.of(), payer.key, null));
    }
    if (hasFailedMachine) {
      cluster.listWatchtowers(0).getFirst().crash();
      for (int zone = 0; zone < 2; zone++) {
        simulation
            .getHost(NodeId.ofReplica(zone, (cluster.waitForLeader(zone).index() + 1) % 3))
            .crash();
      }
    }
    simulation
        .getNetwork()
        .setConditions(
            NetworkConditions.RELIABLE.withDelay(
                Duration.ofNanos(1_400_000), Duration.ofNanos(1_600_000)));
    simulation
        .listHosts()
        .forEach(host -> host.getDrive().setLatency(Duration.ofNanos(diskMicros * 1_000L)));
    simulation.runFor(Duration.ofSeconds(1));

    List<CompletableFuture<Duration>> paymentTimes = new ArrayList<>();
    List<CompletableFuture<Duration>> readTimes = new ArrayList<>();
    for (int index = 0; index < payments.size(); index++) {
      paymentTimes.add(timeRequest(payments.get(index)));
      readTimes.add(timeRequest(reads.get(index)));
      simulation.runFor(Duration.ofNanos((long) (1e6 * simulation.getRandom().nextExponential())));
    }
    System.out.printf(
        "disk %d us, failed machine %b: payment %s; read %s%n",
        diskMicros,
        hasFailedMachine,
        formatPercentiles(paymentTimes),
        formatPercentiles(readTimes));
  }

  private CompletableFuture<Duration> timeRequest(HttpRequest request) {
    Duration startTime = simulation.getElapsedTime();
    return cluster
        .send(GATEWAY, request, Duration.ofSeconds(10))
        .thenApply(
            response -> {
              assertThat(response.status()).isEqualTo(200);
              if (request.method().equals("POST")) {
                assertThat(response.decodeJson(Outcome.class)).isInstanceOf(Outcome.Final.class);
              }
              return simulation.getElapsedTime().minus(startTime);
            });
  }

  private String formatPercentiles(List<CompletableFuture<Duration>> times) {
    double[] millis =
        times.stream().mapToDouble(time -> cluster.await(time).toNanos() / 1e6).sorted().toArray();
    return "p50 %.1f ms, p99 %.1f ms"
        .formatted(millis[millis.length / 2], millis[millis.length * 99 / 100]);
  }
}
