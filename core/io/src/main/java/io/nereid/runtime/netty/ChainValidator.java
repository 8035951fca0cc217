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
 * Validates a server's chain for a host once, and afterwards only checks its dates. Every handshake
 * still proves that the server holds the certificate's key. Thread-safe.
 */
final class ChainValidator {
  private static final int MAX_HOSTS = 1_024;

  // The kinds of subject alternative name (RFC 5280, section 4.2.1.6).
  private static final int DNS_NAME = 2;
  private static final int IP_ADDRESS = 7;

  private static final class ValidChain {
    final byte[][] encodings;
    final X509Certificate[] certificates;

    ValidChain(byte[][] encodings, X509Certificate[] certificates) {
      this.encodings = encodings;
      this.certificates = certificates;
    }
  }

  private final X509TrustManager trustManager;
  private final Map<String, ValidChain> chainsByHost = new ConcurrentHashMap<>();

  /** {@code trustManager}'s answers must not change with time, except through the dates. */
  ChainValidator(X509TrustManager trustManager) {
    this.trustManager = trustManager;
  }

  /** {@code encodings} are the DER certificates that {@code host} sent, its own first. */
  void validateChain(byte[][] encodings, String authType, String host) throws CertificateException {
    ValidChain known = chainsByHost.get(host);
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
    if (chainsByHost.size() >= MAX_HOSTS) {
      chainsByHost.clear();
    }
    chainsByHost.put(host, new ValidChain(encodings, chain));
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
