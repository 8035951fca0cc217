package io.nereid.runtime.netty;

import io.nereid.runtime.tls.TlsCredentials;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.OpenSslSessionTicketKey;
import io.netty.handler.ssl.SniHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.Mapping;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** The TLS of an HTTP server. A gateway's also offers HTTP/2 and resumption. Thread-safe. */
public final class ServerTls {
  private static final Duration TICKET_KEY_PERIOD = Duration.ofHours(12);
  private static final long HANDSHAKE_TIMEOUT_MILLIS = 10_000;

  private record Identity(SslContext context, PrivateKey key) {}

  private record PublicIdentity(Set<String> hosts, Identity identity) {}

  private final Identity node;
  private final boolean offersHttp2;
  private volatile @Nullable PublicIdentity publicIdentity;

  private ServerTls(Identity node, boolean offersHttp2) {
    this.node = node;
    this.offersHttp2 = offersHttp2;
  }

  static ServerTls ofNode(TlsCredentials credentials) {
    return new ServerTls(
        new Identity(TlsContexts.createHttpServer(credentials), credentials.key()), false);
  }

  public static ServerTls ofGateway(TlsCredentials credentials) {
    return new ServerTls(
        createIdentity(List.of(credentials.certificate()), credentials.key()), true);
  }

  public static ServerTls ofChain(List<X509Certificate> chain, PrivateKey key) {
    return new ServerTls(createIdentity(chain, key), true);
  }

  /** Serves {@code chain} to the clients that ask for one of {@code hosts}, from now on. */
  public void setPublicCertificate(Set<String> hosts, List<X509Certificate> chain, PrivateKey key) {
    publicIdentity = new PublicIdentity(hosts, createIdentity(chain, key));
  }

  /** Must be called more often than every {@link #TICKET_KEY_PERIOD}. */
  public void rotateTicketKeys() {
    PublicIdentity current = publicIdentity;
    setTicketKeys(node);
    if (current != null) {
      setTicketKeys(current.identity);
    }
  }

  boolean offersHttp2() {
    return offersHttp2;
  }

  ChannelHandler createHandler(ByteBufAllocator allocator) {
    PublicIdentity current = publicIdentity;
    if (current == null) {
      return node.context.newHandler(allocator);
    }
    Mapping<String, SslContext> contextOfHost =
        host -> (host != null && current.hosts.contains(host) ? current.identity : node).context;
    return new SniHandler(contextOfHost, HttpLimits.MAX_HEADER_BYTES, HANDSHAKE_TIMEOUT_MILLIS);
  }

  private static Identity createIdentity(List<X509Certificate> chain, PrivateKey key) {
    // With a key manager of its own, Netty would parse the key again at each handshake.
    SslContextBuilder builder =
        SslContextBuilder.forServer(key, chain)
            .trustManager(chain.getLast())
            .option(OpenSslContextOption.USE_TASKS, false)
            // Netty would compress the certificate again at each handshake.
            .option(
                OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                OpenSslCertificateCompressionConfig.newBuilder().build())
            .applicationProtocolConfig(
                new ApplicationProtocolConfig(
                    ApplicationProtocolConfig.Protocol.ALPN,
                    ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                    ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                    ApplicationProtocolNames.HTTP_2,
                    ApplicationProtocolNames.HTTP_1_1));
    Identity identity = new Identity(TlsContexts.buildLongLived(builder), key);
    setTicketKeys(identity);
    return identity;
  }

  /**
   * Derives the keys from the private key and the time, so gateways that share a certificate resume
   * each other's sessions. A resumed TLS 1.3 session still has a key exchange of its own.
   */
  private static void setTicketKeys(Identity identity) {
    if (identity.context.sessionContext() instanceof OpenSslSessionContext sessions) {
      long period = System.currentTimeMillis() / TICKET_KEY_PERIOD.toMillis();
      sessions.setSessionCacheEnabled(false);
      sessions.setTicketKeys(
          deriveTicketKey(identity.key, period),
          deriveTicketKey(identity.key, period - 1),
          deriveTicketKey(identity.key, period + 1));
    }
  }

  private static OpenSslSessionTicketKey deriveTicketKey(PrivateKey key, long period) {
    try {
      Mac mac = Mac.getInstance("HmacSHA384");
      mac.init(new SecretKeySpec(key.getEncoded(), "HmacSHA384"));
      byte[] bytes = mac.doFinal(("nereid ticket key " + period).getBytes(StandardCharsets.UTF_8));
      return new OpenSslSessionTicketKey(
          Arrays.copyOfRange(bytes, 0, 16),
          Arrays.copyOfRange(bytes, 16, 32),
          Arrays.copyOfRange(bytes, 32, 48));
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JDK has HmacSHA384", e);
    }
  }
}
