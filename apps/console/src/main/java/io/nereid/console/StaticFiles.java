package io.nereid.console;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The page and its bundle, which {@code npm run build} in {@code apps/console/web} generates. */
final class StaticFiles {
  private StaticFiles() {}

  /** The page may connect to its own origin and to {@code connectOrigins}. */
  static void addRoutes(SameOriginRouter routes, List<String> connectOrigins) {
    String policy =
        String.join(
            "; ",
            "default-src 'none'",
            "script-src 'self'",
            "style-src 'self'",
            "img-src 'self'",
            ("connect-src 'self' " + String.join(" ", connectOrigins)).strip(),
            "base-uri 'none'",
            "form-action 'none'",
            "frame-ancestors 'none'",
            "require-trusted-types-for 'script'");
    addFile(routes, "/", "index.html", "text/html", policy);
    addFile(routes, "/console.js", "console.js", "text/javascript", policy);
    addFile(routes, "/console.css", "console.css", "text/css", policy);
    addFile(routes, "/icon.svg", "icon.svg", "image/svg+xml", policy);
  }

  private static void addFile(
      SameOriginRouter routes, String path, String name, String mediaType, String policy) {
    byte[] content = readResource(name);
    Map<String, String> headers =
        Map.of(
            "content-type",
            mediaType + "; charset=utf-8",
            "content-security-policy",
            policy,
            "cache-control",
            "no-cache",
            "referrer-policy",
            "same-origin");
    routes.addRoute("GET", path, (exchange, _) -> exchange.respond(200, headers, content));
  }

  private static byte[] readResource(String name) {
    try (InputStream in = StaticFiles.class.getResourceAsStream("bundle/" + name)) {
      return Objects.requireNonNull(in, "the jar has no bundle/" + name).readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
