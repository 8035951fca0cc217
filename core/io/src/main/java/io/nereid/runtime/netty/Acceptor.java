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
import org.jspecify.annotations.Nullable;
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
  private final @Nullable AcceptShedder shedder;
  private BooleanSupplier isBacklogged = () -> false;
  private int batchSize;

  /** Without a {@code shedder}, no connection is refused. */
  Acceptor(Supplier<Target> selector, @Nullable AcceptShedder shedder) {
    this.selector = selector;
    this.shedder = shedder;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel accepted = (Channel) message;
    batchSize++;
    if (shedder != null && shedder.isShedding() && isBacklogged.getAsBoolean()) {
      shedder.recordReset();
      TcpOptions.resetOnClose(accepted);
      accepted.unsafe().closeForcibly();
      return;
    }
    admit(accepted);
    if (shedder != null) {
      shedder.recordAdmission();
    }
    if (isBacklogged.getAsBoolean() && (shedder == null || !shedder.isShedding())) {
      int[] pauseCount = {0};
      pauseAccepting(
          context,
          BACKLOG_PAUSE,
          () -> ++pauseCount[0] < MAX_BACKLOG_PAUSES && isBacklogged.getAsBoolean());
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (shedder != null && !context.channel().config().isAutoRead()) {
      shedder.recordPause();
    } else if (shedder != null && batchSize < AcceptLimit.MAX_ACCEPTS_PER_ITERATION) {
      shedder.recordEmptyBacklog();
    }
    batchSize = 0;
  }

  private void admit(Channel accepted) {
    Target target = selector.get();
    isBacklogged = target.isBacklogged;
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
