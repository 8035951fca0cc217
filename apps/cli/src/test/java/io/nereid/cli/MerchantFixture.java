package io.nereid.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.sun.net.httpserver.HttpServer;
import io.nereid.client.Signer;
import io.nereid.client.Wallet;
import io.nereid.client.WalletDirectory;
import io.nereid.client.merchant.WebhookEndpoint;
import io.nereid.client.merchant.WebhookSecret;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.cluster.LocalCluster;
import io.nereid.merchant.MerchantConfig;
import io.nereid.merchant.MerchantServer;
import io.nereid.merchant.store.ApiKey;
import io.nereid.merchant.store.ApiKeys;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.Schema;
import io.nereid.protocol.codec.Json;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** A merchant's wallet, database and webhook endpoint, and a client of its API. */
final class MerchantFixture implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  final WalletDirectory wallet;
  final Signer signer;
  final Database database;
  final WebhookSecret secret = WebhookSecret.generate(new SecureRandom());
  final String adminKey;

  /** The endpoint answers {@link #rejectionStatus} to a request with such an event. */
  volatile Predicate<JsonNode> isRejected = _ -> false;

  volatile int rejectionStatus = 500;
  volatile String url;
  int webhookConcurrency = 4;
  Duration eventRetention = Duration.ofDays(1);

  private final LocalCluster cluster;
  private final Path directory;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final HttpServer endpoint;
  private final Set<JsonNode> webhooks = ConcurrentHashMap.newKeySet();
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  MerchantFixture(LocalCluster cluster, Path directory, String databaseUrl) throws IOException {
    this.cluster = cluster;
    this.directory = directory;
    wallet = WalletDirectory.create(directory.resolve("shop"), cluster.getClientConfig(), 0, null);
    signer = Signer.unlock(wallet.readKeyFile(), () -> null);
    database = closeLater(new Database(databaseUrl));
    Schema.migrate(database, signer.networkId(), signer.address());
    adminKey = createKey("admin", null, ApiKey.Scope.values());
    endpoint = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    endpoint.createContext(
        "/",
        exchange -> {
          byte[] body = exchange.getRequestBody().readAllBytes();
          Function<String, String> header = exchange.getRequestHeaders()::getFirst;
          secret.verifySignature(
              header.apply("webhook-id"),
              header.apply("webhook-timestamp"),
              header.apply("webhook-signature"),
              body,
              Instant.now());
          JsonNode json = Json.MAPPER.readTree(body);
          List<JsonNode> events =
              json.has("events") ? json.get("events").valueStream().toList() : List.of(json);
          boolean isAccepted = events.stream().noneMatch(isRejected);
          if (isAccepted) {
            webhooks.addAll(events);
          }
          exchange.sendResponseHeaders(isAccepted ? 204 : rejectionStatus, -1);
          exchange.close();
        });
    endpoint.start();
  }

  <T extends AutoCloseable> T closeLater(T resource) {
    resources.push(resource);
    return resource;
  }

  URI getWebhookUrl() {
    return URI.create("http://127.0.0.1:" + endpoint.getAddress().getPort());
  }

  String createKey(String name, Long dailyLimit, ApiKey.Scope... scopes) {
    return database.call(sql -> new ApiKeys(sql).createKey(name, List.of(scopes), dailyLimit));
  }

  /** Returns a wallet with the merchant's key and no history. */
  WalletDirectory copyWallet(String name) {
    return WalletDirectory.create(
        directory.resolve(name), cluster.getClientConfig(), wallet.readKeyFile());
  }

  MerchantServer startServer(
      WalletDirectory files, Database serverDatabase, MerchantConfig.AutoRefund... autoRefunds) {
    MerchantConfig config =
        new MerchantConfig(
            files,
            signer,
            new WebhookEndpoint(getWebhookUrl(), secret, webhookConcurrency, 8),
            Set.of(autoRefunds),
            eventRetention);
    MerchantServer server =
        closeLater(
            new MerchantServer(
                config, serverDatabase, new InetSocketAddress("127.0.0.1", 0), null));
    url = server.getUrl();
    return server;
  }

  Wallet createPayer(String name) {
    return createPayer(name, 0);
  }

  Wallet createPayer(String name, int zone) {
    WalletDirectory files =
        WalletDirectory.create(directory.resolve(name), cluster.getClientConfig(), zone, null);
    Wallet payer = closeLater(Wallet.open(files.path(), () -> null));
    payer.setTimeout(TIMEOUT);
    payer.deposit(cluster.getTreasuryKey(), 100_000, "funding");
    return payer;
  }

  void pay(Wallet payer, long amount, String reference) {
    assertThat(payer.pay(signer.address(), amount, reference).status())
        .isEqualTo(PaymentResult.Status.FINAL);
  }

  /**
   * Kills the merchant's zone, which also has {@code neighbour}. Returns the id of a payment that
   * the zone of {@code payer} signs before it learns of that.
   */
  String payWhileZoneIsKilled(Wallet payer, Wallet neighbour, long amount, String reference) {
    payer.setTimeout(Duration.ofSeconds(5));
    PaymentResult result =
        waitUntil(
            () -> {
              NodeId.listReplicas(0).forEach(cluster::pause);
              PaymentResult attempt = payer.pay(signer.address(), amount, reference);
              if (attempt.status() == PaymentResult.Status.ABANDONED) {
                // On a busy machine, zone 1 noticed the silence first.
                NodeId.listReplicas(0).forEach(cluster::resume);
                waitUntil(
                    () ->
                        payer.pay(neighbour.getAddress(), 1, "probe " + System.nanoTime()).status(),
                    PaymentResult.Status.FINAL::equals);
              }
              return attempt;
            },
            attempt -> attempt.status() == PaymentResult.Status.PENDING);
    NodeId.listReplicas(0).forEach(cluster::kill);
    return result.debit().transfer().id().toString();
  }

  JsonNode createInvoice(String reference, long amount) {
    return post("/v1/invoices", null, Map.of("reference", reference, "amount", amount));
  }

  int getHealthStatus() {
    return http.sendAsync(
            HttpRequest.newBuilder(URI.create(url + "/healthz")).build(),
            HttpResponse.BodyHandlers.discarding())
        .join()
        .statusCode();
  }

  JsonNode get(String path) {
    return call(adminKey, "GET", path, null, null);
  }

  JsonNode post(String path, String idempotencyKey, Object body) {
    return call(adminKey, "POST", path, idempotencyKey, body);
  }

  /** Repeats the request after a 503, as a shop should. */
  JsonNode call(String apiKey, String method, String path, String idempotencyKey, Object body) {
    return Json.MAPPER.readTree(
        waitUntil(
                () -> sendRequest(apiKey, method, path, idempotencyKey, body),
                response -> response.statusCode() != 503)
            .body());
  }

  HttpResponse<String> sendRequest(
      String apiKey, String method, String path, String idempotencyKey, Object body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + path))
            .header("authorization", "Bearer " + apiKey)
            .method(
                method,
                HttpRequest.BodyPublishers.ofByteArray(
                    body == null ? new byte[0] : Json.encode(body)));
    if (idempotencyKey != null) {
      request.header("idempotency-key", idempotencyKey);
    }
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }

  /** Returns the distinct webhooks of {@code type}, once there are {@code count}. */
  List<JsonNode> waitForWebhooks(String type, int count) {
    List<JsonNode> events =
        waitUntil(
            () ->
                webhooks.stream()
                    .filter(event -> event.get("type").asString().equals(type))
                    .toList(),
            found -> found.size() >= count);
    assertThat(events).hasSize(count);
    return events;
  }

  /**
   * Checks that the log has {@code count} events, and that the endpoint has accepted exactly those.
   */
  void assertAllDelivered(int count) {
    waitUntil(webhooks::size, size -> size >= count);
    assertThat(get("/v1/events?limit=1000").get("events").values())
        .hasSize(count)
        .containsExactlyInAnyOrderElementsOf(webhooks)
        .map(event -> event.get("id"))
        .doesNotHaveDuplicates();
  }

  static <T> T waitUntil(Supplier<T> read, Predicate<T> condition) {
    Instant deadline = Instant.now().plus(TIMEOUT);
    T value;
    while (!condition.test(value = read.get())) {
      assertThat(Instant.now()).as("the time of the value %s", value).isBefore(deadline);
      LockSupport.parkNanos(10_000_000);
    }
    return value;
  }

  @Override
  public void close() {
    resources.forEach(resource -> assertThatCode(resource::close).doesNotThrowAnyException());
    endpoint.stop(0);
    http.close();
  }
}
