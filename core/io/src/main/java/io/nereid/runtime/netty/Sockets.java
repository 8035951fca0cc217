package io.nereid.runtime.netty;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Opens TCP sockets on an event loop. Callbacks never run inside the call that registers them. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Sockets {
  private Sockets() {}

  /** Binds {@code address}. Blocks, so it must be called from outside the event loop. */
  static Channel listen(
      NettyEventLoop loop, InetSocketAddress address, Consumer<Channel> onAccept) {
    Acceptor.Target target = new Acceptor.Target(loop, onAccept, () -> false);
    return listen(loop, address, NetUtil.SOMAXCONN, () -> target);
  }

  /** Accepts on {@code loop}, and passes each connection to the target from {@code selector}. */
  static Channel listen(
      NettyEventLoop loop,
      InetSocketAddress address,
      int backlog,
      Supplier<Acceptor.Target> selector) {
    ChannelFuture binding =
        new Bootstrap()
            .group(loop.getExecutor())
            .channelFactory(
                () ->
                    Epoll.isAvailable()
                        ? new EpollServerSocketChannel()
                        : new NioServerSocketChannel())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, backlog)
            .option(ChannelOption.RECVBUF_ALLOCATOR, new AcceptLimit())
            .handler(new Acceptor(selector))
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new UncheckedIOException(
          describeFailure(
              "listen on", address.getHostString(), address.getPort(), binding.cause()));
    }
    TcpOptions.delayAcknowledgements(binding.channel());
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
          ChannelFuture connecting =
              open(loop, address, timeout, new ChannelInboundHandlerAdapter());
          reportConnection(
              loop, connecting, () -> onConnect.accept(connecting.channel()), reportFailure);
        },
        reportFailure);
  }

  /** Like {@link #connect}, through a CONNECT tunnel of the HTTP proxy at {@code proxy}. */
  static void connectThroughProxy(
      NettyEventLoop loop,
      URI proxy,
      String host,
      int port,
      Duration timeout,
      Consumer<Channel> onConnect,
      Consumer<IOException> onFailure) {
    String action = "connect through the proxy " + proxy.getHost() + " to";
    Consumer<Throwable> reportFailure =
        cause -> onFailure.accept(describeFailure(action, host, port, cause));
    resolve(
        loop,
        proxy.getHost(),
        proxy.getPort() < 0 ? 80 : proxy.getPort(),
        address -> {
          HttpProxyHandler tunnel = createTunnel(proxy, address);
          tunnel.setConnectTimeoutMillis(timeout.toMillis());
          ChannelFuture connecting =
              open(loop, InetSocketAddress.createUnresolved(host, port), timeout, tunnel);
          // A refusal is reported through the future, so Netty need not log it too.
          ChannelHandler exceptionSink =
              new ChannelInboundHandlerAdapter() {
                @Override
                public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {}
              };
          connecting.channel().pipeline().addLast(exceptionSink);
          Runnable onOpen =
              () -> {
                connecting.channel().pipeline().remove(exceptionSink);
                onConnect.accept(connecting.channel());
              };
          reportConnection(
              loop,
              connecting,
              () -> reportConnection(loop, tunnel.connectFuture(), onOpen, reportFailure),
              reportFailure);
        },
        reportFailure);
  }

  /** Closes the socket at once, without TLS's close notification. */
  static void abort(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }

  private static HttpProxyHandler createTunnel(URI proxy, InetSocketAddress address) {
    if (proxy.getUserInfo() == null) {
      return new HttpProxyHandler(address);
    }
    String[] credentials = proxy.getUserInfo().split(":", 2);
    return new HttpProxyHandler(
        address, credentials[0], credentials.length > 1 ? credentials[1] : "");
  }

  private static ChannelFuture open(
      NettyEventLoop loop, InetSocketAddress address, Duration timeout, ChannelHandler handler) {
    return new Bootstrap()
        .group(loop.getExecutor())
        .channelFactory(Sockets::createClientChannel)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, Math.toIntExact(timeout.toMillis()))
        .disableResolver()
        .handler(handler)
        .connect(address);
  }

  /** Every client speaks first, so its first data can acknowledge the server's SYN. */
  private static Channel createClientChannel() {
    Channel channel = Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
    TcpOptions.delayAcknowledgements(channel);
    return channel;
  }

  private static void reportConnection(
      NettyEventLoop loop,
      Future<?> connecting,
      Runnable onSuccess,
      Consumer<Throwable> onFailure) {
    connecting.addListener(
        result -> {
          if (result.isSuccess()) {
            loop.runGuarded(onSuccess);
          } else {
            loop.execute(() -> onFailure.accept(result.cause()));
          }
        });
  }

  private static void resolve(
      NettyEventLoop loop,
      String host,
      int port,
      Consumer<InetSocketAddress> onAddress,
      Consumer<Throwable> onFailure) {
    Consumer<InetSocketAddress> callback =
        address -> {
          if (address.isUnresolved()) {
            onFailure.accept(new UnknownHostException("unknown host"));
          } else {
            onAddress.accept(address);
          }
        };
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
    // Netty's messages name the system call or the proxy's protocol, and repeat the address.
    String reason =
        Objects.requireNonNullElse(cause.getMessage(), cause.toString())
            .replaceAll(
                "^\\w+\\(\\.\\.\\) failed[^:]*: |^http, .*, (?=status)|: \\S*/\\S+:\\d+$", "");
    return new IOException("cannot " + action + " " + host + ":" + port + ": " + reason, cause);
  }
}
