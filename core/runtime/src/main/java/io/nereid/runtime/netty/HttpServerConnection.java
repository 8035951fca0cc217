package io.nereid.runtime.netty;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.http.HttpRequest;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One client's connection. Pipelined requests are handled one at a time, in order. */
@SuppressWarnings("FutureReturnValueIgnored")
final class HttpServerConnection extends ChannelInboundHandlerAdapter {
  private static final String CODEC_NAME = "codec";

  /** A client's default request rate. A proxy's connection carries many clients' cancellations. */
  private static final int MAX_RESETS_PER_SECOND = 5_000;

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

  private boolean isHttp2;
  private boolean isDiscardingInput;
  private boolean isClosing;
  private boolean isReceivingRequest;
  private int openStreamCount;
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

  void start(@Nullable ServerTls tls) {
    channel.config().setWriteBufferWaterMark(WATER_MARK);
    channel.pipeline().addLast(gate);
    if (tls != null) {
      onInput(); // The handshake counts toward the first request's timeout.
      channel.pipeline().addLast(tls.createHandler(channel.alloc(), this::switchToHttp2));
    }
    channel.pipeline().addLast(CODEC_NAME, createHttp1Codec()).addLast(this);
  }

  private void switchToHttp2() {
    Http2Settings settings =
        Http2Settings.defaultSettings()
            .maxConcurrentStreams(HttpLimits.MAX_PIPELINED_REQUESTS)
            .maxHeaderListSize(HttpLimits.MAX_HEADER_BYTES);
    ChannelHandler streamInitializer =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel stream) {
            countStreams(1);
            stream.closeFuture().addListener(_ -> countStreams(-1));
            server.accept(stream, HttpServerConnection::startHttp2Stream);
          }
        };
    isHttp2 = true;
    ChannelHandler codec =
        Http2FrameCodecBuilder.forServer()
            .initialSettings(settings)
            .decoderEnforceMaxRstFramesPerWindow(MAX_RESETS_PER_SECOND, 1)
            .build();
    channel.pipeline().replace(CODEC_NAME, CODEC_NAME, codec);
    channel.pipeline().addAfter(CODEC_NAME, null, new Http2MultiplexHandler(streamInitializer));
  }

  private void countStreams(int change) {
    openStreamCount += change;
    isReceivingRequest = false;
    waitingSince = loop.nanoTime();
    server.setIdle(this, openStreamCount == 0);
  }

  /** The stream's socket has a gate already, and its input is bounded by one request. */
  private void startHttp2Stream() {
    onInput();
    channel.pipeline().addLast(new Http2StreamFrameToHttpObjectCodec(true), this);
  }

  private static ChannelHandler createHttp1Codec() {
    HttpDecoderConfig decoding =
        new HttpDecoderConfig()
            .setMaxHeaderSize(HttpLimits.MAX_HEADER_BYTES)
            .setHeadersFactory(new LimitedHeaders(DefaultHttpHeadersFactory.headersFactory()))
            .setTrailersFactory(new LimitedHeaders(DefaultHttpHeadersFactory.trailersFactory()))
            .setMaxChunkSize(1 << 16);
    return new HttpServerCodec(decoding);
  }

  /** Over HTTP/2 the input may be a control frame, and each stream has its own request timeout. */
  private void onInput() {
    if (!isReceivingRequest && !isHttp2) {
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
      write(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void startNextExchange() {
    if (exchange == null && isWritable()) {
      if (!waitingRequests.isEmpty()) {
        HttpRequestReader.Result next = waitingRequests.remove();
        exchangeBodyBytes = next.request().body().size();
        NettyHttpExchange started = startExchange(next.request(), next.keepAlive());
        if (next.request().method().equals("OPTIONS")) {
          started.respondToPreflight();
        } else {
          loop.runGuarded(() -> server.dispatch(started));
        }
      } else if (rejection != null) {
        ApiError error = rejection;
        startExchange(INVALID_REQUEST, false).fail(error);
      }
    }
    // Reading continues during an exchange, to notice a disconnect, until a request has to wait.
    gate.setPaused(!waitingRequests.isEmpty());
  }

  private NettyHttpExchange startExchange(HttpRequest request, boolean keepAlive) {
    server.setIdle(this, false);
    exchange = new NettyHttpExchange(this, loop, request, keepAlive);
    return exchange;
  }

  void finishExchange(int status, boolean keepAlive) {
    exchange = null;
    releaseExchange();
    waitingSince = loop.nanoTime();
    TcpOptions.delayAcknowledgements(
        channel instanceof Http2StreamChannel ? channel.parent() : channel);
    server.recordResponse(status);
    server.setIdle(this, true);
    if (!keepAlive) {
      isClosing = true;
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(written -> closeAfterResponse());
    } else if (!waitingRequests.isEmpty() || rejection != null) {
      loop.execute(this::startNextExchange);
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
    boolean isReserved = isOpen() && server.getStreamSlots().tryAcquire(count);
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

  void write(HttpObject part) {
    if (part instanceof HttpContent content && content.content().isReadable()) {
      Runnable onWritten =
          server.getUnsentResponses().addWrite(this, content.content().readableBytes());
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
    return channel.remoteAddress() instanceof InetSocketAddress peer ? peer.getAddress() : null;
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
    return exchange == null && openStreamCount == 0 && now - waitingSince > timeout.toNanos();
  }

  void abort() {
    isClosing = true;
    Sockets.abort(channel);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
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
