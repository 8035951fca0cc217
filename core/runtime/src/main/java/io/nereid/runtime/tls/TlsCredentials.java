package io.nereid.runtime.tls;

import io.nereid.runtime.net.NodeId;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;

/** A certificate, its private key, and the certificate of the authority that issued it. */
public record TlsCredentials(
    X509Certificate authority, X509Certificate certificate, PrivateKey key) {
  /** Returns the node that {@code certificate} names; its subject is {@code CN=NODE}. */
  public static NodeId getNodeId(X509Certificate certificate) {
    return NodeId.parse(certificate.getSubjectX500Principal().getName().replaceFirst("^CN=", ""));
  }

  public boolean isIssuedByAuthority() {
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  /** Returns true if the certificate's public key verifies a signature by {@code key}. */
  public boolean hasMatchingKey() {
    return isKeyOf(certificate, key);
  }

  static boolean isKeyOf(X509Certificate certificate, PrivateKey key) {
    try {
      Signature algorithm =
          Signature.getInstance(
              key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
      algorithm.initSign(key);
      byte[] signature = algorithm.sign();
      algorithm.initVerify(certificate.getPublicKey());
      return algorithm.verify(signature);
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  @Override
  public String toString() {
    return certificate.getSubjectX500Principal().getName();
  }
}
