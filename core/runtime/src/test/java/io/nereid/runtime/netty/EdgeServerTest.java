package io.nereid.runtime.netty;

import static io.nereid.runtime.netty.NettyFixture.ANY_PORT;
import static io.nereid.runtime.netty.NettyFixture.AUTHORITY;
import static io.nereid.runtime.netty.NettyFixture.takeNext;
import static io.nereid.runtime.netty.NettyFixture.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway's listeners, with TLS. */
class EdgeServerTest {
  @AutoClose private final NettyFixture fixture = new NettyFixture();

  private final NettyEventLoop loop = fixture.startLoop();
  private final BlockingQueue<HttpExchange> heldExchanges = new LinkedBlockingQueue<>();
  private final ServerTls tls =
      ServerTls.ofGateway(NettyFixture.issue(AUTHORITY, NodeId.ofGateway(0), "127.0.0.1"));
  private final BlockingQueue<Long> admittedCounts = new LinkedBlockingQueue<>();
  private volatile boolean isProxyTrusted;
  private EdgeServer server;
  private int port;

  @BeforeEach
  void startServer() {
    Router router = new Router();
    router.addRoute("GET", "/hold", (exchange, _) -> heldExchanges.add(exchange));
    router.addRoute(
        "GET",
        "/client",
        (exchange, _) -> Responses.sendJson(exchange, exchange.getPeerAddress().getHostAddress()));
    router.addRoute(
        "GET",
        "/stream",
        (exchange, _) -> {
          exchange.tryReserveStreamSlot();
          exchange.startStream(200, Map.of());
          exchange.write("line\n".getBytes(ISO_8859_1));
          heldExchanges.add(exchange);
        });

    router.addRoute(
        "GET",
        "/count",
        (exchange, _) -> {
          admittedCounts.add(server.countAdmitted());
          Responses.sendJson(exchange, "counted");
        });
    server = new EdgeServer(List.of(new EdgeServer.Loop(loop, router)), tls, _ -> isProxyTrusted);
    port = server.listenForVisits(ANY_PORT, EdgeServer.Shedding.NEVER).getPort();
  }

  @Test
  void completesABurstOfHandshakesOfWhichSomeAreAbandoned() throws Exception {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    loop.execute(release::join);
    List<Future<String>> responses = new ArrayList<>();
    try (ExecutorService clients = Executors.newCachedThreadPool()) {
      for (int index = 0; index < 40; index++) {
        SSLSocket socket = connect(new byte[0]);
        if (index % 2 == 0) {
          responses.add(clients.submit(() -> fetch(socket, "/client")));
        } else {
          socket.setSoTimeout(1);
          assertThatThrownBy(socket::startHandshake).isInstanceOf(IOException.class);
          socket.close();
        }
      }
      release.complete(true);

      for (Future<String> response : responses) {
        assertThat(response.get()).startsWith("HTTP/1.1 200");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "50524f58592054435034203230332e302e3131332e372031302e302e302e312031203434330d0a, 203.0.113.7",
    "0d0a0d0a000d0a515549540a2111000ccb0071070a000001000101bb, 203.0.113.7",
    "0d0a0d0a000d0a515549540a20000000, 127.0.0.1",
    "'', 127.0.0.1"
  })
  void takesTheClientFromAProxyHeaderOfEitherVersion(String header, String client)
      throws Exception {
    isProxyTrusted = true;

    assertThat(fetch(connect(HexFormat.of().parseHex(header)), "/client"))
        .endsWith('"' + client + '"');
  }

  @Test
  void refusesAProxyHeaderFromAnotherPeer() throws Exception {
    try (SSLSocket socket =
        connect("PROXY TCP4 203.0.113.7 10.0.0.1 1 443\r\n".getBytes(ISO_8859_1))) {
      assertThatThrownBy(socket::startHandshake).isInstanceOf(IOException.class);
    }
  }

  @Test
  void drainAnswersOpenRequestsEndsStreamsAndRefusesNewConnections() throws Exception {
    SSLSocket stream = sendRequest("GET /stream HTTP/1.1");
    takeNext(heldExchanges);
    SSLSocket payer = sendRequest("GET /hold HTTP/1.1");
    HttpExchange payment = takeNext(heldExchanges);

    CompletableFuture<Void> drained = server.drain();
    assertThat(readUntilClosed(stream)).contains("line");
    assertThat(drained).isNotDone();
    loop.execute(() -> Responses.sendJson(payment, "paid"));

    assertThat(readUntilClosed(payer)).contains("connection: close").endsWith("\"paid\"");
    waitUntil(drained::isDone);
    assertThatThrownBy(() -> connect(new byte[0])).isInstanceOf(ConnectException.class);
  }

  @Test
  void answersARequestWhoseClientHasClosedItsOutput() throws Exception {
    SSLSocket socket = sendRequest("GET /hold HTTP/1.1");
    HttpExchange exchange = takeNext(heldExchanges);
    socket.shutdownOutput();
    Thread.sleep(200);

    loop.execute(() -> Responses.sendJson(exchange, "paid"));

    assertThat(readUntilClosed(socket)).endsWith("\"paid\"");
  }

  @Test
  void endsAStreamWhoseClientHasClosedItsOutput() throws Exception {
    try (SSLSocket socket = sendRequest("GET /stream HTTP/1.1")) {
      HttpExchange exchange = takeNext(heldExchanges);

      socket.shutdownOutput();

      waitUntil(() -> !loop.call(exchange::isOpen));
    }
  }

  @Test
  void streamsToAnHttp10ClientWithoutChunks() throws Exception {
    SSLSocket socket = sendRequest("GET /stream HTTP/1.0");

    loop.execute(takeNext(heldExchanges)::end);

    assertThat(readUntilClosed(socket)).doesNotContain("chunked").endsWith("\r\n\r\nline\n");
  }

  @Test
  void servesATargetInAbsoluteForm() throws Exception {
    assertThat(fetch(connect(new byte[0]), "HTTPS://pay.example.com:443/client?a=b"))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void servesOnePageForEachConnectionWhileItsLoopIsSaturated() throws Exception {
    assertThat(server.tryAdmitPage()).isTrue();
    AtomicBoolean isLoaded = new AtomicBoolean(true);
    loop.execute(() -> occupyLoop(isLoaded));
    waitUntil(() -> !server.tryAdmitPage());

    assertThat(fetch(connect(new byte[0]), "/client")).startsWith("HTTP/1.1 200");
    assertThat(server.tryAdmitPage()).isTrue();
    assertThat(server.tryAdmitPage()).isFalse();

    isLoaded.set(false);
    waitUntil(server::tryAdmitPage);
  }

  @Test
  void servesEstablishedConnectionsBetweenTheAdmissionsOfABurst() throws Exception {
    SSLSocket established = sendRequest("GET /count HTTP/1.1");
    assertThat(takeNext(admittedCounts)).isEqualTo(1);
    List<Socket> burst = new ArrayList<>();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    loop.execute(release::join);
    while (burst.size() < 200) {
      burst.add(new Socket("127.0.0.1", port));
    }
    established.getOutputStream().write("GET /count HTTP/1.1\r\n\r\n".getBytes(ISO_8859_1));
    release.complete(true);

    assertThat(takeNext(admittedCounts)).isLessThanOrEqualTo(1 + 2 * 8);
    waitUntil(() -> server.countAdmitted() == 201);
    established.close();
    for (Socket socket : burst) {
      socket.close();
    }
  }

  @Test
  void givesNoConnectionToALoopWhoseInputIsBacklogged() throws Exception {
    NettyEventLoop secondLoop = fixture.startLoop();
    Semaphore slowPermits = new Semaphore(2);
    Router router = new Router();
    router.addRoute(
        "GET",
        "/loop",
        (it, _) -> Responses.sendJson(it, loop.isLoopThread() ? "first" : "second"));
    router.addRoute(
        "GET",
        "/slow",
        (_, _) -> {
          slowPermits.acquireUninterruptibly();
          LockSupport.parkNanos(30_000_000);
        });
    port =
        new EdgeServer(
                List.of(new EdgeServer.Loop(loop, router), new EdgeServer.Loop(secondLoop, router)),
                tls,
                _ -> false)
            .listenForVisits(ANY_PORT, EdgeServer.Shedding.NEVER)
            .getPort();
    List<SSLSocket> slowClients = new ArrayList<>();
    while (slowClients.size() < 4) {
      SSLSocket socket = sendRequest("GET /loop HTTP/1.1");
      byte[] response = new byte[1_024];
      if (new String(response, 0, socket.getInputStream().read(response), ISO_8859_1)
          .endsWith("\"second\"")) {
        slowClients.add(socket);
      } else {
        socket.close();
      }
    }

    // Two slow requests make the others wait, and the third stops the loop in that state.
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    secondLoop.execute(release::join);
    for (SSLSocket socket : slowClients) {
      socket.getOutputStream().write("GET /slow HTTP/1.1\r\n\r\n".getBytes(ISO_8859_1));
    }
    release.complete(true);
    waitUntil(slowPermits::hasQueuedThreads);

    try {
      for (int count = 0; count < 6; count++) {
        assertThat(fetch(connect(new byte[0]), "/loop")).endsWith("\"first\"");
      }
    } finally {
      slowPermits.release(slowClients.size());
      for (SSLSocket socket : slowClients) {
        socket.close();
      }
    }
  }

  private void occupyLoop(AtomicBoolean isLoaded) {
    LockSupport.parkNanos(1_000_000);
    if (isLoaded.get()) {
      loop.execute(() -> occupyLoop(isLoaded));
    }
  }

  /** Sends {@code prefix} before the handshake. */
  private SSLSocket connect(byte[] prefix) throws Exception {
    Socket socket = new Socket("127.0.0.1", port);
    socket.setSoTimeout((int) NettyFixture.TIMEOUT.toMillis());
    socket.getOutputStream().write(prefix);
    return (SSLSocket)
        NettyFixture.createSocketFactory().createSocket(socket, "127.0.0.1", port, true);
  }

  private SSLSocket sendRequest(String line) throws Exception {
    SSLSocket socket = connect(new byte[0]);
    socket.getOutputStream().write((line + "\r\n\r\n").getBytes(ISO_8859_1));
    return socket;
  }

  private static String fetch(SSLSocket socket, String target) {
    try {
      socket
          .getOutputStream()
          .write(("GET " + target + " HTTP/1.1\r\nconnection: close\r\n\r\n").getBytes(ISO_8859_1));
      return readUntilClosed(socket);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String readUntilClosed(SSLSocket socket) throws IOException {
    try (socket) {
      return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
  }
}
