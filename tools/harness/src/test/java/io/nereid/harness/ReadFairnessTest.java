package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.zone.leader.ZoneOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The reads that a wallet needs before it pays, while one owner floods the watchtowers. */
class ReadFairnessTest {
  private static final Map<String, String> LOOKUP = Map.of("reference", "order-1");

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          SimulatedCluster.Options.ofZones(1),
          ZoneOptions.DEFAULT,
          new StoreOptions(1 << 18, 128 << 20, 0, 1 << 30, 256, 80L << 30));
  private final Account flooder = new Account(cluster, 0, 10_000);
  private final Account shopper = new Account(cluster, 0, 10_000);
  private final List<NodeId> servers = new ArrayList<>();

  @BeforeEach
  void createHistory() {
    for (Account sender : List.of(flooder, shopper)) {
      sender.submit(sender.signWithReference(new Account(cluster, 0, 0), "order-1"));
    }
    flooder.submit(flooder.sign(shopper, 1));
    servers.add(cluster.waitForLeader(0));
    for (Host watchtower : cluster.listWatchtowers(0)) {
      watchtower.getDrive().setReadLatency(Duration.ofMillis(5));
      servers.add(watchtower.getNodeId());
    }
  }

  @Test
  void floodOfPagesDelaysNoLookupAndNoOtherChannel() {
    startFlood(Map.of());

    assertServed(flooder, "/evidence", Map.of());
    assertServed(flooder, "/states", LOOKUP);
    assertServed(shopper, "/states", Map.of());
  }

  @Test
  void floodOfLookupsDelaysNoOtherChannel() {
    startFlood(LOOKUP);

    assertServed(shopper, "/evidence", Map.of());
    assertServed(shopper, "/states", LOOKUP);
  }

  private void startFlood(Map<String, String> query) {
    HttpRequest read = flooder.createRead("/states", query, flooder.key, null);
    cluster
        .getClientHost()
        .getLoop()
        .scheduleRepeating(
            Duration.ofNanos(500_000),
            () -> {
              for (NodeId server : servers) {
                var _ = cluster.send(server, read, Duration.ofSeconds(10));
              }
            });
    simulation.runFor(Duration.ofSeconds(2));
  }

  private void assertServed(Account owner, String suffix, Map<String, String> query) {
    for (int round = 0; round < 2; round++) {
      for (NodeId server : servers) {
        assertThat(owner.readAt(server, suffix, query).status())
            .as("%s %s at %s", suffix, query, server)
            .isEqualTo(200);
      }
    }
  }
}
