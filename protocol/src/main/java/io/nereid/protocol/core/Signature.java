package io.nereid.protocol.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;

/** An Ed25519 signature. */
public record Signature(Bytes value) {
  public static final int BYTES = 64;
  public static final Codec<Signature> CUSTOM_CODEC =
      Codec.from(
          (out, signature) -> out.writeRaw(signature.toBytes()),
          in -> new Signature(new Bytes(in.readRaw(BYTES))));

  public Signature {
    Bytes.requireLength(value.array(), BYTES, "signature");
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Signature parse(String hex) {
    return new Signature(Bytes.parse(hex));
  }

  /** Returns the shared array, which nobody may modify. */
  public byte[] toBytes() {
    return value.array();
  }

  @JsonValue
  @Override
  public String toString() {
    return value.toString();
  }
}
