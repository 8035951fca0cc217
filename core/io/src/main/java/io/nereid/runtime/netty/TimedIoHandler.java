package io.nereid.runtime.netty;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Measures the time that an event loop does not spend waiting for events. Unlike CPU time, that
 * includes the time for which the loop's thread was preempted.
 */
final class TimedIoHandler implements IoHandler {
  private final IoHandler target;
  private final AtomicLong busyNanos;
  private final Context context = new Context();
  private long returnTime = System.nanoTime();

  /** Adds to {@code busyNanos} in each iteration. */
  TimedIoHandler(IoHandler target, AtomicLong busyNanos) {
    this.target = target;
    this.busyNanos = busyNanos;
  }

  @Override
  public int run(IoHandlerContext loopContext) {
    busyNanos.addAndGet(System.nanoTime() - returnTime);
    context.loopContext = loopContext;
    context.activeNanos = 0;
    int eventCount = target.run(context);
    returnTime = System.nanoTime();
    busyNanos.addAndGet(context.activeNanos);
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
