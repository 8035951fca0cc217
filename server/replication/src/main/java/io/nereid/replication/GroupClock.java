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

  /** A report ages by the local monotonic clock, so a silent peer's last one stays usable. */
  private record Report(long timeMillis, long receivedNanos) {}

  private final Map<NodeId, Report> reports = new HashMap<>();

  GroupClock(EventLoop loop) {
    this.loop = loop;
  }

  void recordReport(NodeId peer, long timeMillis) {
    reports.put(peer, new Report(timeMillis, loop.nanoTime()));
  }

  long getTimeMillis() {
    long[] times = readSortedTimes();
    return times[(times.length - 1) / 2];
  }

  long getEarliestTimeMillis() {
    return readSortedTimes()[0];
  }

  long getLatestTimeMillis() {
    return readSortedTimes()[reports.size()];
  }

  int getReportCount() {
    return reports.size();
  }

  private long[] readSortedTimes() {
    long nowNanos = loop.nanoTime();
    long[] times = new long[reports.size() + 1];
    int count = 0;
    for (Report report : reports.values()) {
      times[count++] =
          report.timeMillis + TimeUnit.NANOSECONDS.toMillis(nowNanos - report.receivedNanos);
    }
    times[count] = loop.currentTimeMillis();
    Arrays.sort(times);
    return times;
  }
}
