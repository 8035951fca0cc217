package io.nereid.runtime.netty;

import static io.nereid.runtime.netty.NettyFixture.ANY_PORT;
import static io.nereid.runtime.netty.NettyFixture.AUTHORITY;
import static io.nereid.runtime.netty.NettyFixture.issue;
import static io.nereid.runtime.netty.NettyFixture.takeNext;
import static io.nereid.runtime.netty.NettyFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.metrics.PrometheusMetrics;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.tls.CertificateAuthority;
import io.nereid.runtime.tls.Pem;
import io.nereid.runtime.tls.TlsCredentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class NettyHttpTest {
  private static final Duration SHORT = Duration.ofMillis(100);
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final int CHUNK_BYTES = 1 << 16;

  @AutoClose private final NettyFixture fixture = new NettyFixture();
  private final NettyEventLoop loop = fixture.startLoop();
  private final NettyEventLoop clientLoop = fixture.startLoop();
  private final HttpClient client =
      new NettyHttpClient(clientLoop, Pem.encode(AUTHORITY.getCertificate()));
  private final PrometheusMetrics metrics = new PrometheusMetrics();
  private final Router router = new Router();
  private final BlockingQueue<HttpExchange> heldExchanges = new LinkedBlockingQueue<>();
  private final AtomicInteger streamedChunks = new AtomicInteger();
  private int port;

  @BeforeEach
  void addRoutes() {
    router.addRoute(
        "POST",
        "/echo/{name}",
        (exchange, _) -> Responses.sendJson(exchange, exchange.getRequest()));
    router.addRoute(
        "GET",
        "/delay/{millis}",
        (exchange, parameters) ->
            loop.schedule(
                Duration.ofMillis(Long.parseLong(parameters.getFirst())),
                () -> Responses.sendJson(exchange, "after " + parameters.getFirst())));
    router.addRoute("GET", "/hold", (exchange, _) -> heldExchanges.add(exchange));
    router.addRoute(
        "GET",
        "/stream/{count}",
        (exchange, parameters) -> {
          exchange.startStream(200, Map.of());
          writeChunks(exchange, Integer.parseInt(parameters.getFirst()));
        });
  }

  private void writeChunks(HttpExchange exchange, int count) {
    if (count == 0) {
      exchange.end();
    } else {
      streamedChunks.incrementAndGet();
      exchange.write(new byte[CHUNK_BYTES]);
      exchange.runWhenWritable(() -> writeChunks(exchange, count - 1));
    }
  }

  private String startServer(TlsCredentials credentials, HttpLimits limits) {
    NettyHttpServer server = new NettyHttpServer(loop, router, credentials, limits);
    server.registerMetrics(metrics);
    port = server.listen(ANY_PORT).getPort();
    return (credentials == null ? "http" : "https") + "://127.0.0.1:" + port;
  }

  private Object fetch(String url, HttpRequest request, Duration timeout)
      throws InterruptedException {
    BlockingQueue<Object> results = new LinkedBlockingQueue<>();
    clientLoop.execute(() -> client.fetch(url, request, timeout, results::add, results::add));
    return takeNext(results);
  }

  private HttpResponse get(String url, String path) throws InterruptedException {
    return (HttpResponse) fetch(url, HttpRequest.ofGet(path), LONG);
  }

  private Socket sendRaw(String text) throws IOException {
    Socket socket = new Socket("127.0.0.1", port);
    socket.setSoTimeout(20_000);
    socket.getOutputStream().write(text.replace("\n", "\r\n").getBytes(UTF_8));
    return socket;
  }

  private static String readUntilClosed(Socket socket) throws IOException {
    try (socket) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private long getMetric(String name) {
    return NettyFixture.readMetric(loop, metrics, "nereid_http_" + name);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void carriesRequestsUnchangedOnOneConnection(boolean tls) throws Exception {
    String url =
        startServer(tls ? issue(AUTHORITY, NodeId.LEDGER, "127.0.0.1") : null, HttpLimits.DEFAULT);
    for (int size : new int[] {0, 100, HttpLimits.MAX_BODY_BYTES}) {
      byte[] body = new byte[size];
      new Random(size).nextBytes(body);
      HttpRequest sent =
          new HttpRequest(
              "POST",
              "/echo/a b+é?%",
              Map.of("k&", "v=; +é"),
              Map.of("X-Name", "value"),
              new Bytes(body));
      HttpRequest received = ((HttpResponse) fetch(url, sent, LONG)).decodeJson(HttpRequest.class);
      assertThat(List.of(received.path(), received.query(), received.body()))
          .isEqualTo(List.of(sent.path(), sent.query(), sent.body()));
      assertThat(received.headers()).containsEntry("x-name", "value");
    }
    assertThat(getMetric("connections")).isEqualTo(1);
  }

  @Test
  void clientRejectsCertificateOfAnotherHostOrAuthority() throws Exception {
    for (TlsCredentials credentials :
        List.of(
            issue(AUTHORITY, NodeId.LEDGER, "ledger.invalid"),
            issue(CertificateAuthority.generate(Instant.now()), NodeId.LEDGER, "127.0.0.1"))) {
      assertThat(
              fetch(
                  startServer(credentials, HttpLimits.DEFAULT),
                  HttpRequest.ofGet("/delay/0"),
                  LONG))
          .isInstanceOfSatisfying(
              IOException.class,
              e -> assertThat(e).hasStackTraceContaining("SSLHandshakeException"));
    }
  }

  @Test
  void clientRejectsForAnotherHostACertificateThatItHasAccepted() throws Exception {
    String url = startServer(issue(AUTHORITY, NodeId.LEDGER, "127.0.0.1"), HttpLimits.DEFAULT);
    assertThat(get(url, "/delay/0").status()).isEqualTo(200);

    assertThat(fetch("https://localhost:" + port, HttpRequest.ofGet("/delay/0"), LONG))
        .isInstanceOfSatisfying(
            IOException.class, e -> assertThat(e).hasStackTraceContaining("SSLHandshakeException"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientResumesItsTlsSessionUnlessItIsIsolated(boolean isIsolated) throws Exception {
    startServer(issue(AUTHORITY, NodeId.LEDGER, "127.0.0.1"), HttpLimits.DEFAULT);
    String authority = Pem.encode(AUTHORITY.getCertificate());
    Supplier<NettyHttpClient> factory =
        isIsolated
            ? NettyHttpClient.createIsolatedFactory(clientLoop, authority, Runnable::run)
            : () -> new NettyHttpClient(clientLoop, authority);
    try (ServerSocket relay = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      long firstBytes = countResponseBytes(factory.get(), relay);
      long secondBytes = countResponseBytes(factory.get(), relay);

      // A resumed handshake has no certificate.
      assertThat(firstBytes - secondBytes > 300).isEqualTo(!isIsolated);
    }
  }

  /** Returns what the server sends on one connection of {@code device}, through {@code relay}. */
  private long countResponseBytes(NettyHttpClient device, ServerSocket relay) throws Exception {
    String url = "https://127.0.0.1:" + relay.getLocalPort();
    BlockingQueue<Object> results = new LinkedBlockingQueue<>();
    clientLoop.execute(
        () -> device.fetch(url, HttpRequest.ofGet("/delay/0"), LONG, results::add, results::add));
    try (Socket front = relay.accept();
        Socket back = new Socket("127.0.0.1", port);
        ExecutorService copies = Executors.newVirtualThreadPerTaskExecutor()) {
      var _ = copies.submit(() -> front.getInputStream().transferTo(back.getOutputStream()));
      var byteCount =
          copies.submit(() -> back.getInputStream().transferTo(front.getOutputStream()));
      Object result = results.poll(LONG.toSeconds(), TimeUnit.SECONDS);
      front.shutdownInput();
      back.shutdownInput();
      assertThat(result).isInstanceOf(HttpResponse.class);
      return byteCount.get();
    }
  }

  @Test
  void clientAbortsAHandshakeThatNoRequestAwaits() throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String url = "https://127.0.0.1:" + silent.getLocalPort();
      Cancellable call =
          clientLoop.call(() -> client.fetch(url, HttpRequest.ofGet("/"), LONG, _ -> {}, _ -> {}));
      Socket socket = silent.accept();
      socket.setSoTimeout(5_000);
      assertThat(socket.getInputStream().read()).isPositive();
      assertThat(clientLoop.call(() -> client.isConnected(url))).isFalse();
      clientLoop.runAndWait(
          () -> {
            call.cancel();
            client.abortConnecting(url);
          });

      assertThat(readUntilClosed(socket)).isNotEmpty();
    }
  }

  @Test
  void isolatedClientContinuesItsHandshakeOnlyOnItsExecutor() throws Exception {
    String url = startServer(issue(AUTHORITY, NodeId.LEDGER, "127.0.0.1"), HttpLimits.DEFAULT);
    BlockingQueue<Runnable> steps = new LinkedBlockingQueue<>();
    BlockingQueue<Object> results = new LinkedBlockingQueue<>();
    HttpClient isolated =
        NettyHttpClient.createIsolatedFactory(
                clientLoop, Pem.encode(AUTHORITY.getCertificate()), steps::add)
            .get();
    clientLoop.execute(
        () -> isolated.fetch(url, HttpRequest.ofGet("/delay/0"), LONG, results::add, results::add));
    Runnable step = takeNext(steps);
    assertThat(results.poll(SHORT.toMillis(), TimeUnit.MILLISECONDS)).isNull();
    clientLoop.execute(step);

    assertThat(takeNext(results)).isInstanceOf(HttpResponse.class);
  }

  @Test
  void reportsProgressOnlyToAClientThatAsksForIt() throws Exception {
    String url = startServer(null, HttpLimits.DEFAULT);
    Socket silent = sendRaw("GET /delay/1000 HTTP/1.1\nconnection: close\n\n");
    BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    HttpClient.Listener listener =
        new HttpClient.Listener() {
          @Override
          public void onProgress() {
            events.add("progress");
          }

          @Override
          public void onHeaders(int status, Map<String, String> headers) {
            events.add(status);
          }

          @Override
          public void onData(byte[] data) {}

          @Override
          public void onEnd() {}

          @Override
          public void onFailure(IOException cause) {
            events.add(cause);
          }
        };
    clientLoop.execute(
        () -> client.send(url, HttpRequest.ofGet("/hold").withProgressReports(), LONG, listener));

    assertThat(List.of(takeNext(events), takeNext(events))).containsOnly("progress");
    HttpExchange exchange = takeNext(heldExchanges);
    loop.execute(() -> Responses.sendJson(exchange, "done"));
    Object event = takeNext(events);
    while (event.equals("progress")) {
      event = takeNext(events);
    }
    assertThat(event).isEqualTo(200);
    assertThat(readUntilClosed(silent)).startsWith("HTTP/1.1 200");
  }

  @Test
  void refusesPlainHttpOutsideLoopback() {
    NettyHttpServer server = new NettyHttpServer(loop, router, null, HttpLimits.DEFAULT);
    assertThatThrownBy(() -> server.listen(new InetSocketAddress(0)))
        .hasMessageContaining("requires TLS");
  }

  static Stream<Arguments> listInvalidRequests() {
    return Stream.of(
        arguments("not http\n\n", "400", "malformed"),
        arguments("GET /%zz HTTP/1.1\n\n", "400", "malformed"),
        arguments("GET /hold?a=1&a=2 HTTP/1.1\n\n", "400", "'a' is repeated"),
        arguments(
            "GET /hold HTTP/1.1\nx: " + "x".repeat(20_000) + "\n\n", "413", "request_too_large"),
        arguments("POST /echo/x HTTP/1.1\ncontent-length: 1048577\n\n", "413", "1048577"),
        arguments(
            "POST /echo/x HTTP/1.1\ncontent-length: 1\ncontent-length: 2\n\nxx",
            "400",
            "malformed"),
        arguments(
            "POST /echo/x HTTP/1.1\ntransfer-encoding: chunked\n\n100001\n" + "x".repeat(0x100001),
            "413",
            "request_too_large"));
  }

  @ParameterizedTest(name = "{index}: {1} {2}")
  @MethodSource("listInvalidRequests")
  void rejectsInvalidRequestWithJsonError(String request, String status, String detail)
      throws Exception {
    startServer(null, HttpLimits.DEFAULT);
    try (Socket socket = sendRaw(request)) {
      socket.shutdownOutput();
      assertThat(readUntilClosed(socket))
          .startsWith("HTTP/1.1 " + status)
          .contains("application/json", detail);
    }
  }

  /** A padded request takes several reads, which pauses the socket before its end is read. */
  @ParameterizedTest
  @ValueSource(ints = {1, 12_000})
  void answersAHalfClosedConnectionWhoseInputAwaitsItsTurn(int paddingBytes) throws Exception {
    router.addRoute(
        "GET",
        "/slow",
        (exchange, _) -> {
          LockSupport.parkNanos(Duration.ofMillis(20).toNanos()); // Exceeds the input budget.
          exchange.respond(200, Map.of(), new byte[0]);
        });
    startServer(null, HttpLimits.DEFAULT);
    List<Socket> sockets = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      sockets.add(
          sendRaw(
              "GET /slow HTTP/1.1\nconnection: close\nx: " + "x".repeat(paddingBytes) + "\n\n"));
      sockets.getLast().shutdownOutput();
    }
    for (Socket socket : sockets) {
      try (socket) {
        assertThat(readUntilClosed(socket)).startsWith("HTTP/1.1 200");
      }
    }
  }

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    startServer(null, HttpLimits.DEFAULT);
    String requests =
        "GET /delay/50 HTTP/1.1\n\nOPTIONS /x HTTP/1.1\n\nGET /delay/0 HTTP/1.1\nconnection: close\n\n";
    assertThat(readUntilClosed(sendRaw(requests)))
        .containsSubsequence("after 50", "204", "access-control-allow-origin: *", "after 0");
  }

  @Test
  void handlerDefectFailsOnlyItsRequest() throws Exception {
    String url = startServer(null, HttpLimits.DEFAULT);
    assertThat(get(url, "/delay/not-a-number").status()).isEqualTo(503);
    assertThat(get(url, "/delay/0").status()).isEqualTo(200);
  }

  @Test
  void streamsALargeResponse() throws Exception {
    assertThat(get(startServer(null, HttpLimits.DEFAULT), "/stream/300").body().size())
        .isEqualTo(300 * CHUNK_BYTES);
  }

  @Test
  void slowReaderStopsTheStreamAndIsDisconnected() throws Exception {
    startServer(null, new HttpLimits(10, 1 << 20, LONG, LONG, SHORT));
    try (Socket _ = sendRaw("GET /stream/100000 HTTP/1.1\n\n")) {
      waitUntil(() -> getMetric("dropped_connections_total") == 1);
      assertThat(streamedChunks).hasValueLessThan(1000);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "GET /hold HT", "POST /echo/x HTTP/1.1\ncontent-length: 9\n\nx"})
  void closesIdleAndIncompleteConnections(String prefix) throws Exception {
    startServer(
        null,
        new HttpLimits(
            10, 1 << 20, prefix.isEmpty() ? SHORT : LONG, prefix.isEmpty() ? LONG : SHORT, LONG));
    assertThat(readUntilClosed(sendRaw(prefix))).isEmpty();
  }

  @Test
  void connectionLimitEvictsIdleConnectionsButNotExchanges() throws Exception {
    String url = startServer(null, new HttpLimits(2, 1 << 20, LONG, LONG, LONG));
    try (Socket _ = sendRaw("GET /hold HTTP/1.1\n\n")) {
      HttpExchange held = takeNext(heldExchanges);
      Socket idle = sendRaw("");
      assertThat(get(url, "/delay/0").status()).isEqualTo(200);
      assertThat(readUntilClosed(idle)).isEmpty();
      assertThat(loop.call(held::isOpen)).isTrue();
    }
  }

  @Test
  void exhaustedBodyBudgetRefusesOnlyLargeBodies() throws Exception {
    String url = startServer(null, new HttpLimits(10, 0, LONG, LONG, LONG));
    IntFunction<HttpRequest> createPost =
        size -> new HttpRequest("POST", "/echo/x", Map.of(), Map.of(), new Bytes(new byte[size]));
    assertThat(((HttpResponse) fetch(url, createPost.apply(5000), LONG)).status()).isEqualTo(429);
    assertThat(((HttpResponse) fetch(url, createPost.apply(1000), LONG)).status()).isEqualTo(200);
  }

  /** The second upload is complete, and waits behind a request that is never answered. */
  @ParameterizedTest
  @CsvSource({"false, 60001", "true, 60000"})
  void stalledUploadLosesTheBodyBudget(boolean isPipelined, int contentLength) throws Exception {
    Duration timeout = Duration.ofHours(1);
    String url = startServer(null, new HttpLimits(10, 60_000, timeout, timeout, timeout));
    String upload =
        "POST /echo/x HTTP/1.1\ncontent-length: " + contentLength + "\n\n" + "x".repeat(60_000);
    try (Socket _ = sendRaw((isPipelined ? "GET /hold HTTP/1.1\n\n" : "") + upload)) {
      waitUntil(() -> getMetric("dropped_connections_total") == 1);
      var post =
          new HttpRequest("POST", "/echo/x", Map.of(), Map.of(), new Bytes(new byte[50_000]));
      assertThat(((HttpResponse) fetch(url, post, LONG)).status()).isEqualTo(200);
    }
  }

  @Test
  void timeoutFailsTheCallAndClosesTheExchange() throws Exception {
    String url = startServer(null, HttpLimits.DEFAULT);
    get(url, "/delay/0");
    assertThat(fetch(url, HttpRequest.ofGet("/hold"), SHORT))
        .isInstanceOf(SocketTimeoutException.class);
    HttpExchange held = takeNext(heldExchanges);
    waitUntil(() -> !loop.call(held::isOpen));
  }

  @Test
  void reportsStoppedServer() throws Exception {
    String url = startServer(null, HttpLimits.DEFAULT);
    loop.close();
    assertThat(fetch(url, HttpRequest.ofGet("/hold"), LONG).toString())
        .contains("cannot connect to 127.0.0.1");
  }

  @Test
  void timersRunBetweenTheRequestsOfAFlood() throws Exception {
    int requestCount = 50;
    AtomicInteger handledCount = new AtomicInteger();
    BlockingQueue<Integer> handledCountsAtTimer = new LinkedBlockingQueue<>();
    router.addRoute(
        "GET",
        "/busy",
        (exchange, _) -> {
          handledCount.incrementAndGet();
          LockSupport.parkNanos(3_000_000);
          loop.schedule(Duration.ZERO, () -> handledCountsAtTimer.add(handledCount.get()));
          Responses.sendJson(exchange, "done");
        });
    startServer(null, HttpLimits.DEFAULT);
    List<Socket> sockets = new ArrayList<>();
    for (int i = 0; i < requestCount; i++) {
      sockets.add(sendRaw(""));
    }
    waitUntil(() -> getMetric("connections") == requestCount);
    CompletableFuture<Void> allSent = new CompletableFuture<>();
    loop.execute(allSent::join);
    for (Socket socket : sockets) {
      socket
          .getOutputStream()
          .write("GET /busy HTTP/1.1\r\nconnection: close\r\n\r\n".getBytes(UTF_8));
    }
    allSent.complete(null);
    for (Socket socket : sockets) {
      assertThat(readUntilClosed(socket)).contains("done");
    }
    assertThat(takeNext(handledCountsAtTimer)).isLessThan(10);
  }
}
