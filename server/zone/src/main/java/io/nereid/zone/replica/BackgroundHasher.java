package io.nereid.zone.replica;

import io.nereid.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Runs the deferred work of a group's zones on workers. Owned by the event loop. */
final class BackgroundHasher {
  /** The other workers are left to the signatures. */
  private static final int WORKER_DIVISOR = 4;

  private final EventLoop loop;
  private final Collection<Replica> zones;

  /** The calls that run on workers, or 1 while a start is scheduled. */
  private int runningCount;

  BackgroundHasher(EventLoop loop, Collection<Replica> zones) {
    this.loop = loop;
    this.zones = zones;
  }

  /** Starts in a later task, so that the messages of the last command are sent first. */
  void wake() {
    if (runningCount == 0) {
      runningCount = 1;
      loop.execute(this::finishCall);
    }
  }

  private void finishCall() {
    if (--runningCount > 0) {
      return;
    }
    List<Runnable> tasks = new ArrayList<>();
    zones.forEach(zone -> tasks.addAll(zone.takeDeferredWork()));
    int callCount = Math.min(tasks.size(), Math.max(1, loop.getWorkerCount() / WORKER_DIVISOR));
    runningCount = callCount;
    for (int call = 0; call < callCount; call++) {
      List<Runnable> part =
          tasks.subList(call * tasks.size() / callCount, (call + 1) * tasks.size() / callCount);
      loop.compute(
          () -> {
            part.forEach(Runnable::run);
            return part;
          },
          _ -> finishCall());
    }
  }
}
