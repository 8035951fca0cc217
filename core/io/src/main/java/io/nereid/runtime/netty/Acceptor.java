package io.nereid.runtime.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** Deals a listener's connections to event loops in turn. Owned by the listener's loop. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Acceptor extends ChannelInboundHandlerAdapter {
  private final List<Map.Entry<NettyEventLoop, Consumer<Channel>>> targets;
  private int nextIndex;

  Acceptor(Map<NettyEventLoop, Consumer<Channel>> targets) {
    this.targets = List.copyOf(targets.entrySet());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Map.Entry<NettyEventLoop, Consumer<Channel>> target = targets.get(nextIndex);
    nextIndex = (nextIndex + 1) % targets.size();
    Channel accepted = (Channel) message;
    accepted.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    accepted
        .pipeline()
        .addLast(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel channel) {
                target.getKey().runGuarded(() -> target.getValue().accept(channel));
              }
            });
    target.getKey().getExecutor().register(accepted);
  }

  /** Pauses after a failed accept, such as one without a free descriptor, instead of spinning. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ChannelConfig config = context.channel().config();
    if (config.isAutoRead()) {
      LoggerFactory.getLogger(Acceptor.class).warn("Could not accept: {}", cause.toString());
      config.setAutoRead(false);
      context.executor().schedule(() -> config.setAutoRead(true), 1, TimeUnit.SECONDS);
    }
  }
}
