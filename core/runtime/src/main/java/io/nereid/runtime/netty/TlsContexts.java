package io.nereid.runtime.netty;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import io.nereid.crypto.Ed25519;
import io.nereid.runtime.tls.Pem;
import io.nereid.runtime.tls.TlsCredentials;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.Security;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** TLS 1.3 contexts, on BoringSSL where its native library loads (journal/transport.md). */
final class TlsContexts {
  private TlsContexts() {}

  static SslContext createPeerServer(TlsCredentials credentials) {
    return build(
        SslContextBuilder.forServer(new SingleKeyManager(credentials))
            .trustManager(createPeerTrust(credentials.authority()))
            .clientAuth(ClientAuth.REQUIRE));
  }

  /** The caller checks the peer's node name, which does not depend on its host name. */
  static SslContext createPeerClient(TlsCredentials credentials) {
    return build(
        SslContextBuilder.forClient()
            .keyManager(new SingleKeyManager(credentials))
            .trustManager(createPeerTrust(credentials.authority()))
            .endpointIdentificationAlgorithm(null));
  }

  static SslContext createHttpServer(TlsCredentials credentials) {
    return build(
        SslContextBuilder.forServer(new SingleKeyManager(credentials))
            .trustManager(credentials.authority()));
  }

  /** Trusts only the authority {@code authorityPem}, or the system's authorities if it is null. */
  static SslContext createHttpClient(@Nullable String authorityPem) {
    SslContextBuilder builder =
        SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    // Nodes accept only TLS 1.3, but a merchant's endpoint may have only TLS 1.2.
    return build(
        authorityPem == null ? builder : builder.trustManager(Pem.parseCertificate(authorityPem)),
        SslProvider.OPENSSL,
        "TLSv1.3",
        "TLSv1.2");
  }

  /** Trusts the system's authorities and {@code authorityPem}. */
  static SslContext createPublicClient(String authorityPem) {
    try {
      TrustManagerFactory system = TrustManagerFactory.getInstance("PKIX");
      system.init((KeyStore) null);
      List<X509Certificate> authorities =
          new ArrayList<>(
              List.of(((X509TrustManager) system.getTrustManagers()[0]).getAcceptedIssuers()));
      authorities.add(Pem.parseCertificate(authorityPem));
      return build(
          SslContextBuilder.forClient()
              .endpointIdentificationAlgorithm("HTTPS")
              .trustManager(authorities));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot read the system's certificate authorities", e);
    }
  }

  /** The JDK's PKIX validation, with the native signature provider if there is one. */
  private static TrustManagerFactory createPeerTrust(X509Certificate authority) {
    try {
      PKIXBuilderParameters parameters =
          new PKIXBuilderParameters(Set.of(new TrustAnchor(authority, null)), null);
      // NettyNetwork checks its own list of revoked certificates.
      parameters.setRevocationEnabled(false);
      // Ed25519 configures the provider, so it must load it first.
      Ed25519.getProviderName();
      AmazonCorrettoCryptoProvider provider = AmazonCorrettoCryptoProvider.INSTANCE;
      if (provider.getLoadingError() == null) {
        // PKIX selects providers by name. The last position leaves every default unchanged.
        Security.addProvider(provider);
        parameters.setSigProvider(provider.getName());
      }
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(new CertPathTrustManagerParameters(parameters));
      return factory;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot create a trust manager", e);
    }
  }

  /** Its engines need no finalizer, which is cheaper, but the context itself is never freed. */
  static SslContext buildLongLived(SslContextBuilder builder) {
    return build(builder, SslProvider.OPENSSL_REFCNT, "TLSv1.3");
  }

  private static SslContext build(SslContextBuilder builder) {
    return build(builder, SslProvider.OPENSSL, "TLSv1.3");
  }

  private static SslContext build(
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
