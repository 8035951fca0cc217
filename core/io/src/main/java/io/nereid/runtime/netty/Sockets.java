package io.nereid.runtime.netty;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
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
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;

/** Opens TCP sockets on an event loop. Callbacks never run inside the call that registers them. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Sockets {
  private Sockets() {}

  /** Binds {@code address}. Blocks, so it must be called from outside the event loop. */
  static Channel listen(
      NettyEventLoop loop, InetSocketAddress address, Consumer<Channel> onAccept) {
    return listen(
        loop,
        address,
        NetUtil.SOMAXCONN,
        new AcceptLimit(),
        new Acceptor(it -> register(loop, it, onAccept)));
  }

  /** Gives an accepted connection to {@code loop}, where {@code onAccept} runs before any read. */
  static void register(NettyEventLoop loop, Channel accepted, Consumer<Channel> onAccept) {
    accepted
        .pipeline()
        .addLast(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel channel) {
                loop.runGuarded(() -> onAccept.accept(channel));
              }
            });
    loop.getExecutor().register(accepted);
  }

  /** Accepts on {@code loop}, and passes each connection to {@code acceptor}. */
  static Channel listen(
      NettyEventLoop loop,
      InetSocketAddress address,
      int backlog,
      AcceptLimit limit,
      Acceptor acceptor) {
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
            .option(ChannelOption.RECVBUF_ALLOCATOR, limit)
            .handler(acceptor)
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new UncheckedIOException(
          describeFailure(
              "listen on", address.getHostString(), address.getPort(), binding.cause()));
    }
    TcpOptions.delayAcknowledgements(binding.channel());
    TcpOptions.probeIdlePeers(binding.channel());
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
    connect(loop, HostResolver.SYSTEM, host, port, timeout, onConnect, onFailure);
  }

  static void connect(
      NettyEventLoop loop,
      HostResolver resolver,
      String host,
      int port,
      Duration timeout,
      Consumer<Channel> onConnect,
      Consumer<IOException> onFailure) {
    Dial dial =
        new Dial(
            loop,
            address ->
                open(
                    loop, new InetSocketAddress(address, port), new ChannelInboundHandlerAdapter()),
            onConnect,
            cause -> onFailure.accept(describeFailure("connect to", host, port, cause)));
    loop.execute(() -> dial.start(resolver, host, timeout));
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
    Dial dial =
        new Dial(
            loop,
            address -> {
              HttpProxyHandler tunnel = createTunnel(proxy, address);
              tunnel.setConnectTimeoutMillis(timeout.toMillis());
              ChannelFuture connecting =
                  open(loop, InetSocketAddress.createUnresolved(host, port), tunnel);
              connecting.channel().pipeline().addLast(new ExceptionSink());
              return connecting;
            },
            channel -> awaitTunnel(loop, channel, onConnect, reportFailure),
            reportFailure);
    loop.execute(() -> dial.start(HostResolver.SYSTEM, proxy.getHost(), timeout));
  }

  /** Closes the socket at once, without TLS's close notification. */
  static void abort(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }

  private static HttpProxyHandler createTunnel(URI proxy, InetAddress host) {
    var address = new InetSocketAddress(host, proxy.getPort() < 0 ? 80 : proxy.getPort());
    if (proxy.getUserInfo() == null) {
      return new HttpProxyHandler(address);
    }
    String[] credentials = proxy.getUserInfo().split(":", 2);
    return new HttpProxyHandler(
        address, credentials[0], credentials.length > 1 ? credentials[1] : "");
  }

  private static ChannelFuture open(
      NettyEventLoop loop, InetSocketAddress address, ChannelHandler handler) {
    return new Bootstrap()
        .group(loop.getExecutor())
        .channelFactory(Sockets::createClientChannel)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0) // Dial has the timer.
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

  private static void awaitTunnel(
      NettyEventLoop loop,
      Channel channel,
      Consumer<Channel> onConnect,
      Consumer<Throwable> onFailure) {
    Future<Channel> tunnel = channel.pipeline().get(HttpProxyHandler.class).connectFuture();
    tunnel.addListener(
        result -> {
          if (result.isSuccess()) {
            channel.pipeline().remove(ExceptionSink.class);
            loop.runGuarded(() -> onConnect.accept(channel));
          } else {
            loop.execute(() -> onFailure.accept(result.cause()));
          }
        });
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

  /** A proxy's refusal is reported through a future, so Netty need not log it too. */
  private static final class ExceptionSink extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {}
  }
}
