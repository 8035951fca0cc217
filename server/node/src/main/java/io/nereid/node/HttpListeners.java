package io.nereid.node;

import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.metrics.Metrics;
import io.nereid.runtime.netty.Descriptors;
import io.nereid.runtime.netty.HttpLimits;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.runtime.netty.NettyHttpServer;
import io.nereid.runtime.tls.TlsCredentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.CompletableFuture;

/** The sockets on which a node serves HTTP. Its methods are called from outside the event loop. */
interface HttpListeners {
  void listen(String bindAddress);

  /** Applies changed configuration files. Is called every second. */
  default void reload() throws IOException {}

  /** Completes once the process can end without losing a response. */
  default CompletableFuture<Void> drain() {
    return CompletableFuture.allOf();
  }

  /**
   * Returns the one listener of a node that is no gateway, one of {@code nodeCount} in the process.
   */
  static HttpListeners ofNode(
      NettyEventLoop loop,
      Router router,
      Metrics metrics,
      Topology.Node self,
      TlsCredentials credentials,
      int nodeCount) {
    URI url = URI.create(self.url());
    NettyHttpServer server =
        new NettyHttpServer(
            loop,
            router,
            url.getScheme().equals("https") ? credentials : null,
            HttpLimits.DEFAULT.fitTo(new Descriptors(Descriptors.ofProcess().limit() / nodeCount)));
    server.registerMetrics(metrics);
    return bindAddress -> server.listen(new InetSocketAddress(bindAddress, url.getPort()));
  }
}
