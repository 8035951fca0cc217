package io.nereid.runtime.netty;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Measures the time that an event loop does not spend waiting for events. Unlike CPU time, that
 * includes the time for which the loop's thread was preempted. It can also space the loop's polls.
 */
final class TimedIoHandler implements IoHandler {
  private final IoHandler target;
  private final AtomicLong busyNanos;
  private final AtomicLong pollIntervalNanos;
  private final Context context = new Context();
  private long returnTime = System.nanoTime();

  /** When the last poll returned its events. */
  private long pollTime = returnTime;

  /** Adds to {@code busyNanos}, and reads {@code pollIntervalNanos}, in each iteration. */
  TimedIoHandler(IoHandler target, AtomicLong busyNanos, AtomicLong pollIntervalNanos) {
    this.pollIntervalNanos = pollIntervalNanos;
    this.target = target;
    this.busyNanos = busyNanos;
  }

  @Override
  public int run(IoHandlerContext loopContext) {
    long now = System.nanoTime();
    busyNanos.addAndGet(now - returnTime);
    long remainingNanos = pollIntervalNanos.get() - (now - pollTime);
    if (remainingNanos > 0 && loopContext.canBlock()) {
      LockSupport.parkNanos(remainingNanos);
    }
    context.loopContext = loopContext;
    context.activeNanos = 0;
    int eventCount = target.run(context);
    returnTime = System.nanoTime();
    busyNanos.addAndGet(context.activeNanos);
    pollTime = returnTime - context.activeNanos;
    return eventCount;
  }

  @Override
  public void initialize() {
    returnTime = System.nanoTime();
    target.initialize();
  }

  @Override
  public void prepareToDestroy() {
    target.prepareToDestroy();
  }

  @Override
  public void destroy() {
    target.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return target.register(handle);
  }

  @Override
  public void wakeup() {
    target.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return target.isCompatible(handleType);
  }

  private static final class Context implements IoHandlerContext {
    @Nullable IoHandlerContext loopContext;
    long activeNanos;

    @Override
    public boolean canBlock() {
      return Objects.requireNonNull(loopContext).canBlock();
    }

    @Override
    public long delayNanos(long currentTimeNanos) {
      return Objects.requireNonNull(loopContext).delayNanos(currentTimeNanos);
    }

    @Override
    public long deadlineNanos() {
      return Objects.requireNonNull(loopContext).deadlineNanos();
    }

    @Override
    public boolean shouldReportActiveIoTime() {
      return true;
    }

    @Override
    public void reportActiveIoTime(long nanos) {
      activeNanos += nanos;
    }
  }
}
