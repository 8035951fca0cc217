package io.nereid.protocol.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.codec.Writable;

/** An Ed25519 signature. */
public record Signature(Bytes value) implements Writable {
  public static final int BYTES = 64;
  public static final Codec<Signature> CUSTOM_CODEC =
      Codec.from((out, signature) -> signature.writeTo(out), Signature::read);

  public Signature {
    Bytes.requireLength(value.array(), BYTES, "signature");
  }

  public static Signature read(Decoder in) {
    return new Signature(new Bytes(in.readRaw(BYTES)));
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Signature parse(String hex) {
    return new Signature(Bytes.parse(hex));
  }

  @Override
  public Encoder writeTo(Encoder out) {
    return out.writeRaw(toBytes());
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
