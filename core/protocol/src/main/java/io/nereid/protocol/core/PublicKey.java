package io.nereid.protocol.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.nereid.crypto.Ed25519;
import io.nereid.protocol.codec.Bytes;

/** An Ed25519 public key. {@code value} is its 32-byte encoding, not a digest. */
public record PublicKey(Hash value) implements Comparable<PublicKey> {
  public static PublicKey fromBytes(byte[] bytes) {
    return new PublicKey(Hash.fromBytes(Bytes.requireLength(bytes, Hash.BYTES, "public key")));
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static PublicKey parse(String hex) {
    return fromBytes(Bytes.parse(hex).array());
  }

  public byte[] toBytes() {
    return value.toBytes();
  }

  public boolean isValid() {
    return Ed25519.isValidPublicKey(toBytes());
  }

  public boolean verify(Domain domain, Record message, Signature signature) {
    return Ed25519.verify(toBytes(), domain.encode(message), signature.toBytes());
  }

  @Override
  public int compareTo(PublicKey other) {
    return value.compareTo(other.value);
  }

  @JsonValue
  @Override
  public String toString() {
    return value.toString();
  }
}
