package io.nereid.runtime.netty;

import io.nereid.runtime.tls.Pem;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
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
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** The TLS contexts of HTTP clients. */
final class ClientTls {
  /** A process rarely uses more than one network. */
  private static final int MAX_SHARED_CONTEXTS = 8;

  private record Trust(@Nullable String authorityPem, boolean isPublic) {}

  /** A context holds the sessions, which thus outlast the client that established them. */
  private static final Map<Trust, ClientTlsContext> SHARED_CONTEXTS = new HashMap<>();

  private ClientTls() {}

  /** Trusts only the authority {@code authorityPem}, or the system's authorities if it is null. */
  static ClientTlsContext getHttpClient(@Nullable String authorityPem) {
    return getShared(
        new Trust(authorityPem, false),
        () ->
            authorityPem == null
                ? createEngineClient(SslContextBuilder.forClient())
                : createNodeClient(List.of(Pem.parseCertificate(authorityPem)), true));
  }

  /** Trusts the system's authorities and {@code authorityPem}. */
  static ClientTlsContext getPublicClient(String authorityPem) {
    return getShared(
        new Trust(authorityPem, true),
        () -> {
          List<X509Certificate> authorities =
              new ArrayList<>(List.of(createTrustManager(null).getAcceptedIssuers()));
          authorities.add(Pem.parseCertificate(authorityPem));
          return createEngineClient(
              SslContextBuilder.forClient()
                  .option(OpenSslContextOption.GROUPS, listGroups())
                  .trustManager(createTrustManager(authorities)),
              "TLSv1.3");
        });
  }

  /** Returns a context that resumes no session. It needs BoringSSL. */
  static ClientTlsContext createIsolatedClient(String authorityPem) {
    OpenSsl.ensureAvailability();
    return createNodeClient(List.of(Pem.parseCertificate(authorityPem)), false);
  }

  private static synchronized ClientTlsContext getShared(
      Trust trust, Supplier<ClientTlsContext> factory) {
    if (SHARED_CONTEXTS.size() >= MAX_SHARED_CONTEXTS && !SHARED_CONTEXTS.containsKey(trust)) {
      SHARED_CONTEXTS.clear();
    }
    return SHARED_CONTEXTS.computeIfAbsent(trust, unused -> factory.get());
  }

  private static ClientTlsContext createNodeClient(
      List<X509Certificate> authorities, boolean resumesSessions) {
    X509TrustManager trustManager = createTrustManager(authorities);
    return OpenSsl.isAvailable()
        ? new BoringSslClientContext(
            new ChainValidator(trustManager), listGroups(), resumesSessions)
        : createEngineClient(SslContextBuilder.forClient().trustManager(trustManager));
  }

  /**
   * Only P-256, which every TLS 1.3 server has, unless the JDK's property names the groups. The
   * post-quantum hybrid costs both ends 2.5 times as much (journal/gateways.md).
   */
  private static String[] listGroups() {
    return System.getProperty("jdk.tls.namedGroups", "P-256").split(",", -1);
  }

  /** Nodes accept only TLS 1.3, but a merchant's endpoint may have only TLS 1.2. */
  private static ClientTlsContext createEngineClient(SslContextBuilder builder) {
    return createEngineClient(builder, "TLSv1.3", "TLSv1.2");
  }

  private static ClientTlsContext createEngineClient(
      SslContextBuilder builder, String... protocols) {
    SslContext context =
        build(builder.endpointIdentificationAlgorithm("HTTPS"), SslProvider.OPENSSL, protocols);
    return (channel, host, port) -> {
      SslHandler handler = context.newHandler(channel.alloc(), host, port);
      handler.setHandshakeTimeoutMillis(0);
      channel.pipeline().addFirst(handler);
      return handler.handshakeFuture();
    };
  }

  /** Trusts the system's authorities if {@code authorities} is null. */
  private static X509TrustManager createTrustManager(@Nullable List<X509Certificate> authorities) {
    try {
      KeyStore store = null;
      if (authorities != null) {
        store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        for (X509Certificate authority : authorities) {
          store.setCertificateEntry(Integer.toString(store.size()), authority);
        }
      }
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(store);
      return (X509TrustManager) factory.getTrustManagers()[0];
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
