package io.nereid.runtime.netty;

import io.nereid.runtime.Cancellable;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns a connection to an HTTP proxy into one to a server, with a CONNECT request. */
@SuppressWarnings("FutureReturnValueIgnored")
final class ProxyTunnel extends SimpleChannelInboundHandler<HttpResponse> {
  private final NettyEventLoop loop;
  private final Channel channel;
  private final Consumer<Channel> onOpen;
  private final Consumer<String> onFailure;
  private final HttpClientCodec codec = new HttpClientCodec();
  private final Cancellable timer;
  private boolean isDone;

  private ProxyTunnel(
      NettyEventLoop loop,
      Channel channel,
      Duration timeout,
      Consumer<Channel> onOpen,
      Consumer<String> onFailure) {
    this.loop = loop;
    this.channel = channel;
    this.onOpen = onOpen;
    this.onFailure = onFailure;
    this.timer = loop.schedule(timeout, () -> fail("did not answer"));
  }

  /** Like {@link Sockets#connect}, to {@code authority} through {@code proxy}. */
  static void open(
      NettyEventLoop loop,
      URI proxy,
      String authority,
      Duration timeout,
      Consumer<Channel> onOpen,
      Consumer<IOException> onFailure) {
    Consumer<String> reportFailure =
        reason ->
            onFailure.accept(
                new IOException(
                    "cannot connect to "
                        + authority
                        + ": the proxy "
                        + proxy.getHost()
                        + " "
                        + reason));
    Sockets.connect(
        loop,
        proxy.getHost(),
        proxy.getPort() < 0 ? 80 : proxy.getPort(),
        timeout,
        channel ->
            new ProxyTunnel(loop, channel, timeout, onOpen, reportFailure)
                .sendRequest(authority, proxy.getUserInfo()),
        onFailure);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpResponse response) {
    if (response.decoderResult().isFailure()
        || response.status().codeClass() != HttpStatusClass.SUCCESS) {
      fail("answered " + response.status());
    } else if (!isDone) {
      isDone = true;
      timer.cancel();
      // The codec still delivers the end of this response.
      loop.execute(this::finishTunnel);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail("closed the connection");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail("failed: " + cause.getMessage());
  }

  private void sendRequest(String authority, @Nullable String credentials) {
    FullHttpRequest request =
        new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.CONNECT, authority);
    request.headers().set(HttpHeaderNames.HOST, authority);
    if (credentials != null) {
      request
          .headers()
          .set(
              HttpHeaderNames.PROXY_AUTHORIZATION,
              "Basic "
                  + Base64.getEncoder()
                      .encodeToString(credentials.getBytes(StandardCharsets.UTF_8)));
    }
    channel.pipeline().addLast(codec, this);
    channel.writeAndFlush(request);
  }

  private void finishTunnel() {
    if (channel.isActive()) {
      channel.pipeline().remove(codec).remove(this);
      onOpen.accept(channel);
    } else {
      onFailure.accept("closed the connection");
    }
  }

  private void fail(String reason) {
    if (!isDone) {
      isDone = true;
      timer.cancel();
      channel.close();
      loop.execute(() -> onFailure.accept(reason));
    }
  }
}
