package io.nereid.runtime.netty;

import io.nereid.runtime.Cancellable;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.tls.Pem;
import io.netty.handler.ssl.SslContext;
import java.net.URI;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The {@link HttpClient} on real sockets. Its connections close with the event loop. */
public final class NettyHttpClient implements HttpClient {
  private final NettyEventLoop loop;
  private final @Nullable X509Certificate authority;
  private final Map<String, HttpConnectionPool> pools = new HashMap<>();
  private @Nullable SslContext tlsContext;

  /** Trusts only the authority {@code caCertificatePem}, or the system's if it is null. */
  public NettyHttpClient(NettyEventLoop loop, @Nullable String caCertificatePem) {
    this.loop = loop;
    this.authority = caCertificatePem == null ? null : Pem.parseCertificate(caCertificatePem);
  }

  @Override
  public Cancellable send(
      String baseUrl, HttpRequest request, Duration timeout, Listener listener) {
    HttpConnectionPool pool = pools.computeIfAbsent(baseUrl, this::createPool);
    HttpCall call = new HttpCall(loop, pool, request, timeout, listener);
    pool.submit(call);
    return call;
  }

  private HttpConnectionPool createPool(String baseUrl) {
    URI base = URI.create(baseUrl);
    boolean usesTls = "https".equals(base.getScheme());
    if (base.getHost() == null || !(usesTls || "http".equals(base.getScheme()))) {
      throw new IllegalArgumentException(
          "URL is '" + baseUrl + "', expected http[s]://HOST[:PORT]");
    }
    // Loading the TLS library is a noticeable part of a CLI call, so it waits until it is needed.
    if (usesTls && tlsContext == null) {
      tlsContext = TlsContexts.createHttpClient(authority);
    }
    return new HttpConnectionPool(loop, base, usesTls ? tlsContext : null);
  }
}
