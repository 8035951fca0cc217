package io.nereid.runtime.http;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.MalformedException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Dispatches requests by method and path. Owned by the event loop. */
public final class Router {
  public static final ApiError INTERNAL_ERROR =
      ApiError.of(ErrorCode.UNAVAILABLE, "internal error; see the server's log");

  /** Handles a request; {@code pathParameters} are the segments that matched {@code {name}}. */
  public interface Handler {
    void handle(HttpExchange exchange, List<String> pathParameters);
  }

  private record Route(String method, List<String> segments, Handler handler) {
    @Nullable List<String> match(String[] path) {
      if (path.length != segments.size()) {
        return null;
      }
      List<String> parameters = new ArrayList<>();
      for (int i = 0; i < path.length; i++) {
        if (segments.get(i).startsWith("{")) {
          parameters.add(path[i]);
        } else if (!segments.get(i).equals(path[i])) {
          return null;
        }
      }
      return parameters;
    }
  }

  private final List<Route> routes = new ArrayList<>();
  private final Map<String, Router> childrenByPrefix = new LinkedHashMap<>();
  private @Nullable Router parent;
  private final Map<String, Runnable> preconditions = new HashMap<>();

  /**
   * Runs {@code check}, which may throw an {@link ApiException}, before each handler of {@code
   * path}.
   */
  public void addPrecondition(String path, Runnable check) {
    preconditions.put(path, check);
  }

  private Handler fallback =
      (exchange, _) -> {
        HttpRequest request = exchange.getRequest();
        throw new ApiException(
            ErrorCode.NOT_FOUND, "no route for " + request.method() + " " + request.path());
      };

  /** Adds a route such as {@code /v1/channels/{address}}. The first match wins. */
  public void addRoute(String method, String pathTemplate, Handler handler) {
    routes.add(new Route(method, List.of(pathTemplate.split("/", -1)), handler));
  }

  /** Returns a router for the paths below {@code prefix}, which inherits the routes it lacks. */
  public Router createChild(String prefix) {
    Router child = new Router();
    child.parent = this;
    childrenByPrefix.put(prefix + "/", child);
    return child;
  }

  /** Sets the handler of the requests that match no route. */
  public void setFallback(Handler handler) {
    fallback = handler;
  }

  /**
   * Like {@link #dispatch}, and returns false after a defect in the handler. That fails its request
   * only: otherwise any client could stop every replica.
   */
  public boolean dispatchGuarded(HttpExchange exchange) {
    try {
      dispatch(exchange);
      return true;
    } catch (UncheckedIOException diskFailure) {
      throw diskFailure;
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(Router.class)
          .error("The handler of {} failed", exchange.getRequest().path(), e);
      return false;
    }
  }

  /** Runs the matching handler, and reports its {@link ApiException} or malformed input. */
  public void dispatch(HttpExchange exchange) {
    String path = exchange.getRequest().path();
    try {
      for (Map.Entry<String, Router> child : childrenByPrefix.entrySet()) {
        if (path.startsWith(child.getKey())) {
          child.getValue().runHandler(exchange, path.substring(child.getKey().length() - 1));
          return;
        }
      }
      runHandler(exchange, path);
    } catch (ApiException | MalformedException e) {
      Responses.sendError(exchange, toApiError(e, path));
    }
  }

  /**
   * Returns the answer for {@code failure} in the handler of {@code subject}, and logs a defect.
   */
  public static ApiError toApiError(RuntimeException failure, String subject) {
    if (failure instanceof ApiException refusal) {
      return refusal.getError();
    } else if (failure instanceof MalformedException) {
      return ApiError.of(ErrorCode.MALFORMED, String.valueOf(failure.getMessage()));
    }
    LoggerFactory.getLogger(Router.class).error("The handler of {} failed", subject, failure);
    return INTERNAL_ERROR;
  }

  private void runHandler(HttpExchange exchange, String path) {
    String method = exchange.getRequest().method();
    String[] segments = routes.isEmpty() ? new String[0] : path.split("/", -1);
    for (Route route : routes) {
      List<String> parameters = route.method.equals(method) ? route.match(segments) : null;
      if (parameters != null) {
        preconditions.getOrDefault(path, () -> {}).run();
        route.handler.handle(exchange, parameters);
        return;
      }
    }
    if (parent != null) {
      parent.runHandler(exchange, path);
    } else {
      fallback.handle(exchange, List.of());
    }
  }
}
