package io.nereid.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Json;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** A proxy for the gateway of a local cluster without TLS. It can report every grant as ended. */
final class ForgingGateway implements AutoCloseable {
  private static final Set<String> CONNECTION_HEADERS =
      Set.of("connection", "content-length", "expect", "host", "transfer-encoding", "upgrade");

  /** Whether each preparation of a draw gets the error {@code grant_ended}. */
  volatile boolean forgesErrors;

  /** Whether the state {@code ended} replaces {@code active} in each status. */
  volatile boolean forgesStatuses;

  final AtomicInteger forgedErrorCount = new AtomicInteger();
  final AtomicInteger forgedStatusCount = new AtomicInteger();

  private final ClientConfig config;
  private final Topology.Endpoint upstream;
  private final HttpServer server;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  ForgingGateway(ClientConfig config) throws IOException {
    this.config = config;
    upstream = config.topology().listGateways().getFirst();
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/", this::handleRequest);
    server.setExecutor(executor);
    server.start();
  }

  /** Returns the network with this proxy as its only gateway. Streams bypass it. */
  ClientConfig createClientConfig() {
    Topology topology = config.topology();
    String url = "http://127.0.0.1:" + server.getAddress().getPort();
    return config.withTopology(
        new Topology(
            topology.nodes(),
            topology.zoneWatchtowers(),
            List.of(new Topology.Endpoint(url, upstream.streamUrl())),
            topology.groups()));
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    HttpResponse<byte[]> response = forwardRequest(exchange);
    int status = response.statusCode();
    byte[] body = response.body();
    if (forgesErrors && path.endsWith("/v1/draws/prepare")) {
      status = ErrorCode.GRANT_ENDED.getHttpStatus();
      body = Json.encode(ApiError.of(ErrorCode.GRANT_ENDED, "forged"));
      forgedErrorCount.incrementAndGet();
    } else if (forgesStatuses && path.endsWith("/v1/grant-status")) {
      String json = new String(body, StandardCharsets.UTF_8);
      body = json.replace("\"active\"", "\"ended\"").getBytes(StandardCharsets.UTF_8);
      forgedStatusCount.incrementAndGet();
    }
    exchange.getResponseHeaders().putAll(response.headers().map());
    CONNECTION_HEADERS.forEach(exchange.getResponseHeaders()::remove);
    exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  private HttpResponse<byte[]> forwardRequest(HttpExchange exchange) throws IOException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(upstream.url() + exchange.getRequestURI()))
            .method(
                exchange.getRequestMethod(),
                HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
    exchange.getRequestHeaders().keySet().stream()
        .filter(name -> !CONNECTION_HEADERS.contains(name.toLowerCase(Locale.ROOT)))
        .forEach(name -> request.header(name, exchange.getRequestHeaders().getFirst(name)));
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray()).join();
  }

  @Override
  public void close() {
    server.stop(0);
    http.shutdownNow();
    executor.shutdownNow();
  }
}
