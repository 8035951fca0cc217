package io.nereid.runtime.netty;

import io.nereid.runtime.netty.ChainValidator.Server;
import io.netty.channel.Channel;
import io.netty.internal.tcnative.CertificateVerifier;
import io.netty.internal.tcnative.SSL;
import io.netty.internal.tcnative.SSLContext;
import io.netty.internal.tcnative.SSLSession;
import io.netty.internal.tcnative.SSLSessionCache;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.security.cert.CertificateException;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A native client context, whose connections call BoringSSL directly. It is never freed, so a
 * process creates few. Thread-safe.
 */
final class BoringSslClientContext implements ClientTlsContext {
  private static final int MAX_SESSIONS = 1_024;

  /** BoringSSL's callbacks run inside the call that processes this connection's input. */
  private static final FastThreadLocal<Peer> ACTIVE_PEER = new FastThreadLocal<>();

  /** The server of one connection. */
  static final class Peer {
    private final Server server;
    private @Nullable CertificateException rejection;

    private Peer(Server server) {
      this.server = server;
    }

    /** Must precede each call that gives BoringSSL this connection's input. */
    void activate() {
      ACTIVE_PEER.set(this);
    }

    @Nullable CertificateException getRejection() {
      return rejection;
    }
  }

  private final long address;
  private final ChainValidator validator;

  /** Each server's latest ticket, as a native session of which this map owns a reference. */
  private final Map<Server, Long> sessions = new HashMap<>();

  /** {@code groups} are the key exchanges to offer, by their names in the JDK or in BoringSSL. */
  BoringSslClientContext(ChainValidator validator, String[] groups, boolean resumesSessions) {
    this.validator = validator;
    try {
      address =
          SSLContext.make(SSL.SSL_PROTOCOL_TLSV1_2 | SSL.SSL_PROTOCOL_TLSV1_3, SSL.SSL_MODE_CLIENT);
      SSLContext.setCipherSuite(address, "ECDHE+AESGCM:ECDHE+CHACHA20", /* tlsv13= */ false);
    } catch (Exception e) { // The binding declares no narrower type.
      throw new IllegalStateException("cannot create a TLS context", e);
    }
    SSLContext.setOptions(
        address, SSL.SSL_OP_NO_SSLv3 | SSL.SSL_OP_NO_TLSv1 | SSL.SSL_OP_NO_TLSv1_1);
    String[] nativeGroups = Stream.of(groups).map(this::toNativeGroup).toArray(String[]::new);
    if (!SSLContext.setCurvesList(address, nativeGroups)) {
      throw new IllegalArgumentException(
          "jdk.tls.namedGroups is '" + String.join(",", groups) + "': " + SSL.getLastError());
    }
    SSLContext.setUseTasks(address, false);
    SSLContext.setVerify(address, SSL.SSL_CVERIFY_REQUIRED, /* depth= */ 10);
    SSLContext.setCertVerifyCallback(address, new Verifier());
    SSLContext.setSessionCacheMode(
        address, resumesSessions ? SSL.SSL_SESS_CACHE_CLIENT : SSL.SSL_SESS_CACHE_OFF);
    if (resumesSessions) {
      SSLContext.setSSLSessionCache(address, new SessionCache());
    }
  }

  private String toNativeGroup(String name) {
    return name.strip().replaceAll("^secp(\\d+)r1$", "P-$1").replace("x25519", "X25519");
  }

  @Override
  public Future<?> startHandshake(Channel channel, String host, int port) {
    Promise<?> handshake = channel.eventLoop().newPromise();
    Peer peer = new Peer(new Server(host, port));
    channel.pipeline().addFirst(new BoringSslClientHandler(this, peer, handshake));
    return handshake;
  }

  /** Returns the address of a new native connection, which the caller must free. */
  long createConnection(Peer peer) {
    long ssl = SSL.newSSL(address, /* server= */ false);
    String host = peer.server.host();
    if (!NetUtil.isValidIpV4Address(host) && !NetUtil.isValidIpV6Address(host)) {
      SSL.setTlsExtHostName(ssl, host);
    }
    Long session = takeSession(peer.server);
    if (session != null) {
      SSL.setSession(ssl, session);
      SSLSession.free(session);
    }
    return ssl;
  }

  /** A ticket is used once, or an observer could link the connections (RFC 8446, appendix C.4). */
  private synchronized @Nullable Long takeSession(Server server) {
    return sessions.remove(server);
  }

  private synchronized void storeSession(Server server, long session) {
    if (sessions.size() >= MAX_SESSIONS) {
      sessions.values().forEach(SSLSession::free);
      sessions.clear();
    }
    Long replaced = sessions.put(server, session);
    if (replaced != null) {
      SSLSession.free(replaced);
    }
  }

  private final class Verifier extends CertificateVerifier {
    @Override
    public int verify(long ssl, byte[][] chain, String authType) {
      Peer peer = ACTIVE_PEER.get();
      try {
        validator.validateChain(chain, authType, peer.server);
        return X509_V_OK;
      } catch (CertificateException e) {
        peer.rejection = e;
      } catch (RuntimeException e) { // It must not reach native code.
        peer.rejection = new CertificateException(e);
      }
      return X509_V_ERR_CERT_UNTRUSTED;
    }
  }

  private final class SessionCache implements SSLSessionCache {
    /** Returning true takes over the caller's reference. */
    @Override
    public boolean sessionCreated(long ssl, long session) {
      storeSession(ACTIVE_PEER.get().server, session);
      return true;
    }

    /** Only a server looks sessions up by their id. */
    @Override
    public long getSession(long ssl, byte[] sessionId) {
      return -1;
    }
  }
}
