package io.nereid.console;

import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.Router;
import java.util.regex.Pattern;

/**
 * Routes that other web origins cannot use. Any page in the user's browser can send requests to a
 * loopback port, and the HTTP server's CORS headers, which suit the nodes' public API, allow them.
 */
final class SameOriginRouter {
  /** Any other name may be an attacker's that resolves to loopback (DNS rebinding). */
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(localhost|127\\.0\\.0\\.1|\\[::1])(:\\d{1,5})?");

  private final Router router = new Router();

  Router getRouter() {
    return router;
  }

  void addRoute(String method, String pathTemplate, Router.Handler handler) {
    router.addRoute(
        method,
        pathTemplate,
        (exchange, pathParameters) -> {
          requireSameOrigin(exchange.getRequest());
          handler.handle(exchange, pathParameters);
        });
  }

  /** A browser sends {@code Origin} with every POST, and every cross-origin read by a script. */
  private static void requireSameOrigin(HttpRequest request) {
    String host = request.headers().getOrDefault("host", "");
    if (!LOOPBACK_HOST.matcher(host).matches()) {
      throw new ApiException(
          ErrorCode.UNAUTHORIZED,
          "the Host header is '" + host + "', expected localhost, 127.0.0.1 or [::1]");
    }
    String origin = request.headers().get("origin");
    if (origin != null && !origin.equals("http://" + host)) {
      throw new ApiException(
          ErrorCode.UNAUTHORIZED, "the Origin header is '" + origin + "', expected http://" + host);
    }
  }
}
