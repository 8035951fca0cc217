package io.nereid.runtime.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** Passes on a listener's connections, which no loop has yet. Owned by the listener's loop. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Acceptor extends ChannelInboundHandlerAdapter {
  private static final Duration FAILURE_PAUSE = Duration.ofSeconds(1);

  private final Consumer<Channel> receiver;

  /** {@code receiver} must pass each connection to {@link Sockets#register}, or close it. */
  Acceptor(Consumer<Channel> receiver) {
    this.receiver = receiver;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    receiver.accept((Channel) message);
  }

  /** Pauses after a failed accept, such as one without a free descriptor, instead of spinning. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LoggerFactory.getLogger(Acceptor.class).warn("Could not accept: {}", cause.toString());
    ChannelConfig listener = context.channel().config();
    if (listener.isAutoRead()) {
      listener.setAutoRead(false);
      context
          .executor()
          .schedule(
              () -> listener.setAutoRead(true), FAILURE_PAUSE.toNanos(), TimeUnit.NANOSECONDS);
    }
  }
}
