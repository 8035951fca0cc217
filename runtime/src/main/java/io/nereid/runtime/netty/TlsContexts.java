package io.nereid.runtime.netty;

import io.nereid.runtime.tls.TlsCredentials;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.UncheckedIOException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** TLS 1.3 contexts, on BoringSSL where its native library loads (journal/transport.md). */
final class TlsContexts {
  private TlsContexts() {}

  static SslContext createPeerServer(TlsCredentials credentials) {
    return build(
        SslContextBuilder.forServer(new SingleKeyManager(credentials))
            .trustManager(credentials.authority())
            .clientAuth(ClientAuth.REQUIRE));
  }

  /** The caller checks the peer's node name, which does not depend on its host name. */
  static SslContext createPeerClient(TlsCredentials credentials) {
    return build(
        SslContextBuilder.forClient()
            .keyManager(new SingleKeyManager(credentials))
            .trustManager(credentials.authority())
            .endpointIdentificationAlgorithm(null));
  }

  static SslContext createHttpServer(TlsCredentials credentials) {
    return build(
        SslContextBuilder.forServer(new SingleKeyManager(credentials))
            .trustManager(credentials.authority()));
  }

  /** Trusts only {@code authority}, or the system's authorities if it is null. */
  static SslContext createHttpClient(@Nullable X509Certificate authority) {
    SslContextBuilder builder =
        SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
    return build(authority == null ? builder : builder.trustManager(authority));
  }

  private static SslContext build(SslContextBuilder builder) {
    try {
      return builder
          .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
          .protocols("TLSv1.3")
          .build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }
}
