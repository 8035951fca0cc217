package io.nereid.runtime.tls;

import io.nereid.protocol.codec.MalformedException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;

/** Reads the PEM files that a public certificate authority delivers. */
public final class ForeignPem {
  private ForeignPem() {}

  /** Parses a leaf certificate and its issuers, as a public authority delivers them. */
  public static List<X509Certificate> parseChain(byte[] pem) {
    try {
      List<X509Certificate> chain =
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(pem))
              .stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (chain.isEmpty()) {
        throw new CertificateException("the file has none");
      }
      return chain;
    } catch (CertificateException e) {
      throw new MalformedException("expected PEM certificates: " + e.getMessage());
    }
  }

  /** Parses an unencrypted key in PKCS #8, PKCS #1 or SEC 1 form, which {@code owner} must name. */
  public static PrivateKey parseKeyOf(X509Certificate owner, byte[] pem) {
    try (PEMParser parser =
        new PEMParser(new StringReader(new String(pem, StandardCharsets.UTF_8)))) {
      for (Object item = parser.readObject(); item != null; item = parser.readObject()) {
        if ((item instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : item)
            instanceof PrivateKeyInfo info) {
          PrivateKey key =
              KeyFactory.getInstance(owner.getPublicKey().getAlgorithm())
                  .generatePrivate(new PKCS8EncodedKeySpec(info.getEncoded()));
          if (!TlsCredentials.isKeyOf(owner, key)) {
            throw new MalformedException(
                "the private key does not belong to " + owner.getSubjectX500Principal());
          }
          return key;
        }
      }
      throw new MalformedException("expected an unencrypted PEM private key");
    } catch (IOException | GeneralSecurityException e) {
      throw new MalformedException("expected the certificate's PEM private key: " + e.getMessage());
    }
  }
}
