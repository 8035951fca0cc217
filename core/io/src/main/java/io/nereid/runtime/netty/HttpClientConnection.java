package io.nereid.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.net.ProtocolException;
import org.jspecify.annotations.Nullable;

/** One connection of a client, which passes the parts of a response to the current call. */
@SuppressWarnings("FutureReturnValueIgnored")
final class HttpClientConnection extends ChannelInboundHandlerAdapter {
  private final NettyEventLoop loop;
  private final HttpConnectionPool pool;
  private final Channel channel;
  private @Nullable HttpCall call;
  private @Nullable HttpResponseReader reader;
  private boolean isClosed;

  HttpClientConnection(NettyEventLoop loop, HttpConnectionPool pool, Channel channel) {
    this.loop = loop;
    this.pool = pool;
    this.channel = channel;
  }

  void send(HttpCall next) {
    call = next;
    reader = next.start(this);
    next.writeTo(channel);
    // At once, so that the first request shares a packet with the end of the handshake.
    channel.flush();
    TcpOptions.delayAcknowledgements(channel);
  }

  boolean hasCall() {
    return call != null;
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
    ByteBuf input = (ByteBuf) message;
    // A pooled buffer's array would be reused.
    boolean needsCopy = !(input instanceof UnpooledHeapByteBuf);
    byte[] bytes =
        ByteBufUtil.getBytes(input, input.readerIndex(), input.readableBytes(), needsCopy);
    input.release();
    HttpCall current = call;
    HttpResponseReader response = reader;
    try {
      if (current == null || response == null) {
        close();
      } else if (response.read(bytes)) {
        completeCall(current, response.isReusable());
      }
    } catch (ProtocolException e) {
      fail(e);
    }
  }

  private void completeCall(HttpCall completed, boolean isReusable) {
    call = null;
    reader = null;
    if (isReusable && !isClosed && channel.isActive()) {
      pool.release(this);
    } else {
      close();
    }
    completed.complete();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (call != null && reader != null && reader.isEndedByClose()) {
      completeCall(call, false);
    } else if (!isClosed) {
      fail(new IOException("closed by the server"));
    }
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
}
