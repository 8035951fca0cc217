package io.nereid.runtime.netty;

import io.netty.channel.Channel;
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

/** Passes a listener's connections to their event loops. Owned by the listener's loop. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Acceptor extends ChannelInboundHandlerAdapter {
  private static final Duration BACKLOG_PAUSE = Duration.ofMillis(2);

  /** A listener that stays backlogged accepts one connection after this many pauses. */
  private static final int MAX_BACKLOG_PAUSES = 10;

  private static final Duration FAILURE_PAUSE = Duration.ofSeconds(1);

  /**
   * Where connections are served.
   *
   * @param onAccept runs on {@code loop}
   * @param isBacklogged tells the listener's loop whether the next connection should wait
   */
  record Target(NettyEventLoop loop, Consumer<Channel> onAccept, BooleanSupplier isBacklogged) {}

  private final Supplier<Target> selector;

  Acceptor(Supplier<Target> selector) {
    this.selector = selector;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Target target = selector.get();
    Channel accepted = (Channel) message;
    accepted.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    accepted
        .pipeline()
        .addLast(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel channel) {
                target.loop.runGuarded(() -> target.onAccept.accept(channel));
              }
            });
    target.loop.getExecutor().register(accepted);
    // New clients then wait in the kernel at no cost. A refusal would bring them back at once.
    if (target.isBacklogged.getAsBoolean()) {
      int[] pauseCount = {0};
      pauseAccepting(
          context,
          BACKLOG_PAUSE,
          () -> ++pauseCount[0] < MAX_BACKLOG_PAUSES && target.isBacklogged.getAsBoolean());
    }
  }

  /** Pauses after a failed accept, such as one without a free descriptor, instead of spinning. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LoggerFactory.getLogger(Acceptor.class).warn("Could not accept: {}", cause.toString());
    pauseAccepting(context, FAILURE_PAUSE, () -> false);
  }

  private static void pauseAccepting(
      ChannelHandlerContext context, Duration duration, BooleanSupplier isRepeated) {
    if (context.channel().config().isAutoRead()) {
      context.channel().config().setAutoRead(false);
      scheduleResumption(context, duration, isRepeated);
    }
  }

  private static void scheduleResumption(
      ChannelHandlerContext context, Duration delay, BooleanSupplier isRepeated) {
    Runnable resume =
        () -> {
          if (isRepeated.getAsBoolean()) {
            scheduleResumption(context, delay, isRepeated);
          } else {
            context.channel().config().setAutoRead(true);
          }
        };
    context.executor().schedule(resume, delay.toNanos(), TimeUnit.NANOSECONDS);
  }
}
