package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.StatePage;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Watchtowers restart while their zone has no leader to confirm their chains. */
class RestartsInOutageTest extends ZoneFixture {
  private final Host lagging = watchtowers.getFirst();
  private final List<Host> holders = watchtowers.subList(1, 3);
  private List<DiskImage> backups;

  /** The ledger is cut off, since its books would expose an old disk. */
  @BeforeEach
  void stopZoneAfterAPaymentThatOneWatchtowerLacks() {
    simulation.runFor(Duration.ofSeconds(3));
    backups = holders.stream().map(host -> host.getDrive().copyImage()).toList();
    network.partition(
        Stream.concat(replicas.stream(), watchtowers.stream()).toList(),
        List.of(simulation.getHost(NodeId.LEDGER)));
    network.isolate(lagging);
    pay(alice, bob, 700);
    replicas.forEach(Host::losePower);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serveCurrentReadsAfterRestartsInTurn(boolean losesDisk) {
    network.heal();
    for (Host watchtower : watchtowers.reversed()) {
      watchtower.losePower();
      if (losesDisk) {
        watchtower.getDrive().wipe();
      }
      watchtower.start();
      simulation.runFor(Duration.ofSeconds(2));
    }

    assertReadsAreCurrent();
  }

  @Test
  void oneLaggingWatchtowerConfirmsNoRestoredPeers() {
    for (int index = 0; index < holders.size(); index++) {
      holders.get(index).losePower();
      holders.get(index).getDrive().restoreImage(backups.get(index));
    }
    network.heal();
    holders.forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(watchtowers).allMatch(host -> readStates(host).status() == 503);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/bug-restarted-watchtower-waits-for-both-peers.md",
      withExceptions = AssertionError.class)
  void serveCurrentReadsAfterTwoRestartAtOnce() {
    network.heal();
    holders.forEach(Host::restart);
    simulation.runFor(Duration.ofSeconds(3));

    assertReadsAreCurrent();
  }

  private void assertReadsAreCurrent() {
    for (Host watchtower : watchtowers) {
      HttpResponse page = readStates(watchtower);
      assertThat(page.status()).isEqualTo(200);
      assertThat(page.decodeJson(StatePage.class).headSequence()).isOne();
    }
  }

  private HttpResponse readStates(Host watchtower) {
    return alice.readAt(watchtower.getNodeId(), "/states", Map.of());
  }
}
