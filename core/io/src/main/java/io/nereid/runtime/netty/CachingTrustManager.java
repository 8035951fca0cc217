package io.nereid.runtime.netty;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Validates a server's chain for a host once, and afterwards only checks its dates. Every handshake
 * still proves that the server holds the certificate's key. Thread-safe.
 */
final class CachingTrustManager extends X509ExtendedTrustManager {
  private static final int MAX_HOSTS = 1_024;

  private record Server(String host, int port) {}

  private final X509ExtendedTrustManager validator;
  private final Map<Server, List<X509Certificate>> validChains = new ConcurrentHashMap<>();

  /** {@code validator}'s answers must not change with time, except through the dates. */
  CachingTrustManager(X509ExtendedTrustManager validator) {
    this.validator = validator;
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    Server server = new Server(engine.getPeerHost(), engine.getPeerPort());
    if (Arrays.asList(chain).equals(validChains.get(server))) {
      for (X509Certificate certificate : chain) {
        certificate.checkValidity();
      }
      return;
    }
    validator.checkServerTrusted(chain, authType, engine);
    if (validChains.size() >= MAX_HOSTS) {
      validChains.clear();
    }
    validChains.put(server, List.of(chain));
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    validator.checkServerTrusted(chain, authType, socket);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    validator.checkServerTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    validator.checkClientTrusted(chain, authType, engine);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    validator.checkClientTrusted(chain, authType, socket);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    validator.checkClientTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return validator.getAcceptedIssuers();
  }
}
