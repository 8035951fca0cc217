package io.nereid.protocol.json;

import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * The JSON of a payment's messages, converted to and from their {@link Codec} encoding without
 * Jackson (journal/visit-cost.md). Every method has the result of {@link Json}. Thread-safe.
 */
public final class JsonTranscoder {
  private JsonTranscoder() {}

  /** Returns the JSON of the {@code type} that fills the rest of {@code in}, which is trusted. */
  public static byte[] transcode(Class<?> type, Decoder in) {
    return Encoder.collectBytes(out -> transcode(type, in, out));
  }

  /** Like {@link #transcode(Class, Decoder)}, and appends to {@code out}. */
  public static void transcode(Class<?> type, Decoder in, Encoder out) {
    JsonForms.getForm(type).writeJson(in, out);
    in.requireEnd();
  }

  public static <T> byte[] encode(T value, Class<T> type) {
    return transcode(type, new Decoder(Codec.of(type).encode(value)));
  }

  /** Leaves to Jackson whatever {@link #decodeCanonical} declines, and so every error message. */
  public static <T> T decode(byte[] json, Class<T> type) {
    T value = decodeCanonical(json, type);
    return value == null ? Json.decode(json, type) : value;
  }

  /**
   * Returns null unless {@code json} is a valid value in the layout of {@link Json#encode}, in
   * ASCII and with no escape sequence.
   */
  public static <T> @Nullable T decodeCanonical(byte[] json, Class<T> type) {
    JsonInput in = new JsonInput(json);
    Encoder binary = new Encoder(json.length / 2);
    if (!JsonForms.getForm(type).readJson(in, binary) || !in.isAtEnd()) {
      return null;
    }
    try {
      return Codec.of(type).read(new Decoder(binary.getBuffer(), 0, binary.size()));
    } catch (MalformedException invalid) {
      return null;
    }
  }
}
