package io.nereid.ledger;

import static io.nereid.ledger.LedgerFixture.ZONE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Topologies;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of one copy that the replicated log does not see. */
class LedgerCopyFaultTest {
  private static final Topology SINGLE = Topologies.create(ZONE_COUNT, 3);
  private static final Topology COPIES = Topologies.addLedgerCopies(SINGLE);
  private static final Duration STEP_TIME = Duration.ofSeconds(10);

  private LedgerCluster cluster;

  /** The ledger is restarted too early, so the operator goes back to one process for a while. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void noHeightIsSignedTwiceAfterAnAbandonedSwitchToCopies(long seed) {
    cluster = new LedgerCluster(seed, SINGLE, LedgerOptions.DEFAULT);
    cluster.waitForBlocks(3);
    cluster.topology = COPIES;
    cluster.startCopy(NodeId.LEDGER_COPIES.get(1));
    cluster.ledger.restart();
    cluster.simulation.runFor(STEP_TIME);
    cluster.ledger.crash();
    cluster.startCopy(NodeId.LEDGER_COPIES.get(2));
    cluster.simulation.runFor(STEP_TIME);

    cluster.topology = SINGLE;
    try {
      cluster.ledger.start();
    } catch (RuntimeException | AssertionError refusal) {
      assertThat(refusal).rootCause().hasMessageContaining("three copies");
    }
    cluster.simulation.runFor(STEP_TIME);
    cluster.topology = COPIES;
    // No node shows its newest header before the next block.
    cluster.simulation.getNetwork().isolate(cluster.simulation.getHost(NodeId.ofWatchtower(0)));
    cluster.ledger.restart();
    cluster.simulation.runFor(STEP_TIME);
    cluster.simulation.getNetwork().heal();

    assertThat(cluster.signedHeads).map(LedgerHead::getHeight).doesNotHaveDuplicates();
    assertThat(NodeId.LEDGER_COPIES)
        .flatMap(it -> cluster.simulation.getHost(it).listIoFailures())
        .isEmpty();
    cluster.waitForBlocks(2);
    cluster.readChain();
  }

  /** A block takes a sync of the replicated log, and then one of the ledger's own file. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void blocksContinueWhenTheLeadersDiskHangs(int syncCount) {
    Host leader = startCopies();
    Duration hangTime = Duration.ofHours(1);
    // A real process measures this itself.
    leader
        .getEnvironment()
        .metrics()
        .registerHealthCheck(
            HealthCheck.DISK_STALLED,
            () -> leader.getDrive().getLatency().equals(hangTime) ? "a sync hangs" : null);
    AtomicInteger remainingCount = new AtomicInteger(syncCount);
    leader
        .getDrive()
        .addSyncObserver(
            _ -> {
              if (remainingCount.decrementAndGet() == 0) {
                leader.getDrive().setLatency(hangTime);
              }
            });

    long height = cluster.headers.lastKey();
    cluster.simulation.runUntil(
        () -> cluster.headers.lastKey() > height + 5, Duration.ofSeconds(60));
  }

  private Host startCopies() {
    cluster = new LedgerCluster(1, COPIES, LedgerOptions.DEFAULT);
    cluster.waitForBlocks(10);
    return NodeId.LEDGER_COPIES.stream()
        .map(cluster.simulation::getHost)
        .filter(it -> it.getMetrics().getValue("nereid_ledger_leader") == 1)
        .findFirst()
        .orElseThrow();
  }
}
