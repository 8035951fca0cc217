package io.nereid.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.net.VersionRange;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.util.ReferenceCountUtil;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/** Feeds bytes to the readers of peer frames and HTTP requests, without a socket. */
public final class SocketParsers {
  private static final AtomicReference<Throwable> FAILURE = new AtomicReference<>();
  private static final NettyEventLoop LOOP = NettyEventLoop.start("fuzz", 1, FAILURE::set);
  private static final NettyHttpServer SERVER =
      new NettyHttpServer(LOOP, new Router(), null, HttpLimits.DEFAULT);

  private SocketParsers() {}

  /** The frames that are delivered must account for no more than the bytes that are consumed. */
  public static void readPeerFrames(byte[] input) {
    FrameCounter counter = new FrameCounter();
    Greeting greeting = new Greeting(1, VersionRange.SUPPORTED, Hash.ZERO);
    ByteBuf buffer = greeting.writeTo(Unpooled.buffer()).writeBytes(input);
    try {
      Greeting.read(Unpooled.wrappedBuffer(input));
    } catch (CorruptedFrameException e) {
      assertThat(e).hasMessageContaining("the greeting has marker");
    }
    try {
      new PeerConnection(LOOP, null, null, counter).decode(null, buffer, List.of());
    } catch (CorruptedFrameException e) {
      assertThat(e).hasMessageContaining("frame length");
    }
    assertThat(FAILURE.get()).isNull();
    assertThat(counter.byteCount).isLessThanOrEqualTo(buffer.readerIndex());
  }

  public static void readHttpRequests(byte[] input) {
    EmbeddedChannel channel = new EmbeddedChannel(new HttpRequestDecoder());
    HttpRequestReader reader = new HttpRequestReader(SERVER);
    try {
      channel.writeInbound(Unpooled.wrappedBuffer(input));
      for (HttpObject part = channel.readInbound(); part != null; part = channel.readInbound()) {
        HttpRequestReader.Result result = reader.read(part);
        ReferenceCountUtil.release(part);
        if (result != null) {
          SERVER.releaseBodyBytes(result.request().body().size());
        }
      }
    } catch (ApiException e) {
      assertThat(e.getError().code()).isIn(ErrorCode.MALFORMED, ErrorCode.REQUEST_TOO_LARGE);
    } finally {
      reader.discard();
      channel.finishAndReleaseAll();
    }
  }

  private static final class FrameCounter implements PeerConnection.Listener {
    int byteCount;

    @Override
    public void onMessage(PeerConnection connection, FrameHeader header, byte[] payload) {
      byteCount += Integer.BYTES + 1 + payload.length;
    }

    @Override
    public void onHandshake(PeerConnection connection, X509Certificate certificate) {}

    @Override
    public void onGreeting(PeerConnection connection, Greeting greeting) {}

    @Override
    public void onClose(PeerConnection connection) {}
  }
}
