package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One wrong clock changes neither which tokens are valid nor when they expire. */
class TokenClockTest extends GatewayFixture {
  @Test
  void gatewayReadsEvidenceWhicheverWatchtowerHasAWrongClock() {
    payInOneBatch(merchant, 1);
    cluster.listReplicas(1).forEach(Host::crash);
    simulation.runFor(Duration.ofSeconds(4));

    for (int round = 0; round < 2; round++) {
      for (Host watchtower : cluster.listWatchtowers(1)) {
        watchtower.setClockSkew(Duration.ofHours(1));
        assertThat(merchant.readAt(GATEWAY, "/evidence", Map.of()).status()).isEqualTo(200);
        watchtower.setClockSkew(Duration.ZERO);
      }
    }
    HttpRequest read = merchant.createRead("/evidence", Map.of(), merchant.key, null);
    simulation.runFor(Duration.ofSeconds(61));
    assertThat(cluster.fetch(GATEWAY, read).status()).isEqualTo(401);
  }

  @ParameterizedTest
  @CsvSource({"true, 60", "true, -60", "false, 60", "false, -60"})
  void streamLastsAsLongAsItsToken(boolean isLeaderSkewed, int skewMinutes) {
    NodeId leader = cluster.waitForLeader(1);
    simulation
        .getHost(isLeaderSkewed ? leader : GATEWAY)
        .setClockSkew(Duration.ofMinutes(skewMinutes));
    HttpRequest read = merchant.createRead("/credits/stream", Map.of(), merchant.key, null);
    CreditStream direct = new CreditStream();
    cluster
        .getClientHost()
        .getHttpClient()
        .send(cluster.getTopology().getNode(leader).url(), read, Duration.ofMinutes(5), direct);
    CreditStream relayed = requestStreams(GATEWAY, read, 1).getFirst();

    simulation.runFor(Duration.ofSeconds(55));
    payInOneBatch(merchant, 1);
    assertThat(merchant.readAt(GATEWAY, "", Map.of()).status()).isEqualTo(200);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(direct.listAmounts()).containsExactly(1L);
    assertThat(relayed.listAmounts()).containsExactly(1L);

    simulation.runFor(Duration.ofSeconds(11));
    assertThat(direct.hasEnded).isTrue();
    assertThat(relayed.hasEnded).isTrue();
    assertThat(cluster.fetch(GATEWAY, read).status()).isEqualTo(401);
  }
}
