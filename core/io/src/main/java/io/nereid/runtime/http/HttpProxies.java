package io.nereid.runtime.http;

import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the HTTP proxy of a URL: by the JVM's settings, and else by the usual variables. */
public record HttpProxies(ProxySelector selector, Map<String, String> environment) {
  public static final HttpProxies NONE = new HttpProxies(ProxySelector.of(null), Map.of());

  public static HttpProxies fromSystem() {
    return new HttpProxies(
        Objects.requireNonNullElse(ProxySelector.getDefault(), NONE.selector), System.getenv());
  }

  /** Returns the proxy's URL, which may have a user and a password. */
  public Optional<URI> findProxy(URI target) {
    for (Proxy proxy : selector.select(target)) {
      if (proxy.type() == Proxy.Type.HTTP && proxy.address() instanceof InetSocketAddress address) {
        String host = address.getHostString();
        return Optional.of(
            URI.create(
                "http://"
                    + (host.contains(":") ? "[" + host + "]" : host)
                    + ":"
                    + address.getPort()));
      }
    }
    String proxy = getVariable(target.getScheme() + "_proxy");
    return proxy.isEmpty() || isExcluded(target.getHost().toLowerCase(Locale.ROOT))
        ? Optional.empty()
        : Optional.of(URI.create(proxy.contains("://") ? proxy : "http://" + proxy));
  }

  private boolean isExcluded(String host) {
    return host.matches("localhost|127(\\.\\d+){3}|\\[::1]")
        || Stream.of(getVariable("no_proxy").toLowerCase(Locale.ROOT).split("[,\\s]+"))
            .anyMatch(
                entry ->
                    entry.equals("*")
                        || ("." + host).endsWith("." + entry.replaceFirst("^\\*?\\.", "")));
  }

  private String getVariable(String name) {
    return environment
        .getOrDefault(name, environment.getOrDefault(name.toUpperCase(Locale.ROOT), ""))
        .strip();
  }
}
