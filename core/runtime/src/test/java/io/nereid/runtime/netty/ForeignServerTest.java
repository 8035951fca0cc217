package io.nereid.runtime.netty;

import static io.nereid.runtime.netty.NettyFixture.AUTHORITY;
import static io.nereid.runtime.netty.NettyFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.http.HandshakeException;
import io.nereid.runtime.http.HttpProxies;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.tls.Pem;
import io.nereid.runtime.tls.TlsCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ProxySelector;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The HTTP client with servers that are not nodes: proxies, and endpoints with an older TLS. */
class ForeignServerTest {
  @AutoClose private final NettyFixture fixture = new NettyFixture();
  private final NettyEventLoop loop = fixture.startLoop();

  @Test
  void tunnelsThroughProxyToTls12Server() throws Exception {
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(
        new KeyManager[] {
          new SingleKeyManager(NettyFixture.issue(AUTHORITY, NodeId.LEDGER, "shop.invalid"))
        },
        null,
        null);
    try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      BlockingQueue<Object> results = fetchThroughProxy(proxy);
      try (Socket tunnel = proxy.accept()) {
        assertThat(readHead(tunnel))
            .startsWith("CONNECT shop.invalid:443 ")
            .contains("Basic dXNlcjpzZWNyZXQ=");
        writeText(tunnel, "HTTP/1.1 200 OK\r\n\r\n");
        SSLSocket server = (SSLSocket) tls.getSocketFactory().createSocket(tunnel, null, true);
        server.setEnabledProtocols(new String[] {"TLSv1.2"});
        assertThat(readHead(server)).startsWith("GET /hooks ");
        writeText(server, "HTTP/1.1 204 No Content\r\n\r\n");
        assertThat(NettyFixture.takeNext(results))
            .isInstanceOfSatisfying(
                HttpResponse.class, response -> assertThat(response.status()).isEqualTo(204));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void tellsAResetHandshakeFromAClosedOne(boolean isReset) throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      NettyHttpClient client = new NettyHttpClient(loop, Pem.encode(AUTHORITY.getCertificate()));
      BlockingQueue<Object> results = new LinkedBlockingQueue<>();
      String url = "https://127.0.0.1:" + server.getLocalPort();
      loop.execute(
          () -> client.fetch(url, HttpRequest.ofGet("/"), TIMEOUT, results::add, results::add));
      try (Socket connection = server.accept()) {
        assertThat(connection.getInputStream().read(new byte[4_096])).isPositive();
        connection.setSoLinger(isReset, 0);
      }

      assertThat(NettyFixture.takeNext(results))
          .isInstanceOfSatisfying(
              HandshakeException.class, it -> assertThat(it.isReset()).isEqualTo(isReset));
    }
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void waitsBrieflyForItsBusyConnectionAfterAFurtherOneIsRefused(boolean isFirstAnswered)
      throws Exception {
    SSLContext tls = SSLContext.getInstance("TLS");
    TlsCredentials credentials = NettyFixture.issue(AUTHORITY, NodeId.LEDGER, "127.0.0.1");
    tls.init(new KeyManager[] {new SingleKeyManager(credentials)}, null, null);
    try (ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      NettyHttpClient client = new NettyHttpClient(loop, Pem.encode(AUTHORITY.getCertificate()));
      BlockingQueue<Object> results = new LinkedBlockingQueue<>();
      String url = "https://127.0.0.1:" + server.getLocalPort();
      Runnable call =
          () -> client.fetch(url, HttpRequest.ofGet("/"), TIMEOUT, results::add, results::add);
      loop.execute(call);
      try (Socket plain = server.accept()) {
        Socket admitted = tls.getSocketFactory().createSocket(plain, null, true);
        readHead(admitted);
        loop.execute(call);
        try (Socket refused = server.accept()) {
          assertThat(refused.getInputStream().read(new byte[4_096])).isPositive();
          refused.setSoLinger(true, 0);
        }
        assertThat(results.poll(100, TimeUnit.MILLISECONDS)).isNull();

        if (isFirstAnswered) {
          writeText(admitted, "HTTP/1.1 204 No Content\r\n\r\n");
          readHead(admitted);
          writeText(admitted, "HTTP/1.1 204 No Content\r\n\r\n");
          assertThat(List.of(NettyFixture.takeNext(results), NettyFixture.takeNext(results)))
              .hasOnlyElementsOfType(HttpResponse.class);
        } else {
          assertThat(NettyFixture.takeNext(results)).isInstanceOf(HandshakeException.class);
        }
      }
    }
  }

  @Test
  void reportsRefusalOfProxy() throws Exception {
    try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      BlockingQueue<Object> results = fetchThroughProxy(proxy);
      try (Socket tunnel = proxy.accept()) {
        readHead(tunnel);
        writeText(tunnel, "HTTP/1.1 407 Denied\r\ncontent-length: 0\r\n\r\n");
        assertThat(NettyFixture.takeNext(results))
            .asString()
            .endsWith("proxy 127.0.0.1 to shop.invalid:443: status: 407 Denied");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "pay.invalid,true",
    "a.internal.invalid,false",
    "notinternal.invalid,true",
    "127.0.0.1,false"
  })
  void excludesHostsFromProxy(String host, boolean expected) {
    HttpProxies proxies =
        new HttpProxies(
            ProxySelector.of(null),
            Map.of("HTTPS_PROXY", "proxy.invalid:3128", "no_proxy", "other, .internal.invalid"));
    assertThat(proxies.findProxy(URI.create("https://" + host)).isPresent()).isEqualTo(expected);
  }

  private BlockingQueue<Object> fetchThroughProxy(ServerSocket proxy) throws IOException {
    proxy.setSoTimeout((int) TIMEOUT.toMillis());
    NettyHttpClient client =
        new NettyHttpClient(loop, Pem.encode(AUTHORITY.getCertificate()))
            .useProxies(
                new HttpProxies(
                    ProxySelector.of(null),
                    Map.of("https_proxy", "http://user:secret@127.0.0.1:" + proxy.getLocalPort())));
    BlockingQueue<Object> results = new LinkedBlockingQueue<>();
    loop.execute(
        () ->
            client.fetch(
                "https://shop.invalid",
                HttpRequest.ofGet("/hooks"),
                TIMEOUT,
                results::add,
                results::add));
    return results;
  }

  private static String readHead(Socket socket) throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int next = socket.getInputStream().read();
      assertThat(next).as("the byte after '%s'", head).isNotNegative();
      head.append((char) next);
    }
    return head.toString();
  }

  private static void writeText(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(StandardCharsets.US_ASCII));
  }
}
