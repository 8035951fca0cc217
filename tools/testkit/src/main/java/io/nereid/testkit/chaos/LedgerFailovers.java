package io.nereid.testkit.chaos;

import io.nereid.runtime.health.NodeStatus;
import io.nereid.runtime.net.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Finds the leader of a ledger with copies, and times its successor. Calls block. */
public final class LedgerFailovers {
  private static final long MAX_FAILOVER_MILLIS = 10_000;

  private LedgerFailovers() {}

  public static NodeId waitForLeader(ChaosRun run) {
    return waitForLeader(run, NodeId.LEDGER_COPIES, 0).name();
  }

  /**
   * Requires that a survivor of {@code lostCopy} makes a block within 10 s of {@code lossTime}.
   * That block follows every one that the lost copy may have committed.
   */
  public static void checkFailover(ChaosRun run, NodeId lostCopy, long lossTime) {
    List<NodeId> survivors = listSurvivors(lostCopy);
    long inheritedHeight = getHeight(waitForLeader(run, survivors, 0));
    run.recordMeasurement("longest_ledger_election_ms", Waits.measureMillis(lossTime));
    waitForLeader(run, survivors, inheritedHeight + 1);
    long millis = Waits.measureMillis(lossTime);
    run.printProgress(
        "the ledger made a block %d ms after the loss of %s".formatted(millis, lostCopy));
    run.recordMeasurement("longest_ledger_failover_ms", millis);
    run.requireTiming(
        millis <= MAX_FAILOVER_MILLIS,
        "LedgerFailover",
        "the ledger's next block came after %d ms, expected at most %d"
            .formatted(millis, MAX_FAILOVER_MILLIS));
  }

  /** Waits until a survivor of {@code lostCopy} has made a new block. */
  public static void waitForNextBlock(ChaosRun run, NodeId lostCopy) {
    List<NodeId> survivors = listSurvivors(lostCopy);
    waitForLeader(run, survivors, getHeight(waitForLeader(run, survivors, 0)) + 1);
  }

  private static List<NodeId> listSurvivors(NodeId lostCopy) {
    return NodeId.LEDGER_COPIES.stream().filter(it -> !it.equals(lostCopy)).toList();
  }

  private static NodeStatus waitForLeader(ChaosRun run, List<NodeId> copies, long minHeight) {
    List<NodeStatus> leaders = new ArrayList<>();
    Waits.waitUntil(
        "a leader of the ledger among " + copies + " at block " + minHeight,
        () ->
            leaders.addAll(
                run.getCluster().fetchStatuses(copies).stream()
                    .filter(it -> it.isLeader() && getHeight(it) >= minHeight)
                    .toList()));
    return leaders.getFirst();
  }

  private static long getHeight(NodeStatus node) {
    return Objects.requireNonNull(node.status()).path("height").asLong();
  }
}
