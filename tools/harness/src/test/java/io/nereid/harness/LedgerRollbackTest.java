package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every node restarts, and the ledger from a log that lacks the zone's current key. */
class LedgerRollbackTest extends ZoneFixture {
  @Test
  void ledgerStopsAlthoughNoZoneCanSign() {
    Host ledgerHost = simulation.getHost(NodeId.LEDGER);
    DiskImage backup = ledgerHost.getDrive().copyImage();
    rebuildZone();
    pay(alice, bob, 1);
    Stream.of(replicas, watchtowers, cluster.listReplicas(1), cluster.listWatchtowers(1))
        .flatMap(List::stream)
        .forEach(Host::crash);
    ledgerHost.crash();

    ledgerHost.getDrive().restoreImage(backup);
    ledgerHost.start();
    replicas.forEach(Host::start);
    watchtowers.forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(ledgerHost.listIoFailures()).singleElement().asString().contains("lost-header");
  }
}
