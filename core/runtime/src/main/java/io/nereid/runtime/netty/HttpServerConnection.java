package io.nereid.runtime.netty;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.Responses;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One client's connection. Pipelined requests are handled one at a time, in order. */
@SuppressWarnings("FutureReturnValueIgnored")
final class HttpServerConnection extends ChannelInboundHandlerAdapter {
  private static final String CODEC_NAME = "codec";

  /** A client that has left looks like one that waits. This exceeds a gateway's wait for a zone. */
  private static final Duration HALF_CLOSE_TIMEOUT = Duration.ofSeconds(5);

  /**
   * Linux acknowledges a request that has no response within 40 ms, and then every later one. The
   * request may have waited in its socket for the other half.
   */
  private static final Duration MIN_ACKNOWLEDGED_WAIT = Duration.ofMillis(20);

  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(64 << 10, 256 << 10);
  private static final HttpRequest INVALID_REQUEST =
      new HttpRequest("", "", Map.of(), Map.of(), Bytes.EMPTY);

  private final NettyHttpServer server;
  private final NettyEventLoop loop;
  private final Channel channel;
  private final InputScheduler.Gate gate;
  private final HttpRequestReader reader;
  private final Deque<HttpRequestReader.Result> waitingRequests = new ArrayDeque<>(2);
  private @Nullable NettyHttpExchange exchange;

  /** The error that follows the waiting requests and ends the connection. */
  private @Nullable ApiError rejection;

  private @Nullable Http2Streams http2Streams;

  private boolean hasInputEnded;
  private boolean isDiscardingInput;
  private boolean isClosing;
  private boolean isReceivingRequest;

  private int exchangeBodyBytes;
  private int streamSlotCount;
  private long waitingSince;
  private long unwritableSince;

  HttpServerConnection(
      NettyHttpServer server, NettyEventLoop loop, Channel channel, InputScheduler scheduler) {
    this.server = server;
    this.loop = loop;
    this.channel = channel;
    this.gate = scheduler.new Gate(channel, this::onInput);
    this.reader = new HttpRequestReader(server);
    this.waitingSince = loop.nanoTime();
  }

  void start(@Nullable ServerTls tls, ServerTlsContext.Offloader offloader) {
    channel.config().setWriteBufferWaterMark(WATER_MARK);
    channel.pipeline().addLast(gate);
    if (server.isProxySource(channel)) {
      channel.pipeline().addLast(new ProxyHeaderReader());
    }
    if (tls != null) {
      onInput(); // The handshake counts toward the first request's timeout.
      channel
          .pipeline()
          .addLast(tls.createHandler(channel.alloc(), offloader, this::switchToHttp2));
    }
    channel.pipeline().addLast(CODEC_NAME, createHttp1Decoder()).addLast(this);
  }

  private void switchToHttp2() {
    http2Streams =
        new Http2Streams(
            stream -> server.accept(stream, HttpServerConnection::startHttp2Stream),
            this::onStreamCountChanged);
    http2Streams.install(channel.pipeline(), CODEC_NAME);
  }

  private void onStreamCountChanged() {
    isReceivingRequest = false;
    waitingSince = loop.nanoTime();
    server.setIdle(this, !hasOpenStreams());
  }

  private boolean hasOpenStreams() {
    return http2Streams != null && http2Streams.countOpenStreams() > 0;
  }

  /** The stream's socket has a gate already, and its input is bounded by one request. */
  private void startHttp2Stream() {
    onInput();
    channel.pipeline().addLast(new Http2StreamFrameToHttpObjectCodec(true), this);
  }

  private static ChannelHandler createHttp1Decoder() {
    HttpDecoderConfig decoding =
        new HttpDecoderConfig()
            .setMaxHeaderSize(HttpLimits.MAX_HEADER_BYTES)
            .setHeadersFactory(new LimitedHeaders(DefaultHttpHeadersFactory.headersFactory()))
            .setTrailersFactory(new LimitedHeaders(DefaultHttpHeadersFactory.trailersFactory()))
            .setMaxChunkSize(1 << 16);
    return new HttpRequestDecoder(decoding);
  }

  /** Over HTTP/2 the input may be a control frame, and each stream has its own request timeout. */
  private void onInput() {
    if (!isReceivingRequest && http2Streams == null) {
      isReceivingRequest = true;
      waitingSince = loop.nanoTime();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      if (!isDiscardingInput && message instanceof HttpObject part) {
        readPart(part);
      }
    } catch (ApiException e) {
      isDiscardingInput = true;
      rejection = e.getError();
      reader.discard();
    } finally {
      ReferenceCountUtil.release(message);
    }
    startNextExchange();
  }

  private void readPart(HttpObject part) {
    HttpRequestReader.Result result = reader.read(part);
    if (result != null) {
      isReceivingRequest = false;
      isDiscardingInput = !result.keepAlive();
      waitingRequests.add(result);
      if (waitingRequests.size() > HttpLimits.MAX_PIPELINED_REQUESTS) {
        throw new ApiException(
            ErrorCode.OVERLOADED,
            "more than " + HttpLimits.MAX_PIPELINED_REQUESTS + " pipelined requests");
      }
    } else if (part instanceof io.netty.handler.codec.http.HttpRequest head
        && HttpUtil.is100ContinueExpected(head)
        && exchange == null
        && waitingRequests.isEmpty()) {
      write(selectFormat(false).encodeInterim(HttpResponseStatus.CONTINUE), 0);
    }
  }

  private void startNextExchange() {
    if (exchange == null && isWritable()) {
      if (!waitingRequests.isEmpty()) {
        HttpRequestReader.Result next = waitingRequests.remove();
        exchangeBodyBytes = next.request().body().size();
        NettyHttpExchange started =
            startExchange(next.request(), next.isHttp10(), next.keepAlive());
        if (next.request().method().equals("OPTIONS")) {
          started.respondToPreflight();
        } else {
          loop.runGuarded(() -> server.dispatch(started));
        }
      } else if (rejection != null) {
        ApiError error = rejection;
        startExchange(INVALID_REQUEST, false, false).fail(error);
      }
    }
    // Reading continues during an exchange, to notice a disconnect, until a request has to wait.
    gate.setPaused(!waitingRequests.isEmpty());
  }

  private ResponseFormat selectFormat(boolean isHttp10) {
    if (channel instanceof Http2StreamChannel) {
      return ResponseFormat.HTTP_2;
    }
    return isHttp10 ? ResponseFormat.HTTP_1_0 : ResponseFormat.HTTP_1_1;
  }

  private Channel getSocket() {
    return channel instanceof Http2StreamChannel ? channel.parent() : channel;
  }

  private NettyHttpExchange startExchange(
      HttpRequest request, boolean isHttp10, boolean keepAlive) {
    server.setIdle(this, false);
    exchange = new NettyHttpExchange(this, loop, request, selectFormat(isHttp10), keepAlive);
    return exchange;
  }

  void finishExchange(int status, boolean keepAlive) {
    exchange = null;
    releaseExchange();
    long now = loop.nanoTime();
    if (now - waitingSince >= MIN_ACKNOWLEDGED_WAIT.toNanos()) {
      TcpOptions.delayAcknowledgements(getSocket());
    }
    waitingSince = now;
    server.recordResponse(status);
    server.setIdle(this, true);
    boolean hasMoreRequests = !waitingRequests.isEmpty() || rejection != null;
    if (channel instanceof Http2StreamChannel && rejection == null) {
      return; // The response's last frame closes the stream.
    } else if (!keepAlive || (hasInputEnded && !hasMoreRequests)) {
      closeWhenFlushed();
    } else if (hasMoreRequests) {
      loop.execute(this::startNextExchange);
    }
  }

  private void closeWhenFlushed() {
    if (!isClosing) {
      isClosing = true;
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(written -> closeAfterResponse());
    }
  }

  private void closeAfterResponse() {
    if (rejection == null) {
      channel.close();
    } else {
      // Closing with unread input resets the connection, which can destroy the error response.
      loop.schedule(Duration.ofSeconds(1), channel::close);
    }
  }

  /** Returns the current request's body to the server's budget. */
  void releaseBody() {
    server.releaseBodyBytes(exchangeBodyBytes);
    exchangeBodyBytes = 0;
  }

  /** An HTTP/2 stream also keeps the connection that carries it. */
  boolean tryReserveStreamSlot() {
    int count = channel instanceof Http2StreamChannel ? 2 : 1;
    boolean isReserved =
        isOpen() && !hasInputEnded && !isDraining() && server.getStreamSlots().tryAcquire(count);
    streamSlotCount += isReserved ? count : 0;
    return isReserved;
  }

  private void releaseExchange() {
    releaseBody();
    if (streamSlotCount > 0) {
      server.getStreamSlots().release(streamSlotCount);
      streamSlotCount = 0;
    }
  }

  boolean tryMakeRoomForResponse() {
    return server.getUnsentResponses().tryMakeRoom();
  }

  /**
   * Like {@link #write}, for a complete response. Most need no accounting, since they leave at
   * once.
   */
  void writeResponse(Object response, int bodySize) {
    if (channel instanceof Http2StreamChannel
        || !waitingRequests.isEmpty()
        || bodySize > Responses.MAX_SMALL_BODY_BYTES) {
      write(response, bodySize);
      return;
    }
    channel.writeAndFlush(response, channel.voidPromise());
    if (channel.isActive() && channel.bytesBeforeUnwritable() <= WATER_MARK.high()) {
      write(Unpooled.EMPTY_BUFFER, bodySize);
    }
  }

  /** {@code bodySize} counts toward the server's limit on unsent responses. */
  void write(Object part, int bodySize) {
    if (bodySize > 0) {
      Runnable onWritten = server.getUnsentResponses().addWrite(this, bodySize);
      channel
          .write(part)
          .addListener(
              result -> {
                onWritten.run();
                if (!result.isSuccess()) {
                  loop.reportIfFatal(result.cause());
                  abort();
                }
              });
    } else {
      channel.write(part, channel.voidPromise());
    }
    loop.scheduleFlush(channel);
  }

  @Nullable InetAddress getPeerAddress() {
    return ProxyHeaderReader.findClientAddress(getSocket());
  }

  boolean isDraining() {
    return server.isDraining();
  }

  String formatDate() {
    return server.formatDate();
  }

  boolean isOpen() {
    return !isClosing && channel.isActive();
  }

  boolean isWritable() {
    return isOpen() && channel.isWritable();
  }

  long getBacklogBytes() {
    return channel.isActive() ? channel.bytesBeforeWritable() : 0;
  }

  /** Returns the reserved body bytes of the requests that are incomplete or waiting. */
  long countBodyBytes() {
    long byteCount = reader.getBodySize();
    for (HttpRequestReader.Result waiting : waitingRequests) {
      byteCount += waiting.request().body().size();
    }
    return byteCount;
  }

  long getWaitingSince() {
    return waitingSince;
  }

  long getUnwritableSince() {
    return unwritableSince;
  }

  boolean hasTimedOut(long now, HttpLimits limits) {
    if (!channel.isWritable()) {
      return now - unwritableSince > limits.writeTimeout().toNanos();
    }
    Duration timeout = isReceivingRequest ? limits.requestTimeout() : limits.idleTimeout();
    return exchange == null && !hasOpenStreams() && now - waitingSince > timeout.toNanos();
  }

  /**
   * Closes an idle HTTP/2 connection with a GOAWAY, so that a request that crosses it is retried.
   */
  void closeAtLimit() {
    if (http2Streams != null && !hasOpenStreams() && channel.isWritable() && !isClosing) {
      isClosing = true;
      channel.close();
    } else {
      abort();
    }
  }

  /** Returns false while a response is due, or a request may be on its way. */
  boolean isDrainable(long now, Duration minIdleTime) {
    boolean isIdle =
        exchange == null
            && !(channel instanceof Http2StreamChannel)
            && now - waitingSince >= minIdleTime.toNanos();
    return !isClosing && (isIdle || http2Streams != null || streamSlotCount > 0);
  }

  void closeForDrain() {
    if (http2Streams != null || streamSlotCount > 0) {
      isClosing = true;
      channel.close(); // HTTP/2 sends a GOAWAY, and then waits for its open streams.
    } else {
      closeWhenFlushed();
    }
  }

  void abort() {
    isClosing = true;
    Sockets.abort(channel);
  }

  /** A client that has only closed its output still gets its responses, except a stream. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    boolean isEndOfInput =
        event instanceof ChannelInputShutdownEvent || event instanceof SslCloseCompletionEvent;
    if (!isEndOfInput || channel instanceof Http2StreamChannel) {
      return;
    }
    hasInputEnded = true;
    if (http2Streams != null || streamSlotCount > 0) {
      abort();
    } else if (exchange == null && waitingRequests.isEmpty()) {
      closeWhenFlushed();
    } else {
      loop.schedule(HALF_CLOSE_TIMEOUT, this::abortIfAwaitingResponse);
    }
  }

  private void abortIfAwaitingResponse() {
    if (!isClosing) {
      abort();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    server.setWritable(this, channel.isWritable());
    if (!channel.isWritable()) {
      unwritableSince = loop.nanoTime();
    } else if (exchange != null) {
      exchange.onWritable();
    } else {
      loop.execute(this::startNextExchange);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    isDiscardingInput = true;
    server.remove(this);
    reader.discard();
    waitingRequests.forEach(waiting -> server.releaseBodyBytes(waiting.request().body().size()));
    waitingRequests.clear();
    releaseExchange();
    if (exchange != null) {
      loop.runGuarded(exchange::onDisconnect);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    loop.reportIfFatal(cause);
    abort();
  }
}
