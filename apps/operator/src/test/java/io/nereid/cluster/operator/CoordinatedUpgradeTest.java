package io.nereid.cluster.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.codec.Json;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.health.HealthProbe;
import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.VersionRange;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The nodes answer as those of 38d83f2c did, and after their restart with this release's versions.
 */
class CoordinatedUpgradeTest {
  private final JsonNode recorded =
      Json.MAPPER.readTree(Path.of("../../test-vectors/released/status-38d83f2c.json"));
  private final ClientConfig network =
      Json.MAPPER.treeToValue(recorded.get("client"), ClientConfig.class);
  private final List<String> processes = List.copyOf(network.topology().getProcesses().keySet());
  private final Simulation simulation = new Simulation(1);
  private final Host host = simulation.addClient("operator", _ -> {});
  private final CoordinatedUpgrade upgrade =
      new CoordinatedUpgrade(network.topology(), this::assessNetwork);
  private final Set<String> upgraded = new HashSet<>();
  private final Set<String> stopped = new HashSet<>();

  @Test
  void readsTheEarlierReleasesAnswers() {
    assertThat(assessNetwork().problems()).isEmpty();
  }

  @Test
  void restartsEveryProcessAtOnceAfterAllArePrepared() {
    List<List<String>> prepared = new ArrayList<>();

    upgrade.upgradeProcesses(
        upgrade.planRestarts(false),
        prepared::add,
        restarted -> {
          assertThat(prepared).containsExactly(processes).containsExactly(restarted);
          upgraded.addAll(restarted);
        },
        Duration.ZERO);

    assertThat(upgraded).containsExactlyInAnyOrderElementsOf(processes);
    assertThat(upgrade.planRestarts(false)).isEmpty();
  }

  @Test
  void stopsNothingIfAProcessCannotBePrepared() {
    assertThatThrownBy(
            () ->
                upgrade.upgradeProcesses(
                    processes,
                    _ -> {
                      throw new IllegalStateException("not installed");
                    },
                    upgraded::addAll,
                    Duration.ZERO))
        .hasMessage("not installed");
    assertThat(upgraded).isEmpty();
  }

  @Test
  void beginsWithANodeDownOnlyByForce() {
    stopped.add("watchtower-1");

    assertThatThrownBy(() -> upgrade.planRestarts(false))
        .hasMessageContainingAll("nothing was stopped", "watchtower-1");
    assertThat(upgrade.planRestarts(true)).isEqualTo(processes);
  }

  @Test
  void repeatedCommandRestartsOnlyTheOldAndTheStoppedProcesses() {
    upgraded.addAll(processes);
    upgraded.remove("server-1");
    stopped.add("ledger");

    assertThatThrownBy(() -> upgrade.upgradeProcesses(List.of(), _ -> {}, _ -> {}, Duration.ZERO))
        .hasMessageContaining("[server-1] run an earlier release");
    assertThat(upgrade.planRestarts(false)).containsExactly("ledger", "server-1");
  }

  @Test
  void rollingRestartRefusesTheEarlierRelease() {
    RollingRestart restart = new RollingRestart(network.topology(), this::assessNetwork);

    assertThatThrownBy(() -> restart.planRestarts(processes))
        .hasMessageContainingAll("server-0", "nereid operator upgrade");
    upgraded.addAll(processes);
    assertThat(restart.planRestarts(processes)).isEqualTo(processes);
  }

  private NetworkHealth assessNetwork() {
    CompletableFuture<NetworkHealth> health =
        new HealthProbe(
                host.getLoop(),
                this::replayResponse,
                network.genesis(),
                network.topology(),
                Duration.ofSeconds(1))
            .assessNetwork();
    simulation.runUntil(health::isDone, Duration.ofMinutes(1));
    return health.join();
  }

  private Cancellable replayResponse(
      String baseUrl, HttpRequest request, Duration timeout, HttpClient.Listener listener) {
    String process =
        network.topology().nodes().stream()
            .filter(node -> node.url().equals(baseUrl))
            .findFirst()
            .orElseThrow()
            .getProcessName();
    // The earlier release lacks this route.
    boolean isNotFound = request.path().equals("/v1/routes");
    ObjectNode body =
        isNotFound
            ? Json.MAPPER.createObjectNode()
            : (ObjectNode) recorded.get("responses").get(baseUrl + request.path()).deepCopy();
    if (upgraded.contains(process) && body.has("peer_versions")) {
      body.putPOJO("peer_versions", VersionRange.SUPPORTED);
    }
    return host.getLoop()
        .schedule(
            Duration.ZERO,
            () -> {
              if (stopped.contains(process)) {
                listener.onFailure(new IOException("Connection refused"));
              } else {
                listener.onHeaders(isNotFound ? 404 : 200, Map.of());
                listener.onData(Json.encode(body));
                listener.onEnd();
              }
            });
  }
}
