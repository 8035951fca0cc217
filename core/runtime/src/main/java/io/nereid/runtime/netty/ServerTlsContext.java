package io.nereid.runtime.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Supplier;

/** Serves TLS 1.3 with one certificate. Thread-safe. */
interface ServerTlsContext {
  /** Keeps the costly step of a handshake from delaying other connections. */
  interface Offloader {
    /** Runs {@code work} on any thread, and then its result on the loop. */
    void offload(Supplier<Runnable> work);
  }

  /** {@code onHttp2} runs before the first decrypted input, if the handshake selects HTTP/2. */
  ChannelHandler createHandler(ByteBufAllocator allocator, Offloader offloader, Runnable onHttp2);

  default void rotateTicketKeys() {}

  /** Without BoringSSL's native library, there is no HTTP/2, offloading or shared ticket key. */
  static ServerTlsContext create(List<X509Certificate> chain, PrivateKey key, boolean offersHttp2) {
    if (OpenSsl.isAvailable()) {
      return new BoringSslContext(chain, key, offersHttp2);
    }
    SslContext context = TlsContexts.build(SslContextBuilder.forServer(key, chain));
    return (allocator, _, _) -> context.newHandler(allocator);
  }
}
