package io.nereid.merchant.api;

import io.nereid.client.ZoneSealedException;
import io.nereid.client.rpc.Futures;
import io.nereid.merchant.RequestException;
import io.nereid.merchant.leader.HealthMonitor;
import io.nereid.merchant.store.ApiKey;
import io.nereid.merchant.store.ApiKeys;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.StoreException;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.http.Router;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs each request on a virtual thread, once the database has confirmed its API key. */
public final class ApiRouter {
  private static final Logger LOG = LoggerFactory.getLogger(ApiRouter.class);
  private static final int MAX_OPEN_REQUESTS = 4_096;
  private static final long MAX_OPEN_BODY_BYTES = 64 << 20;
  private static final String SCHEME = "Bearer ";

  /** Returns the JSON body of a 200 response. It may block. */
  interface Handler {
    Object handle(ApiRequest request) throws InterruptedException;
  }

  record ErrorBody(RequestException.Code code, String message) {}

  private final EventLoop loop;
  private final Router router;
  private final Batcher<String, Map<String, ApiKey>> keyLookups;
  private int openRequestCount;
  private long openBodyBytes;

  public ApiRouter(EventLoop loop, Router router, Database database, HealthMonitor health) {
    this.loop = loop;
    this.router = router;
    this.keyLookups =
        new Batcher<>(hashes -> database.call(sql -> new ApiKeys(sql).findValidKeys(hashes)));
    // A lookup proves that the database answers, and adds no load beyond one batch at a time.
    router.addRoute(
        "GET",
        "/healthz",
        (exchange, _) ->
            startRequest(
                exchange,
                () -> {
                  keyLookups.call("");
                  health.requireHealthy();
                  return Map.of();
                }));
  }

  /**
   * Refuses any query parameter but {@code queryNames}, which its caller would take for a filter.
   */
  void addRoute(
      String method, String path, ApiKey.Scope scope, Handler handler, String... queryNames) {
    router.addRoute(
        method,
        path,
        (exchange, parameters) -> {
          HttpRequest http = exchange.getRequest();
          startRequest(
              exchange,
              () -> {
                ApiRequest request =
                    new ApiRequest(http, parameters, authorizeRequest(http, scope));
                request.requireKnownQuery(List.of(queryNames));
                return handler.handle(request);
              });
        });
  }

  private void startRequest(HttpExchange exchange, Callable<Object> work) {
    int bodyBytes = exchange.getRequest().body().size();
    if (openRequestCount >= MAX_OPEN_REQUESTS || openBodyBytes + bodyBytes > MAX_OPEN_BODY_BYTES) {
      sendResponse(
          exchange,
          createError(
              RequestException.Code.OVERLOADED, openRequestCount + " requests are in progress"));
      return;
    }
    openRequestCount++;
    openBodyBytes += bodyBytes;
    Thread.startVirtualThread(
        () -> {
          HttpResponse response = computeResponse(work);
          loop.execute(
              () -> {
                openRequestCount--;
                openBodyBytes -= bodyBytes;
                sendResponse(exchange, response);
              });
        });
  }

  private ApiKey authorizeRequest(HttpRequest request, ApiKey.Scope scope) {
    String header = request.headers().getOrDefault("authorization", "");
    if (!header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new RequestException(
          RequestException.Code.UNAUTHORIZED,
          "the request needs the header 'Authorization: Bearer API_KEY'");
    }
    String hash = ApiKeys.hashSecret(header.substring(SCHEME.length()).strip());
    ApiKey key = keyLookups.call(hash).get(hash);
    if (key == null) {
      throw new RequestException(
          RequestException.Code.UNAUTHORIZED, "the API key is unknown or revoked");
    }
    if (!key.scopes().contains(scope)) {
      throw new RequestException(
          RequestException.Code.FORBIDDEN,
          "the API key '%s' lacks the scope '%s'"
              .formatted(key.name(), scope.name().toLowerCase(Locale.ROOT)));
    }
    return key;
  }

  private static HttpResponse computeResponse(Callable<Object> work) {
    try {
      return createResponse(200, work.call());
    } catch (Exception e) {
      Throwable cause = Futures.unwrap(e);
      String message = String.valueOf(cause.getMessage());
      return switch (cause) {
        case RequestException refusal -> createError(refusal.getCode(), message);
        case MalformedException _ -> createError(RequestException.Code.MALFORMED, message);
        case ApiException _, ZoneSealedException _ ->
            createError(RequestException.Code.UNAVAILABLE, message);
        case StoreException failure when failure.isUnencodableText() ->
            createError(RequestException.Code.MALFORMED, message);
        case StoreException _ -> {
          LOG.warn("A request failed: {}", message);
          yield createError(
              RequestException.Code.UNAVAILABLE, "the database failed; repeat the request");
        }
        default -> {
          LOG.error("A request failed", cause);
          yield createError(RequestException.Code.UNAVAILABLE, Router.INTERNAL_ERROR.message());
        }
      };
    }
  }

  private static HttpResponse createError(RequestException.Code code, String message) {
    return createResponse(code.getHttpStatus(), new ErrorBody(code, message));
  }

  private static HttpResponse createResponse(int status, Object body) {
    return new HttpResponse(
        status, Map.of("content-type", "application/json"), new Bytes(Json.encode(body)));
  }

  private static void sendResponse(HttpExchange exchange, HttpResponse response) {
    exchange.respond(response.status(), response.headers(), response.body().array());
  }
}
