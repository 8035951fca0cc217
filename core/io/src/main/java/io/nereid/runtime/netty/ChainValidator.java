package io.nereid.runtime.netty;

import io.netty.util.NetUtil;
import java.io.ByteArrayInputStream;
import java.net.InetAddress;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.X509TrustManager;

/**
 * Validates a server's chain once, and afterwards only checks its dates. Every handshake still
 * proves that the server holds the certificate's key. Thread-safe.
 */
final class ChainValidator {
  private static final int MAX_SERVERS = 1_024;

  // The kinds of subject alternative name (RFC 5280, section 4.2.1.6).
  private static final int DNS_NAME = 2;
  private static final int IP_ADDRESS = 7;

  /** The processes of one host may have different certificates. */
  record Server(String host, int port) {}

  private static final class ValidChain {
    final byte[][] encodings;
    final X509Certificate[] certificates;

    ValidChain(byte[][] encodings, X509Certificate[] certificates) {
      this.encodings = encodings;
      this.certificates = certificates;
    }
  }

  private final X509TrustManager trustManager;
  private final Map<Server, ValidChain> chainsByServer = new ConcurrentHashMap<>();

  /** {@code trustManager}'s answers must not change with time, except through the dates. */
  ChainValidator(X509TrustManager trustManager) {
    this.trustManager = trustManager;
  }

  /** {@code encodings} are the DER certificates that {@code server} sent, its own first. */
  void validateChain(byte[][] encodings, String authType, Server server)
      throws CertificateException {
    String host = server.host;
    ValidChain known = chainsByServer.get(server);
    if (known != null && Arrays.deepEquals(known.encodings, encodings)) {
      for (X509Certificate certificate : known.certificates) {
        certificate.checkValidity();
      }
      return;
    }
    CertificateFactory factory = CertificateFactory.getInstance("X.509");
    X509Certificate[] chain = new X509Certificate[encodings.length];
    for (int i = 0; i < chain.length; i++) {
      chain[i] =
          (X509Certificate) factory.generateCertificate(new ByteArrayInputStream(encodings[i]));
    }
    trustManager.checkServerTrusted(chain, authType);
    // The JDK checks a name only for an SSLEngine, which these connections do not have.
    Collection<List<?>> names = chain[0].getSubjectAlternativeNames();
    if (names == null || names.stream().noneMatch(name -> matchesHost(name, host))) {
      throw new CertificateException("no subject alternative name matches the host " + host);
    }
    if (chainsByServer.size() >= MAX_SERVERS) {
      chainsByServer.clear();
    }
    chainsByServer.put(server, new ValidChain(encodings, chain));
  }

  /** A wildcard stands for the whole first label (RFC 9525, section 6.3). */
  static boolean matchesHost(List<?> alternativeName, String host) {
    if (!(alternativeName.get(1) instanceof String name)) {
      return false;
    }
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
    if (address != null) {
      return alternativeName.get(0).equals(IP_ADDRESS)
          && address.equals(NetUtil.createInetAddressFromIpAddressString(name));
    }
    String hostName = host.endsWith(".") ? host.substring(0, host.length() - 1) : host;
    int firstDot = hostName.indexOf('.');
    return alternativeName.get(0).equals(DNS_NAME)
        && (name.equalsIgnoreCase(hostName)
            || (firstDot > 0 && name.equalsIgnoreCase("*" + hostName.substring(firstDot))));
  }
}
