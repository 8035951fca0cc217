package io.nereid.runtime.netty;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Opens TCP sockets on an event loop. Callbacks never run inside the call that registers them. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Sockets {
  private Sockets() {}

  /** Binds {@code address}. Blocks, so it must be called from outside the event loop. */
  static Channel listen(
      NettyEventLoop loop, InetSocketAddress address, Consumer<Channel> onAccept) {
    return listen(Map.of(loop, onAccept), address);
  }

  /** The first loop accepts, and each connection goes to the next loop in turn. */
  static Channel listen(
      Map<NettyEventLoop, Consumer<Channel>> acceptors, InetSocketAddress address) {
    List<NettyEventLoop> loops = List.copyOf(acceptors.keySet());
    ChannelFuture binding =
        new Bootstrap()
            .group(loops.getFirst().getExecutor())
            .channelFactory(
                () ->
                    Epoll.isAvailable()
                        ? new EpollServerSocketChannel()
                        : new NioServerSocketChannel())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.RECVBUF_ALLOCATOR, new AcceptLimit())
            .handler(new Acceptor(acceptors))
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new UncheckedIOException(
          describeFailure(
              "listen on", address.getHostString(), address.getPort(), binding.cause()));
    }
    return binding.channel();
  }

  /** Connects, and passes the channel to {@code onConnect} before anything is read from it. */
  static void connect(
      NettyEventLoop loop,
      String host,
      int port,
      Duration timeout,
      Consumer<Channel> onConnect,
      Consumer<IOException> onFailure) {
    Consumer<Throwable> reportFailure =
        cause -> onFailure.accept(describeFailure("connect to", host, port, cause));
    resolve(
        loop,
        host,
        port,
        address -> {
          if (address.isUnresolved()) {
            reportFailure.accept(new UnknownHostException("unknown host"));
            return;
          }
          ChannelFuture connecting =
              new Bootstrap()
                  .group(loop.getExecutor())
                  .channelFactory(
                      () -> Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel())
                  .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, Math.toIntExact(timeout.toMillis()))
                  .disableResolver()
                  .handler(new ChannelInboundHandlerAdapter())
                  .connect(address);
          connecting.addListener(
              result -> {
                if (result.isSuccess()) {
                  loop.runGuarded(() -> onConnect.accept(connecting.channel()));
                } else {
                  loop.execute(() -> reportFailure.accept(result.cause()));
                }
              });
        });
  }

  private static void resolve(
      NettyEventLoop loop, String host, int port, Consumer<InetSocketAddress> callback) {
    if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
      loop.execute(() -> callback.accept(new InetSocketAddress(host, port)));
    } else {
      InetSocketAddress[] address = new InetSocketAddress[1];
      loop.runBlocking(
          () -> address[0] = new InetSocketAddress(host, port), () -> callback.accept(address[0]));
    }
  }

  private static IOException describeFailure(
      String action, String host, int port, Throwable cause) {
    String reason = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    return new IOException("cannot " + action + " " + host + ":" + port + ": " + reason, cause);
  }
}
