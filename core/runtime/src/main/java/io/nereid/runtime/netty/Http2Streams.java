package io.nereid.runtime.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http2.DefaultHttp2ResetFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2StreamChannel;
import java.time.Duration;
import java.util.function.Consumer;

/** Makes a connection speak HTTP/2, and passes on each stream as a channel of its own. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Http2Streams extends ChannelInitializer<Http2StreamChannel> {
  /** A client may assume 100 until it has the server's settings. */
  static final int MAX_OPEN_STREAMS = 128;

  /** A client's default request rate. A proxy's connection carries many clients' cancellations. */
  private static final int MAX_RESETS_PER_SECOND = 5_000;

  /** How long the open streams may take after a GOAWAY. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  private final Consumer<Channel> onStream;
  private final Runnable onCountChanged;
  private int openCount;

  Http2Streams(Consumer<Channel> onStream, Runnable onCountChanged) {
    this.onStream = onStream;
    this.onCountChanged = onCountChanged;
  }

  /** Replaces the handler {@code codecName} of {@code pipeline}. */
  void install(ChannelPipeline pipeline, String codecName) {
    Http2FrameCodec codec =
        Http2FrameCodecBuilder.forServer()
            .initialSettings(
                Http2Settings.defaultSettings()
                    .maxConcurrentStreams(MAX_OPEN_STREAMS)
                    .maxHeaderListSize(HttpLimits.MAX_HEADER_BYTES))
            .decoderEnforceMaxRstFramesPerWindow(MAX_RESETS_PER_SECOND, 1)
            .encoderEnforceMaxRstFramesPerWindow(MAX_RESETS_PER_SECOND, 1)
            .gracefulShutdownTimeoutMillis(CLOSE_TIMEOUT.toMillis())
            .build();
    pipeline.replace(codecName, codecName, codec);
    pipeline.addAfter(codecName, null, new Http2MultiplexHandler(this));
    // Netty forgets a stream that it refuses, and then closes the connection at that stream's body.
    // It applies the limit again once the client has acknowledged it.
    codec.connection().remote().maxActiveStreams(Integer.MAX_VALUE);
  }

  int countOpenStreams() {
    return openCount;
  }

  @Override
  protected void initChannel(Http2StreamChannel stream) {
    if (openCount >= MAX_OPEN_STREAMS) {
      refuse(stream);
      return;
    }
    changeCount(1);
    stream.closeFuture().addListener(_ -> changeCount(-1));
    onStream.accept(stream);
  }

  /** Tells the client that the request had no effect, and may be sent again. */
  static void refuse(Channel stream) {
    stream.writeAndFlush(new DefaultHttp2ResetFrame(Http2Error.REFUSED_STREAM));
  }

  private void changeCount(int change) {
    openCount += change;
    onCountChanged.run();
  }
}
