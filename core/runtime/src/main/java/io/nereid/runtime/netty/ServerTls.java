package io.nereid.runtime.netty;

import io.nereid.runtime.tls.TlsCredentials;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.AbstractSniHandler;
import io.netty.util.concurrent.Future;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The TLS of an HTTP server. All but a node's also offer HTTP/2. Thread-safe. */
public final class ServerTls {
  private record PublicIdentity(Set<String> hosts, ServerTlsContext context) {}

  private final ServerTlsContext defaultContext;
  private volatile @Nullable PublicIdentity publicIdentity;

  private ServerTls(List<X509Certificate> chain, PrivateKey key, boolean offersHttp2) {
    this.defaultContext = ServerTlsContext.create(chain, key, offersHttp2);
  }

  static ServerTls ofNode(TlsCredentials credentials) {
    return new ServerTls(List.of(credentials.certificate()), credentials.key(), false);
  }

  public static ServerTls ofGateway(TlsCredentials credentials) {
    return ofChain(List.of(credentials.certificate()), credentials.key());
  }

  public static ServerTls ofChain(List<X509Certificate> chain, PrivateKey key) {
    return new ServerTls(chain, key, true);
  }

  /** Serves {@code chain} to the clients that ask for one of {@code hosts}, from now on. */
  public void setPublicCertificate(Set<String> hosts, List<X509Certificate> chain, PrivateKey key) {
    publicIdentity = new PublicIdentity(hosts, ServerTlsContext.create(chain, key, true));
  }

  /** Must be called more often than every 12 hours. */
  public void rotateTicketKeys() {
    PublicIdentity current = publicIdentity;
    defaultContext.rotateTicketKeys();
    if (current != null) {
      current.context.rotateTicketKeys();
    }
  }

  /** See {@link ServerTlsContext#createHandler}. The caller enforces a handshake's timeout. */
  ChannelHandler createHandler(
      ByteBufAllocator allocator, ServerTlsContext.Offloader offloader, Runnable onHttp2) {
    PublicIdentity current = publicIdentity;
    if (current == null) {
      return defaultContext.createHandler(allocator, offloader, onHttp2);
    }
    return new AbstractSniHandler<ServerTlsContext>(HttpLimits.MAX_HEADER_BYTES, 0) {
      @Override
      protected Future<ServerTlsContext> lookup(
          ChannelHandlerContext context, @Nullable String host) {
        boolean isPublic = host != null && current.hosts.contains(host);
        return context.executor().newSucceededFuture(isPublic ? current.context : defaultContext);
      }

      @Override
      protected void onLookupComplete(
          ChannelHandlerContext context, @Nullable String host, Future<ServerTlsContext> selected) {
        context
            .pipeline()
            .replace(this, null, selected.getNow().createHandler(allocator, offloader, onHttp2));
      }
    };
  }
}
