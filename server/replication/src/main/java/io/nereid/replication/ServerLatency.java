package io.nereid.replication;

import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What the replicas in one process know about their server. Leading is slower than following, so
 * servers are compared by their slowest replica. Thread-safe.
 */
public final class ServerLatency {
  /**
   * The others' service times show one handover's effect before the next, so groups do not move as
   * a herd. All must still leave a slow server within 5 s.
   */
  private static final long HANDOVER_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** What a real process can measure. Thread-safe. */
  public interface Probe {
    /** Returns the process's CPU time, divided by the number of its cores. */
    long getCpuNanosPerCore();

    /** Returns how late an otherwise idle thread has lately been woken, if that is measured. */
    default OptionalLong findLatenessNanos() {
      return OptionalLong.empty();
    }
  }

  private final Map<NodeId, Long> nanosByReplica = new ConcurrentHashMap<>();
  private final Set<NodeId> leaders = ConcurrentHashMap.newKeySet();
  private final Probe probe;
  private @Nullable Long lastHandoverNanos;

  /** For a process whose CPU time is unknown. */
  public ServerLatency() {
    this(() -> 0);
  }

  public ServerLatency(Probe probe) {
    this.probe = probe;
  }

  void recordServiceTime(NodeId replica, long nanos) {
    nanosByReplica.put(replica, nanos);
  }

  long getMaxNanos() {
    return nanosByReplica.values().stream().reduce(0L, Math::max);
  }

  Probe getProbe() {
    return probe;
  }

  void setLeading(NodeId replica, boolean isLeading) {
    if (isLeading) {
      leaders.add(replica);
    } else {
      leaders.remove(replica);
    }
  }

  int countLeaders() {
    return leaders.size();
  }

  /** Returns false if a leader of this server has just left it for its slowness or its load. */
  synchronized boolean tryStartHandover(long nowNanos) {
    if (lastHandoverNanos != null && nowNanos - lastHandoverNanos < HANDOVER_INTERVAL_NANOS) {
      return false;
    }
    lastHandoverNanos = nowNanos;
    return true;
  }
}
