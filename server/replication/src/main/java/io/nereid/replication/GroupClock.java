package io.nereid.replication;

import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.NodeId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The median of the three replicas' wall clocks, which one wrong clock cannot move. */
final class GroupClock {
  private final EventLoop loop;

  /** Relative to the local monotonic clock, so a silent peer's last report stays usable. */
  private final Map<NodeId, Long> peerOffsetMillis = new HashMap<>();

  GroupClock(EventLoop loop) {
    this.loop = loop;
  }

  void recordReport(NodeId peer, long timeMillis) {
    peerOffsetMillis.put(peer, timeMillis - getMonotonicMillis());
  }

  long getTimeMillis() {
    long monotonicMillis = getMonotonicMillis();
    long[] times = new long[peerOffsetMillis.size() + 1];
    int count = 0;
    for (long offset : peerOffsetMillis.values()) {
      times[count++] = monotonicMillis + offset;
    }
    times[count] = loop.currentTimeMillis();
    Arrays.sort(times);
    return times[count / 2];
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(loop.nanoTime());
  }
}
