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
import java.util.Base64;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;

/** The PEM text of certificates and of PKCS #8 elliptic-curve keys. */
public final class Pem {
  private Pem() {}

  public static String encode(X509Certificate certificate) {
    try {
      return encode("CERTIFICATE", certificate.getEncoded());
    } catch (CertificateException e) {
      throw new IllegalStateException(e);
    }
  }

  public static String encode(PrivateKey key) {
    return encode("PRIVATE KEY", key.getEncoded());
  }

  private static String encode(String label, byte[] der) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }

  public static X509Certificate parseCertificate(String pem) {
    try {
      return (X509Certificate)
          CertificateFactory.getInstance("X.509")
              .generateCertificate(new ByteArrayInputStream(decode(pem)));
    } catch (CertificateException | IllegalArgumentException e) {
      throw new MalformedException("expected a PEM certificate: " + e.getMessage());
    }
  }

  public static PrivateKey parsePrivateKey(String pem) {
    try {
      return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(decode(pem)));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new MalformedException("expected a PEM elliptic-curve private key: " + e.getMessage());
    }
  }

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

  private static byte[] decode(String pem) {
    return Base64.getMimeDecoder().decode(pem.replaceAll("-----[A-Z ]+-----", ""));
  }
}
