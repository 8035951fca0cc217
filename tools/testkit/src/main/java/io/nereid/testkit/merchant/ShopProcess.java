package io.nereid.testkit.merchant;

import io.nereid.client.merchant.WebhookSecret;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.Event;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Json;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.runtime.netty.NettyHttpClient;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * A stateless web server: it calls the merchant servers with its API key, and inserts each paid
 * order.
 */
public final class ShopProcess {
  record Settings(
      List<String> merchantUrls, String apiKey, String webhookSecret, String databaseUrl) {}

  record Batch(List<Event> events) {}

  private ShopProcess() {}

  /** The arguments are the file with the {@link Settings}, and the shop's index. */
  public static void main(String[] arguments) {
    Settings settings = JsonFiles.read(Path.of(arguments[0]), Settings.class);
    int index = Integer.parseInt(arguments[1]);
    CompletableFuture<Void> stopped = new CompletableFuture<>();
    NettyEventLoop loop = NettyEventLoop.start("shop", 1, stopped::completeExceptionally);
    JsonCalls calls = new JsonCalls(loop, new NettyHttpClient(loop, null));
    WebhookSecret secret = WebhookSecret.parse(settings.webhookSecret);
    Database database = new Database(settings.databaseUrl);
    Router router = new Router();
    router.addRoute(
        "POST",
        "/v1/{collection}",
        (exchange, _) -> {
          var _ =
              calls.forward(
                  exchange,
                  settings.merchantUrls,
                  index,
                  Map.of("authorization", "Bearer " + settings.apiKey));
        });
    router.addRoute(
        "POST",
        "/webhooks",
        (exchange, _) -> {
          HttpRequest request = exchange.getRequest();
          var _ =
              CompletableFuture.runAsync(
                      () -> insertOrders(database, secret, request), Thread::startVirtualThread)
                  .whenCompleteAsync(
                      (_, failure) -> JsonCalls.respond(exchange, Bytes.EMPTY, failure), loop);
        });
    System.out.println(
        Json.MAPPER.writeValueAsString(Map.of("url", JsonCalls.listen(loop, router))));
    stopped.join();
  }

  static List<Event> listPaidEvents(HttpRequest webhook) {
    return Json.decode(webhook.body().array(), Batch.class).events.stream()
        .filter(
            event ->
                event.type() == Event.Type.INVOICE_PAID || event.type() == Event.Type.CHARGE_PAID)
        .toList();
  }

  static String getReference(Event event) {
    return event.charge() != null
        ? event.charge().id()
        : Objects.requireNonNull(event.invoice()).reference();
  }

  /** Only the event's id is unique, so a second event for an order would show as a second row. */
  private static void insertOrders(Database database, WebhookSecret secret, HttpRequest request) {
    UnaryOperator<String> header = name -> request.headers().getOrDefault("webhook-" + name, "");
    secret.verifySignature(
        header.apply("id"),
        header.apply("timestamp"),
        header.apply("signature"),
        request.body().array(),
        Instant.now());
    List<Event> events = listPaidEvents(request);
    database.call(
        sql ->
            sql.updateRows(
                "INSERT INTO orders VALUES :rows ON CONFLICT DO NOTHING",
                events,
                event -> new Object[] {event.id(), getReference(event)}));
  }
}
