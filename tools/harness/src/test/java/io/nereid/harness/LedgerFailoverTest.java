package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.Outcome;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The other nodes beside a ledger with copies, in faults that stop them beside a single one. */
class LedgerFailoverTest extends ZoneFixture {
  private static final NodeId GATEWAY = NodeId.ofGateway(0);

  private final List<Host> copies = cluster.listLedgerHosts();

  @Override
  boolean hasLedgerCopies() {
    return true;
  }

  @Override
  int getGatewayCount() {
    return 1;
  }

  @Test
  void watchtowersRestartInTurnWhileTheLedgersLeaderIsLost() {
    wipeDisk(findLedgerLeader());
    for (Host watchtower : watchtowers.subList(0, 2)) {
      watchtower.restart();
      simulation.runFor(Duration.ofSeconds(3));
    }
    watchtowers.getLast().crash();

    HttpRequest payment = SimulatedCluster.createPost("/v1/transfers", alice.sign(carol, 1));
    assertThat(cluster.fetch(cluster.waitForLeader(0), payment).decodeJson(Outcome.class))
        .isInstanceOf(Outcome.Final.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void copyWithAnOldDiskMakesNoVoidBlockAfterEveryNodeHasStopped(int index) {
    Host restored = copies.get(index);
    DiskImage backup = restored.getDrive().copyImage();
    cluster.deposit(bob.address, 700);
    long height = ledger.readHead().getHeight();
    List<Host> servers =
        cluster.getTopology().listPeerNames().stream().map(simulation::getHost).toList();
    servers.forEach(Host::losePower);
    restored.getDrive().restoreImage(backup);
    List<Long> signedHeights = new ArrayList<>();
    cluster.setLedgerHeadListener((_, head) -> signedHeights.add(head.getHeight()));

    restored.start();
    watchtowers.forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(signedHeights).isEmpty();
    servers.forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(copies).allMatch(copy -> copy.listIoFailures().isEmpty());
    assertThat(ledger.readHead().getHeight()).isGreaterThan(height);
    pay(bob, carol, 700);
  }

  @Test
  void gatewayLeavesEachSilentCopyWithinTwoSeconds() {
    HttpRequest read = HttpRequest.ofGet("/v1/accounts/" + alice.address.key());
    for (Host copy : copies) {
      copy.pause();
      simulation.runFor(Duration.ofSeconds(1));

      assertThat(cluster.await(cluster.send(GATEWAY, read, Duration.ofSeconds(2))).status())
          .isEqualTo(200);

      copy.resume();
      simulation.runFor(Duration.ofSeconds(2));
    }
  }

  private Host findLedgerLeader() {
    return copies.stream()
        .filter(copy -> copy.getMetrics().getValue("nereid_ledger_leader") == 1)
        .findFirst()
        .orElseThrow();
  }
}
