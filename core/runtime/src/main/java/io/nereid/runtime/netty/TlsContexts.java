package io.nereid.runtime.netty;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import io.nereid.crypto.Ed25519;
import io.nereid.runtime.tls.TlsCredentials;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.security.GeneralSecurityException;
import java.security.Security;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.Set;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;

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

  static SslContext build(SslContextBuilder builder) {
    return ClientTls.build(builder, SslProvider.OPENSSL, "TLSv1.3");
  }
}
