package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every node restarts, and the ledger from an old log. */
class LedgerRollbackTest extends ZoneFixture {
  private final Host ledgerHost = simulation.getHost(NodeId.LEDGER);
  private final List<Host> allReplicas =
      Stream.concat(replicas.stream(), cluster.listReplicas(1).stream()).toList();
  private final List<Host> allWatchtowers =
      Stream.concat(watchtowers.stream(), cluster.listWatchtowers(1).stream()).toList();

  @Test
  void ledgerStopsAlthoughNoZoneCanSign() {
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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void completeLogRunsAfterAForkHasPassedIt(boolean hasRegistryFiles) {
    DiskImage complete = startFork();
    allWatchtowers.forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(5));
    if (!hasRegistryFiles) {
      allReplicas.forEach(host -> host.getDrive().deleteFile("/key-registry"));
    }
    startReplicasUntilLedgerStops();

    allWatchtowers.forEach(Host::restart);
    allReplicas.forEach(Host::restart);
    simulation.runFor(Duration.ofSeconds(1));
    assertLedgerRunsFrom(complete);
  }

  @Test
  void replicasAcceptNoVoidHead() {
    DiskImage complete = startFork();
    simulation.runFor(Duration.ofSeconds(5));
    startReplicasUntilLedgerStops();

    allWatchtowers.forEach(Host::start);
    assertLedgerRunsFrom(complete);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/bug-void-head-halts-restored-ledger.md",
      withExceptions = AssertionError.class)
  void watchtowersAcceptNoVoidHead() {
    DiskImage complete = startFork();
    allWatchtowers.forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(5));
    startReplicasUntilLedgerStops();

    assertLedgerRunsFrom(complete);
  }

  /** Stops every node, starts the ledger from a backup, and returns its complete disk. */
  private DiskImage startFork() {
    DiskImage backup = ledgerHost.getDrive().copyImage();
    cluster.deposit(bob.address, 700);
    ledger.runForBlocks(4);
    allReplicas.forEach(Host::crash);
    allWatchtowers.forEach(Host::crash);
    ledgerHost.crash();
    DiskImage complete = ledgerHost.getDrive().copyImage();
    ledgerHost.getDrive().restoreImage(backup);
    ledgerHost.start();
    return complete;
  }

  private void startReplicasUntilLedgerStops() {
    allReplicas.forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(ledgerHost.isRunning()).isFalse();
  }

  private void assertLedgerRunsFrom(DiskImage complete) {
    ledgerHost.getDrive().restoreImage(complete);
    ledgerHost.start();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(ledgerHost.listIoFailures()).hasSize(1);
    pay(bob, carol, 700);
  }
}
