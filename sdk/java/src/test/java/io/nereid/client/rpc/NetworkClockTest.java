package io.nereid.client.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.nereid.client.TestWallet;
import io.nereid.harness.SimulatedCluster;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One wrong clock must not date an invoice. */
class NetworkClockTest {
  private static final Duration SKEW = Duration.ofHours(-2);

  private final SimulatedCluster cluster = TestWallet.startCluster(1);
  private final TestWallet shop = new TestWallet(cluster, 0);

  /** Only a real node has this route. */
  @BeforeEach
  void serveTime() {
    for (Host watchtower : cluster.listWatchtowers(0)) {
      watchtower
          .getEnvironment()
          .router()
          .addRoute(
              "GET",
              "/v1/time",
              (exchange, _) ->
                  Responses.sendJson(
                      exchange,
                      Map.of("time_micros", watchtower.getLoop().currentTimeMillis() * 1_000)));
    }
  }

  @Test
  void ignoresAServerWithAWrongClock() {
    cluster.listWatchtowers(0).forEach(watchtower -> watchtower.setClockSkew(SKEW));
    assertTrueTime();
  }

  @Test
  void correctsAWrongLocalClock() {
    shop.getHost().setClockSkew(SKEW);
    assertTrueTime();
  }

  private void assertTrueTime() {
    assertThat(shop.readTime().toEpochMilli())
        .isCloseTo(
            cluster.getSimulation().getHost(NodeId.LEDGER).getLoop().currentTimeMillis(),
            within(1_000L));
  }
}
