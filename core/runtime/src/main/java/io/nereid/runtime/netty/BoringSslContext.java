package io.nereid.runtime.netty;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.tls.Pem;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.internal.tcnative.SSL;
import io.netty.internal.tcnative.SSLContext;
import io.netty.internal.tcnative.SessionTicketKey;
import java.lang.foreign.Arena;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * A native context whose handshakes make no call into Java. It is never freed, since another loop
 * may be about to use it; a process creates one for each renewal of its certificate.
 */
final class BoringSslContext implements ServerTlsContext {
  private static final Duration TICKET_KEY_PERIOD = Duration.ofHours(12);

  private final long address;
  private final long chainAddress;
  private final long keyAddress;
  private final PrivateKey key;

  BoringSslContext(List<X509Certificate> chain, PrivateKey key, boolean offersHttp2) {
    this.key = key;
    String chainPem = chain.stream().map(Pem::encode).collect(Collectors.joining());
    try (TextBio chainInput = TextBio.of(chainPem);
        TextBio keyInput = TextBio.of(Pem.encode(key))) {
      chainAddress = SSL.parseX509Chain(chainInput.address);
      keyAddress = SSL.parsePrivateKey(keyInput.address, null);
      address = SSLContext.make(SSL.SSL_PROTOCOL_TLSV1_3, SSL.SSL_MODE_SERVER);
      long ssl = createConnection();
      try {
        SSL.setKeyMaterial(ssl, chainAddress, keyAddress); // Fails if they do not match.
      } finally {
        SSL.freeSSL(ssl);
      }
    } catch (Exception e) { // The binding declares no narrower type.
      throw new MalformedException("cannot load the certificate and its key: " + e.getMessage());
    }
    SSLContext.setOptions(
        address,
        SSL.SSL_OP_NO_SSLv3 | SSL.SSL_OP_NO_TLSv1 | SSL.SSL_OP_NO_TLSv1_1 | SSL.SSL_OP_NO_TLSv1_2);
    if (!SSLContext.setCurvesList(address, "X25519MLKEM768", "X25519", "P-256", "P-384", "P-521")) {
      throw new IllegalStateException("cannot set the TLS groups: " + SSL.getLastError());
    }
    if (offersHttp2) {
      SSLContext.setAlpnProtos(
          address,
          new String[] {ApplicationProtocolNames.HTTP_2, ApplicationProtocolNames.HTTP_1_1},
          SSL.SSL_SELECTOR_FAILURE_NO_ADVERTISE);
    }
    SSLContext.setSessionCacheMode(address, SSL.SSL_SESS_CACHE_OFF);
    SSLContext.setNumTickets(address, 1); // Each resumption issues the next.
    rotateTicketKeys();
  }

  @Override
  public ChannelHandler createHandler(
      ByteBufAllocator allocator, Offloader offloader, Runnable onHttp2) {
    return new BoringSslServerHandler(this, offloader, onHttp2);
  }

  /**
   * Derives the keys from the private key and the time, so gateways that share a certificate resume
   * each other's sessions. A resumed TLS 1.3 session still has a key exchange of its own.
   */
  @Override
  public void rotateTicketKeys() {
    long period = System.currentTimeMillis() / TICKET_KEY_PERIOD.toMillis();
    SSLContext.setSessionTicketKeys(
        address,
        new SessionTicketKey[] {
          deriveTicketKey(period), deriveTicketKey(period - 1), deriveTicketKey(period + 1)
        });
  }

  private SessionTicketKey deriveTicketKey(long period) {
    try {
      Mac mac = Mac.getInstance("HmacSHA384");
      mac.init(new SecretKeySpec(key.getEncoded(), "HmacSHA384"));
      byte[] bytes = mac.doFinal(("nereid ticket key " + period).getBytes(StandardCharsets.UTF_8));
      return new SessionTicketKey(
          Arrays.copyOfRange(bytes, 0, 16),
          Arrays.copyOfRange(bytes, 16, 32),
          Arrays.copyOfRange(bytes, 32, 48));
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JDK has HmacSHA384", e);
    }
  }

  /** Returns the address of a new native connection, which the caller must free. */
  long createConnection() {
    return SSL.newSSL(address, /* server= */ true);
  }

  /** Gives {@code ssl} the certificate and its key. The binding cannot set them on a context. */
  void setIdentity(long ssl) {
    try {
      SSL.setKeyMaterial(ssl, chainAddress, keyAddress);
    } catch (Exception e) { // The binding declares no narrower type.
      throw new IllegalStateException("cannot set the key that the constructor has checked", e);
    }
  }

  /** A native stream from which BoringSSL reads a text once. */
  private record TextBio(long address) implements AutoCloseable {
    static TextBio of(String asciiText) throws Exception {
      long address = SSL.newMemBIO();
      try (Arena arena = Arena.ofConfined()) {
        SSL.bioWrite(address, arena.allocateFrom(asciiText).address(), asciiText.length());
      }
      return new TextBio(address);
    }

    @Override
    public void close() {
      SSL.freeBIO(address);
    }
  }
}
