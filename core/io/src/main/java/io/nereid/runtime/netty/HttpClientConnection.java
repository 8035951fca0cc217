package io.nereid.runtime.netty;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One connection of a client, which passes the parts of a response to the current call. */
@SuppressWarnings("FutureReturnValueIgnored")
final class HttpClientConnection extends ChannelInboundHandlerAdapter {
  private final NettyEventLoop loop;
  private final HttpConnectionPool pool;
  private final Channel channel;
  private @Nullable HttpCall call;
  private boolean isInterimResponse;
  private boolean keepAlive;
  private boolean isClosed;

  HttpClientConnection(NettyEventLoop loop, HttpConnectionPool pool, Channel channel) {
    this.loop = loop;
    this.pool = pool;
    this.channel = channel;
  }

  void send(HttpCall next) {
    call = next;
    // At once, so that the first request shares a packet with the end of the handshake.
    channel.writeAndFlush(next.start(this), channel.voidPromise());
    TcpOptions.delayAcknowledgements(channel);
  }

  /** Returns whether the server has answered the handshake, and this end has yet to continue. */
  boolean isHandshakeDeferred() {
    HandshakeGate gate = channel.pipeline().get(HandshakeGate.class);
    return gate != null && gate.hasDeferredInput();
  }

  /** Closes the connection without an event for its call. */
  void cancel() {
    if (call != null) {
      call.cancel();
    }
    close();
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      pool.onClose(this);
      if (pool.isResetOnClose()) {
        Sockets.abort(channel);
      } else {
        TcpOptions.cork(channel);
        channel.close();
      }
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      if (call == null || !(message instanceof HttpObject part)) {
        close();
      } else if (part.decoderResult().isFailure()) {
        fail(part.decoderResult().cause());
      } else {
        readPart(call, part);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void readPart(HttpCall current, HttpObject part) {
    if (part instanceof HttpResponse head) {
      isInterimResponse = head.status().codeClass() == HttpStatusClass.INFORMATIONAL;
      keepAlive = HttpUtil.isKeepAlive(head);
      if (!isInterimResponse) {
        Map<String, String> headers = toMap(head.headers());
        current.notifyListener(listener -> listener.onHeaders(head.status().code(), headers));
      }
    }
    if (part instanceof HttpContent content && content.content().isReadable()) {
      byte[] data = ByteBufUtil.getBytes(content.content());
      current.notifyListener(listener -> listener.onData(data));
    }
    if (part instanceof LastHttpContent && !isInterimResponse) {
      call = null;
      if (keepAlive && !isClosed && channel.isActive()) {
        pool.release(this);
      } else {
        close();
      }
      current.complete();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail(new IOException("closed by the server"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    loop.reportIfFatal(cause);
    fail(cause);
  }

  private void fail(Throwable cause) {
    HttpCall failed = call;
    call = null;
    if (failed != null) {
      IOException failure = pool.describeFailure(cause);
      // A write can fail inside HttpClient.send, where the listener must not run.
      loop.execute(() -> failed.fail(failure));
    }
    close();
  }

  /** Returns {@code headers} with lower-case names and repeated values joined by commas. */
  static Map<String, String> toMap(HttpHeaders headers) {
    Map<String, String> map = new LinkedHashMap<>();
    for (Map.Entry<String, String> header : headers) {
      map.merge(
          header.getKey().toLowerCase(Locale.ROOT),
          header.getValue(),
          (first, second) -> first + ", " + second);
    }
    return map;
  }
}
