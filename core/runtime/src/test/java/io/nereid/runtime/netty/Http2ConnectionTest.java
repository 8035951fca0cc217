package io.nereid.runtime.netty;

import static io.nereid.runtime.netty.NettyFixture.ANY_PORT;
import static io.nereid.runtime.netty.NettyFixture.AUTHORITY;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.net.NodeId;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What ends a gateway's HTTP/2 connection, and what must not. */
class Http2ConnectionTest {
  private static final int DATA = 0;
  private static final int HEADERS = 1;
  private static final int RST_STREAM = 3;
  private static final int SETTINGS = 4;
  private static final int PING = 6;
  private static final int GOAWAY = 7;
  private static final int END_STREAM_AND_HEADERS = 5;
  private static final byte[] REFUSED_STREAM = {0, 0, 0, 7};
  private static final byte[] CANCEL = {0, 0, 0, 8};

  /** HPACK of {@code GET https://a/}. */
  private static final byte[] GET_ROOT = {(byte) 0x82, (byte) 0x87, (byte) 0x84, 1, 1, 'a'};

  /** HPACK of {@code POST https://a/}. */
  private static final byte[] POST_ROOT = {(byte) 0x83, (byte) 0x87, (byte) 0x84, 1, 1, 'a'};

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private record Frame(int type, int streamId, Bytes body) {}

  @AutoClose private final NettyFixture fixture = new NettyFixture();

  private final NettyEventLoop loop = fixture.startLoop();
  private final BlockingQueue<HttpExchange> heldExchanges = new LinkedBlockingQueue<>();
  private Duration idleTimeout = Duration.ofMinutes(1);
  private NettyHttpServer server;

  @Test
  void servesARequestAfterManyCancelledOnes() throws Exception {
    try (SSLSocket socket = connect(HttpLimits.DEFAULT.requestTimeout())) {
      for (int streamId = 1; streamId < 1_000; streamId += 2) {
        writeFrame(socket, HEADERS, 4, streamId, GET_ROOT);
        writeFrame(socket, RST_STREAM, 0, streamId, CANCEL);
      }

      assertResponse(socket, 1_001);
    }
  }

  @Test
  void pingStartsNoRequestTimeout() throws Exception {
    try (SSLSocket socket = connect(REQUEST_TIMEOUT)) {
      assertResponse(socket, 1);
      Thread.sleep(200);
      writeFrame(socket, PING, 0, 0, new byte[8]);
      Thread.sleep(REQUEST_TIMEOUT.plusSeconds(2));

      assertResponse(socket, 3);
    }
  }

  @Test
  void refusesOnlyTheExcessOfABurstThatPrecedesTheSettings() throws Exception {
    int excessCount = 300;
    try (SSLSocket socket = connect(HttpLimits.DEFAULT.requestTimeout())) {
      for (int index = 0; index < Http2Streams.MAX_OPEN_STREAMS + excessCount; index++) {
        sendPost(socket, 2 * index + 1);
      }

      writeFrame(socket, PING, 0, 0, new byte[8]);

      Map<Integer, Bytes> firstResets = new HashMap<>();
      for (Frame frame = readFrame(socket); frame.type != PING; frame = readFrame(socket)) {
        if (frame.type == RST_STREAM) {
          firstResets.putIfAbsent(frame.streamId, frame.body);
        }
      }
      assertThat(firstResets.values()).hasSize(excessCount).containsOnly(new Bytes(REFUSED_STREAM));
      for (int count = 0; count < Http2Streams.MAX_OPEN_STREAMS; count++) {
        answerHeldRequest();
        readFrameOf(socket, HEADERS);
      }
      assertThat(heldExchanges).isEmpty();
    }
  }

  @Test
  void sendsAGoAwayAtTheIdleTimeout() throws Exception {
    idleTimeout = Duration.ofSeconds(2);
    try (SSLSocket socket = connect(HttpLimits.DEFAULT.requestTimeout())) {
      assertResponse(socket, 1);

      assertThat(readFrameOf(socket, GOAWAY).body.array()).startsWith(0, 0, 0, 1, 0, 0, 0, 0);
    }
  }

  @Test
  void drainSendsAGoAwayAndThenTheOpenResponses() throws Exception {
    try (SSLSocket socket = connect(HttpLimits.DEFAULT.requestTimeout())) {
      sendPost(socket, 1);
      NettyFixture.waitUntil(() -> !heldExchanges.isEmpty());
      CompletableFuture<Boolean> drained = new CompletableFuture<>();

      loop.execute(() -> server.drain(() -> drained.complete(true)));
      readFrameOf(socket, GOAWAY);
      answerHeldRequest();

      assertThat(readFrameOf(socket, HEADERS).streamId).isEqualTo(1);
      NettyFixture.waitUntil(drained::isDone);
    }
  }

  private void answerHeldRequest() throws InterruptedException {
    HttpExchange exchange = NettyFixture.takeNext(heldExchanges);
    loop.execute(() -> exchange.respond(200, Map.of(), new byte[1]));
  }

  private static void sendPost(SSLSocket socket, int streamId) throws IOException {
    writeFrame(socket, HEADERS, 4, streamId, POST_ROOT);
    writeFrame(socket, DATA, 1, streamId, new byte[1]);
  }

  private SSLSocket connect(Duration requestTimeout) throws Exception {
    Router router = new Router();
    router.addRoute("GET", "/", (exchange, _) -> exchange.respond(200, Map.of(), new byte[1]));
    router.addRoute("POST", "/", (exchange, _) -> heldExchanges.add(exchange));
    ServerTls tls =
        ServerTls.ofGateway(NettyFixture.issue(AUTHORITY, NodeId.ofGateway(0), "127.0.0.1"));
    Duration minute = Duration.ofMinutes(1);
    HttpLimits limits = new HttpLimits(1_000, 1 << 20, idleTimeout, requestTimeout, minute);
    server = new NettyHttpServer(loop, router, limits, tls, new AtomicInteger());
    int port = server.listen(ANY_PORT).getPort();
    SSLSocket socket =
        (SSLSocket) NettyFixture.createSocketFactory().createSocket("127.0.0.1", port);
    socket.setSoTimeout((int) NettyFixture.TIMEOUT.toMillis());
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {"h2"});
    socket.setSSLParameters(parameters);
    socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
    writeFrame(socket, SETTINGS, 0, 0, new byte[0]);
    return socket;
  }

  private static void assertResponse(SSLSocket socket, int streamId) throws IOException {
    writeFrame(socket, HEADERS, END_STREAM_AND_HEADERS, streamId, GET_ROOT);
    while (readFrameOf(socket, HEADERS).streamId != streamId) {
      // A cancelled request's response may precede it.
    }
  }

  /** Returns the next frame of {@code type}. No other may end a stream or the connection. */
  private static Frame readFrameOf(SSLSocket socket, int type) throws IOException {
    while (true) {
      Frame frame = readFrame(socket);
      if (frame.type == type) {
        return frame;
      }
      assertThat(frame.type).isNotIn(GOAWAY, RST_STREAM);
    }
  }

  private static Frame readFrame(SSLSocket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    int lengthAndType = input.readInt();
    input.skipNBytes(1);
    return new Frame(
        lengthAndType & 0xff, input.readInt(), new Bytes(input.readNBytes(lengthAndType >>> 8)));
  }

  private static void writeFrame(SSLSocket socket, int type, int flags, int streamId, byte[] body)
      throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(9 + body.length);
    frame.putInt(body.length << 8 | type).put((byte) flags).putInt(streamId).put(body);
    socket.getOutputStream().write(frame.array());
  }
}
