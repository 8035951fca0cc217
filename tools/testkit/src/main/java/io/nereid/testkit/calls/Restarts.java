package io.nereid.testkit.calls;

import io.nereid.client.wallet.Payment;
import io.nereid.cluster.LocalCluster;
import io.nereid.protocol.core.Address;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** Measures how soon a killed replica serves again, and how soon a new leader is at full speed. */
final class Restarts {
  private static final int RESTART_COUNT = 3;
  private static final int SECONDS_BEFORE_KILL = 4;
  private static final int SECONDS_AFTER_KILL = 10;

  private final CallFixture fixture;
  private final LocalCluster cluster;

  Restarts(CallFixture fixture) {
    this.fixture = fixture;
    this.cluster = fixture.getCluster();
  }

  /** Times a follower from SIGKILL until it has caught up, and so may vote and lead. */
  void timeRestarts(CallTimer timer) {
    NodeId leader = cluster.waitForLeader(CallFixture.ZONE);
    int channelCount =
        Objects.requireNonNull(cluster.fetchStatuses(List.of(leader)).getFirst().status())
            .path("channel_count")
            .asInt();
    NodeId follower = listFollowers().getFirst();
    timer.timeCall(
        "replica restart",
        Timing.Interface.NODE,
        channelCount,
        RESTART_COUNT,
        _ -> restartReplica(follower),
        () -> Optional.of((double) cluster.getCpuTime(follower).toMillis()));
  }

  /**
   * Kills the leader under a closed-loop load on all zones. With {@code coldFollowers}, both
   * followers are restarted before the load, as in a rolling restart.
   */
  CallReport.Failover measureFailover(boolean coldFollowers, Address recipient) {
    if (coldFollowers) {
      listFollowers().forEach(this::restartReplica);
    }
    AtomicBoolean running = new AtomicBoolean(true);
    AtomicInteger finalCount = new AtomicInteger();
    Payment payment = new Payment(recipient, 1, "failover");
    CompletableFuture<Void> load =
        CompletableFuture.runAsync(
            () ->
                fixture.payWhile(
                    running::get, Integer.MAX_VALUE, _ -> payment, finalCount::addAndGet));
    try {
      List<Integer> before = sampleRates(finalCount, SECONDS_BEFORE_KILL);
      NodeId leader = cluster.waitForLeader(CallFixture.ZONE);
      cluster.kill(leader);
      List<Integer> after = sampleRates(finalCount, SECONDS_AFTER_KILL);
      running.set(false);
      load.join();
      restartReplica(leader);
      return new CallReport.Failover(coldFollowers, before, after);
    } finally {
      running.set(false);
    }
  }

  private static List<Integer> sampleRates(AtomicInteger counter, int seconds) {
    counter.set(0);
    List<Integer> rates = new ArrayList<>();
    while (rates.size() < seconds) {
      Waits.sleep(Duration.ofSeconds(1));
      rates.add(counter.getAndSet(0));
    }
    return rates;
  }

  private List<NodeId> listFollowers() {
    NodeId leader = cluster.waitForLeader(CallFixture.ZONE);
    return NodeId.listReplicas(CallFixture.ZONE).stream()
        .filter(node -> !node.equals(leader))
        .toList();
  }

  private void restartReplica(NodeId replica) {
    cluster.restart(replica);
    Waits.waitUntil(
        replica + " has caught up",
        () -> cluster.fetchStatuses(List.of(replica)).getFirst().isReady());
  }
}
