package io.nereid.protocol.core;

import io.nereid.crypto.Ed25519Signer;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An Ed25519 private key. It signs only messages that have a {@link Domain}. Thread-safe.
 *
 * <p>A wallet's key has a home zone (docs/payments.md). It is derived from its seed and that zone,
 * and nothing returns the derived secret, so no copy of the key can lose or change its home.
 */
public final class SigningKey {
  /** The message whose hash is the Ed25519 secret of a key with a home zone. */
  public record Derivation(Hash seed, int homeZone) {}

  /** One word of a seed phrase holds it. */
  private static final int MAX_HOME_ZONE = 2_047;

  private final Hash seed;
  private final @Nullable Integer homeZone;
  private final Ed25519Signer signer;
  private final PublicKey publicKey;

  /** Creates a key without a home zone, whose Ed25519 secret is {@code seed}. */
  public SigningKey(Hash seed) {
    this(seed, null);
  }

  /** Creates the key of {@code seed} and {@code homeZone}, if that is not null. */
  public SigningKey(Hash seed, @Nullable Integer homeZone) {
    Hash secret = seed;
    if (homeZone != null) {
      Ranges.require("home_zone", homeZone, 0, MAX_HOME_ZONE);
      secret = Domain.HOME_KEY.hash(new Derivation(seed, homeZone));
    }
    this.seed = seed;
    this.homeZone = homeZone;
    this.signer = new Ed25519Signer(secret.toBytes());
    this.publicKey = PublicKey.fromBytes(signer.getPublicKey());
  }

  /** Returns a new key without a home zone, for a node, an operator or a ledger account. */
  public static SigningKey generate(RandomGenerator random) {
    return new SigningKey(Hash.generate(random));
  }

  /** Returns a new key for a wallet in {@code homeZone}. */
  public static SigningKey generate(RandomGenerator random, int homeZone) {
    return new SigningKey(Hash.generate(random), homeZone);
  }

  public PublicKey getPublicKey() {
    return publicKey;
  }

  /** Returns the secret, for storage together with {@link #getHomeZone}. */
  public Hash getSeed() {
    return seed;
  }

  public @Nullable Integer getHomeZone() {
    return homeZone;
  }

  public boolean hasHomeZone(int zone) {
    return homeZone != null && homeZone == zone;
  }

  public Signature sign(Domain domain, Record message) {
    return new Signature(new Bytes(signer.sign(domain.encode(message))));
  }

  /** A transfer's fields choose its domain, and its encoding includes it. */
  public Signature signTransfer(Transfer terms) {
    return new Signature(new Bytes(signer.sign(terms.encodeMessage())));
  }

  @Override
  public String toString() {
    return "SigningKey[" + publicKey + "]";
  }
}
