package io.nereid.testkit.merchant;

import io.nereid.client.WalletDirectory;
import io.nereid.client.merchant.WebhookSecret;
import io.nereid.client.rpc.Futures;
import io.nereid.client.store.KeyFile;
import io.nereid.cluster.FreePorts;
import io.nereid.merchant.store.ApiKey;
import io.nereid.merchant.store.ApiKeys;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.Schema;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Json;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.config.SecretFiles;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.runtime.netty.NettyHttpClient;
import io.nereid.testkit.bench.ResourceMonitor;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * What a large merchant runs: PostgreSQL, two merchant servers, and four shops behind a load
 * balancer.
 */
final class MerchantSite implements AutoCloseable {
  private static final int SHOP_COUNT = 4;
  private static final int SERVER_COUNT = 2;

  final Database merchantDatabase;
  final Database shopDatabase;
  final List<String> shopUrls = new ArrayList<>();

  private final TemporaryPostgres postgres =
      new TemporaryPostgres("-c shared_buffers=2GB -c max_wal_size=8GB -c max_connections=200");
  private final int firstPort = FreePorts.findRange(SERVER_COUNT);
  private final Map<Integer, ServerProcess> servers = new HashMap<>();
  private final List<ServerProcess> shops = new ArrayList<>();
  private final Path directory;
  private final List<String> serverCommand;
  private final String apiKey;
  private int webhookCount;

  /**
   * {@code onOrderCommitted} receives a reference, on {@code loop}, when a shop has answered its
   * webhook.
   */
  MerchantSite(
      NettyEventLoop loop,
      Path launcher,
      Path directory,
      WalletDirectory wallet,
      Consumer<String> onOrderCommitted)
      throws IOException {
    this.directory = directory;
    String merchantUrl = postgres.createDatabase("merchant");
    String shopUrl = postgres.createDatabase("shop");
    merchantDatabase = new Database(merchantUrl);
    shopDatabase = new Database(shopUrl);
    KeyFile keyFile = wallet.readKeyFile();
    Schema.migrate(merchantDatabase, keyFile.networkId(), keyFile.address());
    shopDatabase.call(
        sql ->
            sql.update("CREATE TABLE orders (event_id TEXT PRIMARY KEY, reference TEXT NOT NULL)"));
    apiKey =
        merchantDatabase.call(
            sql ->
                new ApiKeys(sql).createKey("shop", List.of(ApiKey.Scope.values()), Long.MAX_VALUE));
    String secret = WebhookSecret.generate(new SecureRandom()).encode();
    Path secretFile = directory.resolve("webhook.secret");
    SecretFiles.write(secretFile, secret.getBytes(StandardCharsets.UTF_8));

    List<String> serverUrls = new ArrayList<>();
    for (int i = 0; i < SERVER_COUNT; i++) {
      WalletDirectory.create(directory.resolve("server-" + i), wallet.readConfig(), keyFile);
      serverUrls.add("http://127.0.0.1:" + (firstPort + i));
    }
    Path settingsFile = directory.resolve("shop.json");
    JsonFiles.writeSecret(
        settingsFile, new ShopProcess.Settings(serverUrls, apiKey, secret, shopUrl));
    for (int i = 0; i < SHOP_COUNT; i++) {
      ProcessBuilder builder =
          new ProcessBuilder(
              ProcessHandle.current().info().command().orElseThrow(),
              "-Xmx512m",
              "-XX:+UseSerialGC",
              "-cp",
              System.getProperty("java.class.path"),
              ShopProcess.class.getName(),
              settingsFile.toString(),
              Integer.toString(i));
      shops.add(new ServerProcess(builder, directory.resolve("shop-" + i + ".log")));
      shopUrls.add(shops.getLast().getUrl());
    }

    serverCommand =
        List.of(
            launcher.toString(),
            "merchant",
            "serve",
            "--json",
            "--database=" + merchantUrl,
            "--secret-file=" + secretFile,
            "--webhook-batch-size=200",
            "--webhook-url=" + startLoadBalancer(loop, onOrderCommitted) + "/webhooks");
  }

  void startServer(int index) throws IOException {
    List<String> command = new ArrayList<>(serverCommand);
    command.addAll(
        List.of(
            "--wallet=" + directory.resolve("server-" + index), "--port=" + (firstPort + index)));
    servers.put(
        index,
        new ServerProcess(
            new ProcessBuilder(command), directory.resolve("server-" + index + ".log")));
  }

  void killServer(int index) {
    Objects.requireNonNull(servers.remove(index)).close();
  }

  HttpRequest createRead(String path, Map<String, String> query) {
    return new HttpRequest(
        "GET", path, query, Map.of("authorization", "Bearer " + apiKey), Bytes.EMPTY);
  }

  HttpRequest createPost(String path, String idempotencyKey, Object body) {
    return new HttpRequest(
        "POST",
        path,
        Map.of(),
        Map.of("authorization", "Bearer " + apiKey, "idempotency-key", idempotencyKey),
        new Bytes(Json.encode(body)));
  }

  String getServerUrl(int index) {
    return Objects.requireNonNull(servers.get(index)).getUrl();
  }

  Duration readCpuTime(int index) {
    return Objects.requireNonNull(servers.get(index))
        .getHandle()
        .info()
        .totalCpuDuration()
        .orElse(Duration.ZERO);
  }

  /** Returns 0 on a system without {@code /proc}. */
  long readPeakMemoryMib(int index) {
    return ResourceMonitor.readPeakRssMib(
            Objects.requireNonNull(servers.get(index)).getHandle().pid())
        .orElse(0L);
  }

  private String startLoadBalancer(NettyEventLoop loop, Consumer<String> onOrderCommitted) {
    JsonCalls calls = new JsonCalls(loop, new NettyHttpClient(loop, null));
    Router router = new Router();
    router.addRoute(
        "POST",
        "/webhooks",
        (exchange, _) -> {
          HttpRequest request = exchange.getRequest();
          Futures.observe(
              loop,
              calls.forward(exchange, shopUrls, webhookCount++, Map.of()),
              _ ->
                  ShopProcess.listPaidEvents(request).stream()
                      .map(ShopProcess::getReference)
                      .forEach(onOrderCommitted),
              _ -> {});
        });
    return JsonCalls.listen(loop, router);
  }

  @Override
  public void close() throws IOException {
    try (postgres;
        merchantDatabase;
        shopDatabase) {
      servers.values().forEach(ServerProcess::close);
      shops.forEach(ServerProcess::close);
    }
  }
}
