package io.nereid.protocol.codec;

/**
 * A frequent type with a custom codec. It also has a {@code public static T read(Decoder)}.
 * Generated codecs call both methods directly, which saves two levels of inlining.
 */
public interface Writable {
  /** Appends this value's encoding, and returns {@code out}. */
  Encoder writeTo(Encoder out);
}
