package io.nereid.runtime.netty;
import java.util.function.IntSupplier;
import java.util.Deque;
import java.util.ArrayDeque;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * Passes a listener's connections to their event loops. In an overload they wait here before their
 * handshake, without any retransmission. The newest goes first, since its client is still waiting
 * (journal/gateways.md). Owned by the listener's loop.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Acceptor extends ChannelInboundHandlerAdapter {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);
  private static final int MAX_ADMISSIONS_PER_POLL = 8;

  /** So that the admitted clients cannot keep all others out. */
  private static final long MAX_ADMISSION_GAP_NANOS = Duration.ofMillis(10).toNanos();

  /** The Java SDK's timeout for a handshake. */
  private static final long MAX_WAIT_NANOS = Duration.ofSeconds(10).toNanos();

  private static final Duration FAILURE_PAUSE = Duration.ofSeconds(1);

  /**
   * Where connections are served.
   *
   * @param onAccept runs on {@code loop}
   * @param isBacklogged tells any thread whether {@code loop} is behind with its input
   */
  record Target(NettyEventLoop loop, Consumer<Channel> onAccept, BooleanSupplier isBacklogged) {}

  private record Waiting(Channel channel, long acceptTime) {}

  private final NettyEventLoop loop;
  private final Supplier<Target> selector;
  private final AcceptPacer pacer;
  private final IntSupplier maxWaitingCount;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private long lastAdmissionTime;
  private boolean isPollScheduled;

  /** {@code selector} returns a backlogged target only if it has no other. */
  Acceptor(NettyEventLoop loop, Supplier<Target> selector, AcceptPacer pacer, IntSupplier maxWaitingCount) {
    this.loop = loop;
    this.selector = selector;
    this.pacer = pacer;
    this.maxWaitingCount = maxWaitingCount;
    this.lastAdmissionTime = loop.nanoTime();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    waiting.add(new Waiting((Channel) message, loop.nanoTime()));
    admitConnections(1);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    while (!waiting.isEmpty()) {
      resetOldest();
    }
  }

  /** Pauses after a failed accept, such as one without a free descriptor, instead of spinning. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LoggerFactory.getLogger(Acceptor.class).warn("Could not accept: {}", cause.toString());
    ChannelConfig config = context.channel().config();
    if (config.isAutoRead()) {
      config.setAutoRead(false);
      loop.schedule(FAILURE_PAUSE, () -> config.setAutoRead(true));
    }
  }

  private void admitConnections(int maxCount) {
    int admittedCount = 0;
    while (admittedCount < maxCount && !waiting.isEmpty() && tryAdmitNewest()) {
      admittedCount++;
    }
    while (!waiting.isEmpty()
        && (waiting.size() > maxWaitingCount.getAsInt()
            || loop.nanoTime() - waiting.getFirst().acceptTime > MAX_WAIT_NANOS)) {
      resetOldest();
    }
    if (!waiting.isEmpty() && !isPollScheduled) {
      isPollScheduled = true;
      loop.schedule(
          POLL_INTERVAL,
          () -> {
            isPollScheduled = false;
            admitConnections(MAX_ADMISSIONS_PER_POLL);
          });
    }
  }

  private boolean tryAdmitNewest() {
    long now = loop.nanoTime();
    Target target = selector.get();
    if ((target.isBacklogged.getAsBoolean() && now - lastAdmissionTime < MAX_ADMISSION_GAP_NANOS)
        || !pacer.tryAccept(now)) {
      return false;
    }
    lastAdmissionTime = now;
    Channel accepted = waiting.removeLast().channel;
    accepted
        .pipeline()
        .addLast(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel channel) {
                channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
                target.loop.runGuarded(() -> target.onAccept.accept(channel));
              }
            });
    target.loop.getExecutor().register(accepted);
    return true;
  }

  private void resetOldest() {
    Channel unregistered = waiting.removeFirst().channel;
    TcpOptions.resetOnClose(unregistered);
    unregistered.unsafe().closeForcibly();
  }
}
