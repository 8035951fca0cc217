package io.nereid.replication;

import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;

/**
 * Detects that this replica's machine is slower than its peers'. The service time is the mean
 * duration of a sync or the mean lateness of a tick, whichever is greater
 * (journal/slow-servers.md).
 */
final class ServiceTimes {
  /** Until then a process is slow from compiling its code, as its successor would be. */
  static final Duration WARM_UP = Duration.ofSeconds(30);

  private static final long WINDOW_NANOS = Duration.ofMillis(500).toNanos();

  /** A slow window adds one to the score, and any other subtracts one. */
  private static final int SLOW_SCORE = 5;

  /** A preferred leader stays this much longer than one that belongs to another server. */
  private static final int GUEST_LEAD_WINDOWS = 2;

  /** Bounds the elections that a replica with a flapping route causes by taking over early. */
  private static final long MIN_RELIEF_INTERVAL_NANOS = Duration.ofMinutes(5).toNanos();

  private static final int SLOW_FACTOR = 3;
  private static final long SLOW_MARGIN_NANOS = Duration.ofMillis(10).toNanos();

  private static final long MIN_BACKOFF_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long MAX_BACKOFF_NANOS = Duration.ofHours(1).toNanos();
  private static final int BACKOFF_FACTOR = 8;
  private static final long HOST_MARGIN_NANOS = Duration.ofMillis(1).toNanos() / 2;

  private final EventLoop loop;
  private final NodeId localNode;
  private final long startNanos;
  private final ServerLatency server;
  private final Map<NodeId, Message.Status> reports = new HashMap<>();
  private final Map<NodeId, Long> peerStartNanos = new HashMap<>();

  private LongSummaryStatistics syncNanos = new LongSummaryStatistics();
  private LongSummaryStatistics latenessNanos = new LongSummaryStatistics();
  private long windowStartNanos;
  private long windowStartCpuNanos;
  private long windowStartProcessNanos;
  private long serviceNanos;
  private long nextReliefNanos;

  /**
   * How late an idle thread is woken here. Unlike the service time, it omits this loop's own queue.
   */
  private long hostNanos;

  private boolean isDiskSlow;

  private int score;
  private int slowWindowCount;

  // A starved machine may look healthy as a follower, so it reports its time as a leader for a
  // while.
  private long lastSlowServiceNanos;
  private long backoffNanos;
  private long backoffEndNanos;

  ServiceTimes(EventLoop loop, NodeId localNode, ServerLatency server) {
    this.localNode = localNode;
    this.server = server;
    this.loop = loop;
    startNanos = loop.nanoTime();
    windowStartNanos = startNanos;
    windowStartCpuNanos = loop.getCpuNanos();
    windowStartProcessNanos = server.getProbe().getCpuNanosPerCore();
    backoffEndNanos = windowStartNanos;
    nextReliefNanos = startNanos;
  }

  void recordSync(long nanos) {
    syncNanos.accept(nanos);
  }

  void recordTick(long lateNanos) {
    latenessNanos.accept(lateNanos);
    if (loop.nanoTime() - windowStartNanos >= WINDOW_NANOS) {
      closeWindow();
    }
  }

  void recordReport(NodeId peer, Message.Status status) {
    reports.put(peer, status);
  }

  void recordRestart(NodeId peer) {
    peerStartNanos.put(peer, loop.nanoTime());
  }

  long getServerNanos() {
    return server.getMaxNanos();
  }

  long getHostNanos() {
    return hostNanos;
  }

  long getSlowNanos() {
    return isBackingOff() ? lastSlowServiceNanos : 0;
  }

  long getReportedNanos() {
    return Math.max(getServerNanos(), getSlowNanos());
  }

  /**
   * Returns those of {@code followers} that should take over now because this replica stays slow,
   * and then starts its backoff. Of a server's leaders, those that belong elsewhere leave first.
   */
  List<NodeId> takeSuccessors(List<NodeId> followers, boolean isPreferred) {
    boolean awaitsOthers =
        isPreferred
            && server.countLeaders() > 1
            && slowWindowCount < SLOW_SCORE + GUEST_LEAD_WINDOWS;
    List<NodeId> faster =
        score == SLOW_SCORE && !awaitsOthers ? listFasterPeers(followers) : List.of();
    if (faster.isEmpty() || !server.tryStartHandover(loop.nanoTime())) {
      return List.of();
    }
    startBackoff();
    int fewestLeaders = faster.stream().mapToInt(this::getLeaderCount).min().orElseThrow();
    return faster.stream().filter(peer -> getLeaderCount(peer) == fewestLeaders).toList();
  }

  void setLeading(boolean isLeading) {
    server.setLeading(localNode, isLeading);
  }

  int countServerLeaders() {
    return server.countLeaders();
  }

  /** Returns whether this server, which has just started, won the elections of several groups. */
  boolean hasSurplusAtStart() {
    return server.countLeaders() > 1 && !isWarm();
  }

  /**
   * Returns whether {@code peer} should take over now, to relieve this server. That requires a warm
   * process that leads at least two groups fewer, and is not much slower than this one.
   */
  boolean tryStartRelief(NodeId peer) {
    Message.Status report = reports.get(peer);
    long now = loop.nanoTime();
    boolean isDue =
        report != null
            && server.countLeaders() - report.leaderCount() >= 2
            && report.slowNanos() == 0
            && !isMuchSlower(report.serviceNanos(), getServerNanos())
            && now - peerStartNanos.getOrDefault(peer, startNanos) >= WARM_UP.toNanos()
            && now - nextReliefNanos >= 0
            && server.tryStartHandover(now);
    if (isDue) {
      nextReliefNanos = now + MIN_RELIEF_INTERVAL_NANOS;
    }
    return isDue;
  }

  private boolean isWarm() {
    return loop.nanoTime() - startNanos >= WARM_UP.toNanos();
  }

  private int getLeaderCount(NodeId peer) {
    return Objects.requireNonNull(reports.get(peer)).leaderCount();
  }

  boolean isPeerSlow(NodeId peer) {
    long fastestNanos =
        reports.values().stream()
            .map(ServiceTimes::getWorstNanos)
            .reduce(getServerNanos(), Math::min);
    return reports.containsKey(peer)
        && isMuchSlower(getWorstNanos(reports.get(peer)), fastestNanos);
  }

  /** Records a handover for slowness. The backoff grows if the last one ended within an hour. */
  private void startBackoff() {
    score = 0;
    if (!isBackingOff()) {
      long priorNanos = loop.nanoTime() - backoffEndNanos < MAX_BACKOFF_NANOS ? backoffNanos : 0;
      backoffNanos = Math.clamp(BACKOFF_FACTOR * priorNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
      backoffEndNanos = loop.nanoTime() + backoffNanos;
    }
  }

  private boolean isBackingOff() {
    return loop.nanoTime() - backoffEndNanos < 0;
  }

  private void closeWindow() {
    long now = loop.nanoTime();
    long cpuNanos = loop.getCpuNanos();
    serviceNanos = (long) Math.max(syncNanos.getAverage(), latenessNanos.getAverage());
    server.recordServiceTime(localNode, serviceNanos);
    hostNanos = server.getProbe().findLatenessNanos().orElse((long) latenessNanos.getAverage());
    // A sync's time includes a wait for this loop.
    isDiskSlow = isMuchSlower((long) syncNanos.getAverage(), (long) latenessNanos.getAverage());
    long processNanos = server.getProbe().getCpuNanosPerCore();
    // A loop that gets most of a core, or a process that gets most of its cores, is slow from its
    // load, which would follow the leadership.
    long busyNanos =
        Math.max(cpuNanos - windowStartCpuNanos, processNanos - windowStartProcessNanos);
    boolean isBusy = busyNanos > (now - windowStartNanos) / 2;
    boolean isSlow = isWarm() && !isBusy && !listFasterPeers(reports.keySet()).isEmpty();
    score = Math.clamp(score + (isSlow ? 1L : -1L), 0, SLOW_SCORE);
    slowWindowCount = score == 0 ? 0 : slowWindowCount + 1;
    if (isSlow && !isBackingOff()) {
      lastSlowServiceNanos = serviceNanos;
    }
    syncNanos = new LongSummaryStatistics();
    latenessNanos = new LongSummaryStatistics();
    windowStartNanos = now;
    windowStartCpuNanos = cpuNanos;
    windowStartProcessNanos = processNanos;
  }

  /**
   * A peer that was slow as a leader may have recovered, so it is the last resort. A replica uses
   * that only outside its own backoff, or three starved ones would hand over in a circle.
   */
  private List<NodeId> listFasterPeers(Collection<NodeId> peers) {
    List<NodeId> faster = filterFaster(peers, ServiceTimes::getWorstNanos);
    return faster.isEmpty() && !isBackingOff()
        ? filterFaster(peers, Message.Status::serviceNanos)
        : faster;
  }

  /**
   * The cause must be this machine, since a load would follow the leadership. Each group that a
   * peer leads beyond one raises the bar, since it would be slower with more.
   */
  private List<NodeId> filterFaster(Collection<NodeId> peers, ToLongFunction<Message.Status> time) {
    return peers.stream()
        .filter(
            peer ->
                reports.containsKey(peer)
                    && (isDiskSlow
                        || hostNanos > 2 * reports.get(peer).hostNanos() + HOST_MARGIN_NANOS)
                    && isMuchSlower(
                        serviceNanos / Math.max(1, getLeaderCount(peer)),
                        time.applyAsLong(reports.get(peer))))
        .toList();
  }

  private static long getWorstNanos(Message.Status report) {
    return Math.max(report.serviceNanos(), report.slowNanos());
  }

  private static boolean isMuchSlower(long nanos, long otherNanos) {
    return nanos > SLOW_FACTOR * otherNanos + SLOW_MARGIN_NANOS;
  }
}
