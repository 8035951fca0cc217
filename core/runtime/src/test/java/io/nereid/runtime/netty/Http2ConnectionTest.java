package io.nereid.runtime.netty;

import static io.nereid.runtime.netty.NettyFixture.ANY_PORT;
import static io.nereid.runtime.netty.NettyFixture.AUTHORITY;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.http.Router;
import io.nereid.runtime.net.NodeId;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Frames that must not end a gateway's HTTP/2 connection. */
class Http2ConnectionTest {
  private static final int HEADERS = 1;
  private static final int RST_STREAM = 3;
  private static final int SETTINGS = 4;
  private static final int PING = 6;
  private static final int GOAWAY = 7;
  private static final int END_STREAM_AND_HEADERS = 5;
  private static final byte[] CANCEL = {0, 0, 0, 8};

  /** HPACK of {@code GET https://a/}. */
  private static final byte[] GET_ROOT = {(byte) 0x82, (byte) 0x87, (byte) 0x84, 1, 1, 'a'};

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  @AutoClose private final NettyFixture fixture = new NettyFixture();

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

  private SSLSocket connect(Duration requestTimeout) throws Exception {
    Router router = new Router();
    router.addRoute("GET", "/", (exchange, _) -> exchange.respond(200, Map.of(), new byte[1]));
    ServerTls tls =
        ServerTls.ofGateway(NettyFixture.issue(AUTHORITY, NodeId.ofGateway(0), "127.0.0.1"));
    Duration minute = Duration.ofMinutes(1);
    HttpLimits limits = new HttpLimits(100, 1 << 20, minute, requestTimeout, minute);
    int port =
        new NettyHttpServer(fixture.startLoop(), router, limits, tls, new AtomicInteger())
            .listen(ANY_PORT)
            .getPort();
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
    DataInputStream input = new DataInputStream(socket.getInputStream());
    while (true) {
      int lengthAndType = input.readInt();
      input.skipNBytes(1);
      int actualStreamId = input.readInt();
      input.skipNBytes(lengthAndType >>> 8);
      assertThat(lengthAndType & 0xff).isNotIn(GOAWAY, RST_STREAM);
      if ((lengthAndType & 0xff) == HEADERS && actualStreamId == streamId) {
        return;
      }
    }
  }

  private static void writeFrame(SSLSocket socket, int type, int flags, int streamId, byte[] body)
      throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(9 + body.length);
    frame.putInt(body.length << 8 | type).put((byte) flags).putInt(streamId).put(body);
    socket.getOutputStream().write(frame.array());
  }
}
