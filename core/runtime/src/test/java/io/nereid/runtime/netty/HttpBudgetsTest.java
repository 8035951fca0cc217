package io.nereid.runtime.netty;

import static io.nereid.runtime.netty.NettyFixture.ANY_PORT;
import static io.nereid.runtime.netty.NettyFixture.takeNext;
import static io.nereid.runtime.netty.NettyFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.Router;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What open exchanges hold counts toward the server's limits. */
class HttpBudgetsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final int MAX_CONNECTIONS = 64;

  @AutoClose private final NettyFixture fixture = new NettyFixture();
  private final NettyEventLoop loop = fixture.startLoop();
  private final BlockingQueue<HttpExchange> heldExchanges = new LinkedBlockingQueue<>();
  private final List<Socket> sockets = new ArrayList<>();
  private InetSocketAddress address;

  private void startServer(long maxBufferedBytes) {
    Router router = new Router();
    router.setFallback((exchange, _) -> heldExchanges.add(exchange));
    HttpLimits limits =
        new HttpLimits(MAX_CONNECTIONS, maxBufferedBytes, TIMEOUT, TIMEOUT, TIMEOUT);
    address = new NettyHttpServer(loop, router, null, limits).listen(ANY_PORT);
  }

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void dropsTheBodyOfARead() throws Exception {
    startServer(1 << 20);

    assertThat(holdExchange(createRequest("GET", 100_000)).getRequest().body().size()).isZero();
  }

  @Test
  void countsABodyUntilItsHandlerTakesIt() throws Exception {
    startServer(60_000);
    HttpExchange first = holdExchange(createRequest("POST", 50_000));

    assertThat(readStatus(send(createRequest("POST", 50_000)))).isEqualTo(429);
    loop.call(first::takeBody);
    assertThat(holdExchange(createRequest("POST", 50_000)).getRequest().body().size())
        .isEqualTo(50_000);
  }

  @Test
  void refusesTooManyHeaderLinesOrQueryParameters() throws Exception {
    startServer(1 << 20);

    for (String format : List.of("a%d: 1\r\n", "a%d=1&")) {
      String template =
          format.endsWith("&") ? "GET /?%s HTTP/1.1\r\n\r\n" : "GET / HTTP/1.1\r\n%s\r\n";
      holdExchange(template.formatted(repeatField(format, HttpLimits.MAX_FIELDS)));
      assertThat(
              readStatus(send(template.formatted(repeatField(format, HttpLimits.MAX_FIELDS + 1)))))
          .isEqualTo(413);
    }
  }

  @Test
  void refusesTheLargeResponsesOfOneTaskThatExceedTheLimit() throws Exception {
    startServer(32 << 20);
    byte[] body = new byte[8 << 20];
    List<HttpExchange> exchanges = holdExchanges("GET", 32);

    loop.runAndWait(() -> exchanges.forEach(it -> it.respond(200, Map.of(), body)));

    List<Integer> statuses = new ArrayList<>();
    for (Socket socket : sockets.reversed()) {
      statuses.add(readStatusOrZero(socket));
    }
    assertThat(statuses).contains(200, 429);
  }

  @Test
  void closesTheLongestStalledConnectionsForResponsesThatCannotBeRefused() throws Exception {
    startServer(1 << 20);
    List<HttpExchange> exchanges = holdExchanges("POST", 16);

    long openCount =
        loop.call(
            () -> {
              for (HttpExchange exchange : exchanges) {
                exchange.startStream(200, Map.of());
                exchange.write(new byte[128 << 10]);
              }
              return exchanges.stream().filter(HttpExchange::isOpen).count();
            });

    assertThat(openCount).isEqualTo(8);
    assertThat(readStatus(sockets.getLast())).isEqualTo(200);
  }

  @Test
  void sendsOneResponseAboveTheLimit() throws Exception {
    startServer(1 << 20);
    HttpExchange exchange = holdExchange("GET / HTTP/1.1\r\nconnection: close\r\n\r\n");

    loop.runAndWait(() -> exchange.respond(200, Map.of(), new byte[16 << 20]));

    assertThat(sockets.getFirst().getInputStream().readAllBytes().length).isGreaterThan(16 << 20);
  }

  @Test
  void streamsTakeHalfOfTheConnectionsAndReturnThemAtADisconnect() throws Exception {
    startServer(1 << 20);
    List<HttpExchange> exchanges = holdExchanges("GET", MAX_CONNECTIONS / 2 + 1);
    CountDownLatch disconnect = new CountDownLatch(1);
    loop.runAndWait(() -> exchanges.getFirst().setDisconnectListener(disconnect::countDown));

    assertThat(loop.call(() -> exchanges.stream().filter(it -> it.tryReserveStreamSlot()).count()))
        .isEqualTo(MAX_CONNECTIONS / 2);
    sockets.getFirst().close();

    assertThat(disconnect.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    waitUntil(() -> loop.call(exchanges.getLast()::tryReserveStreamSlot));
  }

  @Test
  void closesAnIdleConnectionOfAnotherLoopToAdmitANewOne() throws Exception {
    Router router = new Router();
    router.setFallback((exchange, _) -> exchange.respond(200, Map.of(), new byte[0]));
    HttpLimits limits = new HttpLimits(MAX_CONNECTIONS, 1 << 20, TIMEOUT, TIMEOUT, TIMEOUT);
    AtomicInteger connectionCount = new AtomicInteger();
    List<NettyHttpServer> servers =
        Stream.of(loop, fixture.startLoop())
            .map(it -> new NettyHttpServer(it, router, limits, null, connectionCount))
            .toList();
    NettyHttpServer.shareIdleConnections(servers);
    address = servers.getFirst().listen(ANY_PORT);
    while (sockets.size() < MAX_CONNECTIONS) {
      assertThat(readStatus(send(createRequest("GET", 0)))).isEqualTo(200);
    }

    address = servers.getLast().listen(ANY_PORT);
    waitUntil(() -> isAnswered(createRequest("GET", 0)));

    assertThat(new String(sockets.getFirst().getInputStream().readAllBytes(), UTF_8))
        .endsWith("\r\n\r\n");
    waitUntil(() -> connectionCount.get() == MAX_CONNECTIONS);
  }

  private boolean isAnswered(String request) {
    try {
      return readStatus(send(request)) == 200;
    } catch (IOException e) {
      return false;
    }
  }

  private static String repeatField(String format, int count) {
    return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining());
  }

  private static String createRequest(String method, int bodySize) {
    return method
        + " / HTTP/1.1\r\ncontent-length: "
        + bodySize
        + "\r\n\r\n"
        + "x".repeat(bodySize);
  }

  private List<HttpExchange> holdExchanges(String method, int count) throws Exception {
    List<HttpExchange> exchanges = new ArrayList<>();
    while (exchanges.size() < count) {
      exchanges.add(holdExchange(createRequest(method, 0)));
    }
    return exchanges;
  }

  private HttpExchange holdExchange(String request) throws Exception {
    send(request);
    return takeNext(heldExchanges);
  }

  private Socket send(String request) throws IOException {
    Socket socket = new Socket();
    sockets.add(socket);
    socket.setReceiveBufferSize(4 << 10);
    socket.setSoTimeout(20_000);
    socket.connect(address);
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  private static int readStatus(Socket socket) throws IOException {
    String line = new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
    return line.isEmpty() ? 0 : Integer.parseInt(line.substring("HTTP/1.1 ".length()));
  }

  /** The server may have closed the connection as stalled. */
  private static int readStatusOrZero(Socket socket) {
    try {
      return readStatus(socket);
    } catch (IOException e) {
      return 0;
    }
  }
}
