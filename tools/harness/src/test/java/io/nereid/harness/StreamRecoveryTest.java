package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.Outcome;
import io.nereid.simulator.Host;
import io.nereid.simulator.NetworkConditions;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The last credits of streams at a gateway that loses messages and stalls, as under overload. */
class StreamRecoveryTest extends GatewayFixture {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void everyStreamReachesItsHeadSoonAfterTheFaults(int seed) {
    Random random = new Random(seed);
    List<Account> merchants = Stream.generate(() -> new Account(cluster, 1, 0)).limit(4).toList();
    int[] creditCounts = new int[merchants.size()];
    Host gateway = simulation.getHost(GATEWAY);

    for (int round = 0; round < 6; round++) {
      // A stream ends with its token, after a minute.
      List<CreditStream> streams =
          merchants.stream().map(it -> openStreams(GATEWAY, it, 1).getFirst()).toList();
      impairGateway(random.nextDouble(0.8), Duration.ofMillis(random.nextInt(1, 1_500)));
      for (int step = 0; step < 6; step++) {
        boolean isPaused = random.nextInt(3) == 0;
        if (isPaused) {
          gateway.pause();
        }
        if (random.nextInt(12) == 0) {
          simulation.getHost(cluster.waitForLeader(1)).restart();
          cluster.waitForLeader(1);
        }
        int index = random.nextInt(merchants.size());
        assertThat(shopper.submit(shopper.sign(merchants.get(index), 1)))
            .isInstanceOf(Outcome.Final.class);
        creditCounts[index]++;
        simulation.runFor(Duration.ofMillis(random.nextInt(step == 5 ? 20 : 3_000)));
        if (isPaused) {
          gateway.resume();
        }
      }
      impairGateway(0, Duration.ofMillis(1));
      simulation.runFor(Duration.ofSeconds(10));

      assertThat(streams.stream().mapToInt(it -> it.listAmounts().size()).toArray())
          .containsExactly(creditCounts);
    }
  }

  private void impairGateway(double loss, Duration maxDelay) {
    Host gateway = simulation.getHost(GATEWAY);
    NetworkConditions conditions =
        NetworkConditions.RELIABLE.withLoss(loss).withDelay(Duration.ofMillis(1), maxDelay);
    for (Host replica : cluster.listReplicas(1)) {
      simulation.getNetwork().setConditions(replica, gateway, conditions);
      simulation.getNetwork().setConditions(gateway, replica, conditions);
    }
  }
}
