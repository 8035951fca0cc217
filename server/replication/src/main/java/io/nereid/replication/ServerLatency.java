package io.nereid.replication;

import io.nereid.runtime.net.NodeId;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The service times of the replicas in one process. Leading is slower than following, so servers
 * are compared by their slowest replica. Thread-safe.
 */
public final class ServerLatency {
  private final Map<NodeId, Long> nanosByReplica = new ConcurrentHashMap<>();

  void recordServiceTime(NodeId replica, long nanos) {
    nanosByReplica.put(replica, nanos);
  }

  long getMaxNanos() {
    return nanosByReplica.values().stream().reduce(0L, Math::max);
  }
}
