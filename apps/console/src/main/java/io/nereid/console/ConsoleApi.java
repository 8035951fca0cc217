package io.nereid.console;

import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ServerGroup;
import io.nereid.cluster.operator.SupportClient;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.Responses;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The page's data. Signed documents are relayed, so that the browser needs neither a route to the
 * nodes nor their CA certificate, and verifies them itself. Owned by the event loop.
 */
final class ConsoleApi {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final int MAX_OPEN_REQUESTS = 64;
  private static final int RETRY_AFTER_MILLIS = 1_000;

  private record Configuration(ClientConfig network, boolean hasFaucet, boolean hasSupport) {}

  /** The body of {@code POST /api/support}. */
  private record Search(String subject, @Nullable String reference, @Nullable String page) {}

  private final SameOriginRouter routes;
  private int openRequestCount;

  private ConsoleApi(SameOriginRouter routes) {
    this.routes = routes;
  }

  static void addRoutes(
      SameOriginRouter routes,
      ClientConfig config,
      NetworkClient network,
      Monitor monitor,
      @Nullable Faucet faucet,
      @Nullable SigningKey supportKey) {
    Configuration configuration = new Configuration(config, faucet != null, supportKey != null);
    routes.addRoute(
        "GET", "/api/config", (exchange, _) -> Responses.sendJson(exchange, configuration));
    routes.addRoute(
        "GET",
        "/api/overview",
        (exchange, _) -> Responses.sendJson(exchange, monitor.getOverview()));

    ConsoleApi api = new ConsoleApi(routes);
    ServerGroup watchtowers = network.getAllWatchtowers();
    ServerGroup ledger = network.getLedgerNodes();
    api.addCall(
        "GET",
        "/api/audit",
        (_, _) -> watchtowers.getJson("/v1/audit", Map.of(), JsonNode.class, TIMEOUT));
    Duration nextCutTimeout = TIMEOUT.plusMillis(3L * config.genesis().blockIntervalMillis());
    api.addCall(
        "GET",
        "/api/audit/next",
        (_, _) ->
            watchtowers.getJson(
                "/v1/audit", Map.of("after", "now"), JsonNode.class, nextCutTimeout));
    api.addCall(
        "GET",
        "/api/zones/{zone}/exits",
        (request, path) -> {
          long zone = Ranges.parse("zone", path.getFirst(), 0, Genesis.MAX_ZONES - 1L);
          return ledger.getJson(
              "/v1/zones/" + zone + "/exits", request.query(), JsonNode.class, TIMEOUT);
        });
    if (supportKey != null) {
      SupportClient support = new SupportClient(network, supportKey, TIMEOUT);
      api.addCall(
          "POST",
          "/api/support",
          (request, _) -> {
            Search search = Json.decode(request.body().array(), Search.class);
            return support.search(
                SupportClient.parseQuery(search.subject, search.reference, search.page));
          });
    }
    if (faucet != null) {
      api.addCall(
          "POST",
          "/api/faucet",
          (request, _) -> faucet.deposit(Json.decode(request.body().array(), Faucet.Order.class)));
    }
  }

  private void addCall(
      String method,
      String pathTemplate,
      BiFunction<HttpRequest, List<String>, CompletableFuture<?>> call) {
    routes.addRoute(
        method,
        pathTemplate,
        (exchange, path) -> {
          if (openRequestCount == MAX_OPEN_REQUESTS) {
            throw new ApiException(
                ApiError.ofRetryable(
                    ErrorCode.OVERLOADED,
                    "the console has " + MAX_OPEN_REQUESTS + " requests in progress",
                    RETRY_AFTER_MILLIS));
          }
          CompletableFuture<?> result = call.apply(exchange.getRequest(), path);
          openRequestCount++;
          var _ =
              result.whenComplete(
                  (body, failure) -> {
                    openRequestCount--;
                    if (failure == null) {
                      Responses.sendJson(exchange, body);
                    } else {
                      Responses.sendError(exchange, describeFailure(failure));
                    }
                  });
        });
  }

  private static ApiError describeFailure(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof MalformedException) {
      return ApiError.of(ErrorCode.MALFORMED, String.valueOf(cause.getMessage()));
    }
    return cause instanceof ApiException error
        ? error.getError()
        : ApiError.of(ErrorCode.UNAVAILABLE, String.valueOf(cause));
  }
}
