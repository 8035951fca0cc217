package io.nereid.testkit.load;

import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.runtime.netty.NettyHttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The event loops of the visits. Few busy loops take much less CPU than many that wake for each
 * event, so it uses only as many as their CPU time and backlog call for (journal/visit-cost.md).
 */
final class VisitLoops implements AutoCloseable {
  /** One loop, and the source of its visits' connections. */
  record Member(NettyEventLoop thread, SharedLoop loop, Supplier<NettyHttpClient> clientFactory) {}

  private static final double TARGET_UTILIZATION = 0.6;
  private static final long SAMPLE_PERIOD_NANOS = Duration.ofMillis(100).toNanos();

  /** The weight of a sample. Following the peaks instead kept half as many loops again in use. */
  private static final double SMOOTHING = 0.05;

  /** A loop that waits for a core is backlogged although its CPU time is low. */
  private static final long MAX_START_WAIT_NANOS = Duration.ofMillis(100).toNanos();

  private final List<Member> members = new ArrayList<>();
  private long sampleTime = System.nanoTime();
  private long sampledCpuNanos;

  /** Starts at the maximum, since cold code is slow. */
  private double busyLoopCount;

  private int nextIndex;

  VisitLoops(int maxCount, @Nullable String caCertificate, Consumer<Throwable> failureHandler) {
    for (int index = 0; index < maxCount; index++) {
      NettyEventLoop thread = NettyEventLoop.start("visits-" + index, 1, failureHandler);
      SharedLoop loop = new SharedLoop(thread);
      members.add(
          new Member(
              thread,
              loop,
              NettyHttpClient.createIsolatedFactory(
                  thread, caCertificate, loop::executeInBackground)));
    }
    busyLoopCount = maxCount * TARGET_UTILIZATION;
  }

  List<Member> getMembers() {
    return members;
  }

  /** Returns the index of the loop for the next visit. Must always be called on one thread. */
  int selectLoop() {
    long now = System.nanoTime();
    if (now - sampleTime >= SAMPLE_PERIOD_NANOS) {
      long cpuNanos = members.stream().mapToLong(it -> it.thread.getCpuNanos()).sum();
      double sample = (double) (cpuNanos - sampledCpuNanos) / (now - sampleTime);
      busyLoopCount += SMOOTHING * (sample - busyLoopCount);
      if (members.stream().mapToLong(it -> it.loop.takeMaxIdleWaitNanos()).max().orElse(0)
          > MAX_START_WAIT_NANOS) {
        busyLoopCount = Math.min(2 * busyLoopCount, members.size() * TARGET_UTILIZATION);
      }
      sampleTime = now;
      sampledCpuNanos = cpuNanos;
    }
    long activeCount = (long) Math.ceil(busyLoopCount / TARGET_UTILIZATION);
    nextIndex = (nextIndex + 1) % Math.clamp(activeCount, 1, members.size());
    return nextIndex;
  }

  @Override
  public void close() {
    members.forEach(member -> member.thread.close());
  }
}
