package io.nereid.runtime.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Gives HTTP input a time budget per loop iteration, so that a flood cannot starve timers and
 * node-to-node messages. Connections over the budget take turns in later iterations.
 */
final class InputScheduler {
  private static final long MIN_BUDGET_NANOS = Duration.ofMillis(4).toNanos();
  private static final long MAX_BUDGET_NANOS = Duration.ofMillis(64).toNanos();
  private static final long MAX_QUEUE_DELAY_NANOS = Duration.ofMillis(10).toNanos();

  private final NettyEventLoop loop;
  private final Deque<Gate> waitingGates = new ArrayDeque<>();
  private long budgetNanos = MIN_BUDGET_NANOS;
  private long lastResetNanos;
  private long spentNanos;
  private boolean isResetScheduled;

  /** Whether connections waited at the last reset, so that the loop has not been idle since. */
  private boolean hadWaitingGates;

  private volatile boolean isBacklogged;

  InputScheduler(NettyEventLoop loop) {
    this.loop = loop;
  }

  /** Returns true if held input has waited too long for its turn. Thread-safe. */
  boolean isBacklogged() {
    return isBacklogged;
  }

  private void runMetered(Gate gate) {
    if (!isResetScheduled) {
      isResetScheduled = true;
      loop.getExecutor().executeAfterEventLoopIteration(this::resetBudget);
    }
    long start = loop.nanoTime();
    gate.forwardInput();
    spentNanos += loop.nanoTime() - start;
  }

  /**
   * While connections wait, input gets as much time as the rest of the last iteration took. With a
   * fixed budget, its share would vanish as the iterations of a busy node grow longer.
   */
  private void resetBudget() {
    long now = loop.nanoTime();
    long otherNanos = hadWaitingGates ? now - lastResetNanos - spentNanos : 0;
    budgetNanos = Math.clamp(otherNanos, MIN_BUDGET_NANOS, MAX_BUDGET_NANOS);
    lastResetNanos = now;
    hadWaitingGates = !waitingGates.isEmpty();
    isBacklogged =
        hadWaitingGates && now - waitingGates.element().queueTime > MAX_QUEUE_DELAY_NANOS;
    isResetScheduled = false;
    spentNanos = 0;
    if (hadWaitingGates) {
      loop.execute(this::resumeGates);
    }
  }

  private void resumeGates() {
    while (spentNanos < budgetNanos && !waitingGates.isEmpty()) {
      runMetered(waitingGates.remove());
    }
  }

  /** The first handler of a connection. It holds raw input, so TLS and parsing are metered too. */
  final class Gate extends ChannelDuplexHandler {
    private final Channel channel;
    private final Runnable onInput;
    private final Deque<Object> input = new ArrayDeque<>(2);
    private long queueTime;
    private boolean isPaused;
    private boolean hasInputEnded;

    Gate(Channel channel, Runnable onInput) {
      this.channel = channel;
      this.onInput = onInput;
      // Netty would otherwise close the socket at the client's FIN, and drop the held input.
      channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    }

    /** Stops or resumes reading from the socket. */
    void setPaused(boolean paused) {
      isPaused = paused;
      updateAutoRead();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      input.add(bytes);
      if (input.size() > 1) {
        updateAutoRead();
      } else if (spentNanos < budgetNanos && waitingGates.isEmpty()) {
        runMetered(this);
      } else {
        queueTime = loop.nanoTime();
        waitingGates.add(this);
      }
    }

    /** Decoders ask for more input regardless of auto-read, which would defeat the pause. */
    @Override
    public void read(ChannelHandlerContext context) {
      if (channel.config().isAutoRead()) {
        context.read();
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      // forwardInput signals completion.
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof ChannelInputShutdownEvent) {
        hasInputEnded = true;
        reportEndIfDrained(context);
      } else {
        context.fireUserEventTriggered(event);
      }
    }

    private void reportEndIfDrained(ChannelHandlerContext context) {
      if (hasInputEnded && input.isEmpty()) {
        context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
      }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      input.forEach(ReferenceCountUtil::release);
      input.clear();
    }

    private void forwardInput() {
      ChannelHandlerContext context = channel.pipeline().context(this);
      if (context != null) {
        onInput.run();
        while (!input.isEmpty()) {
          context.fireChannelRead(input.remove());
        }
        context.fireChannelReadComplete();
        updateAutoRead();
        reportEndIfDrained(context);
      }
    }

    /** One held buffer does not pause, which spares a typical request two epoll_ctl calls. */
    private void updateAutoRead() {
      // Netty removes a paused socket from epoll at its end of input, and then fails to resume it.
      if (!hasInputEnded) {
        channel.config().setAutoRead(!isPaused && input.size() < 2);
      }
    }
  }
}
