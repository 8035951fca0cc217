package io.nereid.runtime.netty;

import io.nereid.runtime.tls.Pem;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** The TLS contexts of HTTP clients. */
final class ClientTls {
  /** A process rarely uses more than one network. */
  private static final int MAX_SHARED_CONTEXTS = 8;

  private record Trust(@Nullable String authorityPem, boolean isPublic) {}

  /** A context holds the sessions, which thus outlast the client that established them. */
  private static final Map<Trust, SslContext> SHARED_CONTEXTS = new HashMap<>();

  private ClientTls() {}

  /** Trusts only the authority {@code authorityPem}, or the system's authorities if it is null. */
  static SslContext getHttpClient(@Nullable String authorityPem) {
    return getShared(
        new Trust(authorityPem, false), () -> createHttpClient(authorityPem, SslProvider.OPENSSL));
  }

  /** Trusts the system's authorities and {@code authorityPem}. */
  static SslContext getPublicClient(String authorityPem) {
    return getShared(new Trust(authorityPem, true), () -> createPublicClient(authorityPem));
  }

  private static synchronized SslContext getShared(Trust trust, Supplier<SslContext> factory) {
    if (SHARED_CONTEXTS.size() >= MAX_SHARED_CONTEXTS && !SHARED_CONTEXTS.containsKey(trust)) {
      SHARED_CONTEXTS.clear();
    }
    return SHARED_CONTEXTS.computeIfAbsent(trust, unused -> factory.get());
  }

  /**
   * Returns a context that resumes no session. Its engines need no finalizer, which is much cheaper
   * for the collector, but the context itself is never freed.
   */
  static SslContext createIsolatedClient(@Nullable String authorityPem) {
    SslContext context = createHttpClient(authorityPem, SslProvider.OPENSSL_REFCNT);
    if (context.sessionContext() instanceof OpenSslSessionContext sessions) {
      sessions.setSessionCacheEnabled(false);
    }
    return context;
  }

  private static SslContext createHttpClient(@Nullable String authorityPem, SslProvider provider) {
    SslContextBuilder builder =
        authorityPem == null
            ? SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS")
            : createNodeClient()
                .trustManager(createTrustManager(List.of(Pem.parseCertificate(authorityPem))));
    // Nodes accept only TLS 1.3, but a merchant's endpoint may have only TLS 1.2.
    return build(builder, provider, "TLSv1.3", "TLSv1.2");
  }

  /**
   * Offers only P-256, which every TLS 1.3 server has, unless the JDK's property names the groups.
   * The post-quantum hybrid costs both ends 2.5 times as much (journal/gateways.md).
   */
  private static SslContextBuilder createNodeClient() {
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .endpointIdentificationAlgorithm("HTTPS")
            .option(OpenSslContextOption.USE_TASKS, false);
    return System.getProperty("jdk.tls.namedGroups") == null
        ? builder.option(OpenSslContextOption.GROUPS, new String[] {"P-256"})
        : builder;
  }

  private static SslContext createPublicClient(String authorityPem) {
    try {
      TrustManagerFactory system = TrustManagerFactory.getInstance("PKIX");
      system.init((KeyStore) null);
      List<X509Certificate> authorities =
          new ArrayList<>(
              List.of(((X509TrustManager) system.getTrustManagers()[0]).getAcceptedIssuers()));
      authorities.add(Pem.parseCertificate(authorityPem));
      return build(
          createNodeClient().trustManager(createTrustManager(authorities)),
          SslProvider.OPENSSL,
          "TLSv1.3");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot read the system's certificate authorities", e);
    }
  }

  private static TrustManager createTrustManager(List<X509Certificate> authorities) {
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (X509Certificate authority : authorities) {
        store.setCertificateEntry(Integer.toString(store.size()), authority);
      }
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(store);
      return new CachingTrustManager((X509ExtendedTrustManager) factory.getTrustManagers()[0]);
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("cannot create a trust manager", e);
    }
  }

  /** Uses BoringSSL where its native library loads, and else the JDK. */
  static SslContext build(
      SslContextBuilder builder, SslProvider nativeProvider, String... protocols) {
    try {
      return builder
          .sslProvider(OpenSsl.isAvailable() ? nativeProvider : SslProvider.JDK)
          .protocols(protocols)
          .build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }
}
