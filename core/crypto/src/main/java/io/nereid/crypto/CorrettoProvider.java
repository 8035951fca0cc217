package io.nereid.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.lang.reflect.Method;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.PublicKey;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;

/**
 * Ed25519 on the native Amazon Corretto Crypto Provider. Its verifier is cofactorless: whatever it
 * accepts also satisfies the cofactored equation, and BouncyCastle decides what it rejects.
 */
final class CorrettoProvider implements SignatureProvider {
  private static final String ALGORITHM = "Ed25519";
  private static final String PACKAGE = "com.amazon.corretto.crypto.provider";

  // The DER headers of RFC 8410, each followed by 32 raw bytes.
  private static final byte[] X509_PREFIX = HexFormat.of().parseHex("302a300506032b6570032100");
  private static final byte[] PKCS8_PREFIX =
      HexFormat.of().parseHex("302e020100300506032b657004220420");

  /** JCA engines are expensive to look up and not thread-safe. */
  private record Engines(KeyFactory keyFactory, Signature signature) {}

  @SuppressWarnings("ThreadLocalUsage") // A process has one instance of this class.
  private final ThreadLocal<Engines> engines;

  private final Method publicKeyGetter;
  private final SignatureProvider cofactoredProvider = new BouncyCastleProvider();

  private CorrettoProvider(Provider provider) throws ReflectiveOperationException {
    engines = ThreadLocal.withInitial(() -> createEngines(provider));
    // JCA cannot derive a public key. This method can, but its class is package-private.
    publicKeyGetter = Class.forName(PACKAGE + ".EvpEdPrivateKey").getMethod("getPublicKey");
    publicKeyGetter.setAccessible(true);
  }

  /** Returns the provider, or empty if its native library does not load on this platform. */
  static Optional<SignatureProvider> load() {
    // The library reads this property when it initializes; without it there is no key factory.
    System.setProperty(PACKAGE + ".registerEdKeyFactory", "true");
    AmazonCorrettoCryptoProvider provider = AmazonCorrettoCryptoProvider.INSTANCE;
    if (provider.getLoadingError() != null
        || provider.getService("KeyFactory", ALGORITHM) == null) {
      return Optional.empty();
    }
    try {
      return Optional.of(new CorrettoProvider(provider));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("unsupported version of " + provider, e);
    }
  }

  @Override
  public String getName() {
    return "AmazonCorrettoCryptoProvider";
  }

  @Override
  public SigningKey deriveKey(byte[] seed) {
    try {
      var keySpec = new PKCS8EncodedKeySpec(concatenate(PKCS8_PREFIX, seed));
      PrivateKey privateKey = engines.get().keyFactory().generatePrivate(keySpec);
      byte[] x509 = ((PublicKey) publicKeyGetter.invoke(privateKey)).getEncoded();
      return new SigningKey(
          Arrays.copyOfRange(x509, X509_PREFIX.length, x509.length),
          message -> sign(privateKey, message));
    } catch (GeneralSecurityException | ReflectiveOperationException e) {
      throw new IllegalStateException("Ed25519 key derivation failed", e);
    }
  }

  @Override
  public boolean checkEquation(byte[] publicKey, byte[] message, byte[] signature) {
    return checkCofactorlessEquation(publicKey, message, signature)
        || cofactoredProvider.checkEquation(publicKey, message, signature);
  }

  private boolean checkCofactorlessEquation(byte[] publicKey, byte[] message, byte[] signature) {
    Engines current = engines.get();
    try {
      var keySpec = new X509EncodedKeySpec(concatenate(X509_PREFIX, publicKey));
      current.signature().initVerify(current.keyFactory().generatePublic(keySpec));
      current.signature().update(message);
      return current.signature().verify(signature);
    } catch (GeneralSecurityException e) {
      // JCA may report a rejection as an exception. The cofactored verifier decides.
      return false;
    }
  }

  private byte[] sign(PrivateKey privateKey, byte[] message) {
    Signature engine = engines.get().signature();
    try {
      engine.initSign(privateKey);
      engine.update(message);
      return engine.sign();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Ed25519 signing failed", e);
    }
  }

  private static Engines createEngines(Provider provider) {
    try {
      return new Engines(
          KeyFactory.getInstance(ALGORITHM, provider), Signature.getInstance(ALGORITHM, provider));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(provider + " does not implement " + ALGORITHM, e);
    }
  }

  private static byte[] concatenate(byte[] prefix, byte[] suffix) {
    byte[] result = Arrays.copyOf(prefix, prefix.length + suffix.length);
    System.arraycopy(suffix, 0, result, prefix.length, suffix.length);
    return result;
  }
}
