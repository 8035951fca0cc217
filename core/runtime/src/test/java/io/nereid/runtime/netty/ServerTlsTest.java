package io.nereid.runtime.netty;

import static io.nereid.runtime.netty.NettyFixture.ANY_PORT;
import static io.nereid.runtime.netty.NettyFixture.AUTHORITY;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.runtime.http.Router;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.tls.TlsCredentials;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The server's TLS against the JDK's implementation. */
class ServerTlsTest {
  @AutoClose private final NettyFixture fixture = new NettyFixture();
  private final AtomicInteger connectionCount = new AtomicInteger();
  private int maxSegmentBytes = Integer.MAX_VALUE;
  private boolean corruptsOutput;

  @ParameterizedTest
  @CsvSource({"0, 1", "300, 1", "16384, 1000", "16385, 100000", "1048576, 100000"})
  void carriesABodyInSegmentsOfAnySize(int bodySize, int segmentBytes) throws Exception {
    maxSegmentBytes = segmentBytes;
    try (SSLSocket socket = connect(0)) {
      assertEcho(socket, bodySize);
    }
  }

  @Test
  void sendsAChainThatExceedsTheHandshakeBuffer() throws Exception {
    try (SSLSocket socket = connect(8)) {
      assertEcho(socket, 1);
      assertThat(socket.getSession().getPeerCertificates()).hasSize(9);
    }
  }

  @Test
  void followsAKeyUpdate() throws Exception {
    try (SSLSocket socket = connect(0)) {
      socket.startHandshake();
      socket.startHandshake(); // In TLS 1.3 the JDK sends a KeyUpdate instead.
      assertEcho(socket, 100);
    }
  }

  @Test
  void refusesTls12WithAnAlert() throws Exception {
    try (SSLSocket socket = connect(0)) {
      socket.setEnabledProtocols(new String[] {"TLSv1.2"});
      assertThatThrownBy(socket::startHandshake).hasMessageContaining("protocol_version");
    }
  }

  @Test
  void closesAfterACorruptRecord() throws Exception {
    try (SSLSocket socket = connect(0)) {
      socket.startHandshake();
      corruptsOutput = true;
      assertThatThrownBy(() -> assertEcho(socket, 1)).hasMessageContaining("bad_record_mac");
      NettyFixture.waitUntil(() -> connectionCount.get() == 0);
    }
  }

  @Test
  void answersACloseNotification() throws Exception {
    try (SSLSocket socket = connect(0)) {
      socket.startHandshake();
      socket.shutdownOutput();
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  private static void assertEcho(SSLSocket socket, int bodySize) throws IOException {
    byte[] bytes = new byte[bodySize];
    new Random(bodySize).nextBytes(bytes);
    String body = "\r\n\r\n" + new String(bytes, ISO_8859_1);
    String head = "POST /echo HTTP/1.1\r\nconnection: close\r\ncontent-length: " + bodySize;
    socket.getOutputStream().write((head + body).getBytes(ISO_8859_1));
    assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
        .startsWith("HTTP/1.1 200")
        .endsWith(body);
  }

  /** Starts a server whose chain has {@code issuerCount} further certificates. */
  private SSLSocket connect(int issuerCount) throws Exception {
    TlsCredentials credentials = NettyFixture.issue(AUTHORITY, NodeId.LEDGER, "127.0.0.1");
    List<X509Certificate> chain = new ArrayList<>(List.of(credentials.certificate()));
    chain.addAll(Collections.nCopies(issuerCount, AUTHORITY.getCertificate()));
    Router router = new Router();
    router.addRoute(
        "POST",
        "/echo",
        (exchange, _) -> exchange.respond(200, Map.of(), exchange.takeBody().array()));
    ServerTls tls = ServerTls.ofChain(chain, credentials.key());
    int port =
        new NettyHttpServer(fixture.startLoop(), router, HttpLimits.DEFAULT, tls, connectionCount)
            .listen(ANY_PORT)
            .getPort();

    return (SSLSocket)
        NettyFixture.createSocketFactory()
            .createSocket(new SegmentingSocket(port), "127.0.0.1", port, true);
  }

  private final class SegmentingSocket extends Socket {
    SegmentingSocket(int port) throws IOException {
      super("127.0.0.1", port);
      setTcpNoDelay(true);
      setSoTimeout(20_000);
    }

    @Override
    public OutputStream getOutputStream() throws IOException {
      return new FilterOutputStream(super.getOutputStream()) {
        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          if (corruptsOutput) {
            bytes[offset + length - 1]++;
          }
          for (int sent = 0; sent < length; sent += Math.min(maxSegmentBytes, length)) {
            out.write(bytes, offset + sent, Math.min(maxSegmentBytes, length - sent));
          }
        }
      };
    }
  }
}
