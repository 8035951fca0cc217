package io.nereid.runtime.tls;

import io.nereid.runtime.net.NodeId;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;

/** A certificate, its private key, and the certificate of the authority that issued it. */
public record TlsCredentials(
    X509Certificate authority, X509Certificate certificate, PrivateKey key) {
  /** Returns the node that {@code certificate} names; its subject is {@code CN=NODE}. */
  public static NodeId getNodeId(X509Certificate certificate) {
    return NodeId.parse(certificate.getSubjectX500Principal().getName().replaceFirst("^CN=", ""));
  }

  @Override
  public String toString() {
    return certificate.getSubjectX500Principal().getName();
  }
}
