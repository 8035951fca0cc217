package io.nereid.client.store;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/** Compresses values together, since adjacent receipts share their headers and Merkle paths. */
final class ValuePacks {
  record Values(List<Bytes> values) {}

  private static final Codec<Values> CODEC = Codec.of(Values.class).withVersion(1);

  private ValuePacks() {}

  static Bytes compressValues(List<Bytes> values) {
    byte[] encoded = CODEC.encode(new Values(values));
    return new Bytes(readStream(new DeflaterInputStream(new ByteArrayInputStream(encoded))));
  }

  static List<Bytes> decompressValues(Bytes pack) {
    return CODEC.decode(readStream(new InflaterInputStream(new ByteArrayInputStream(pack.array()))))
        .values;
  }

  private static byte[] readStream(InputStream stream) {
    try (stream) {
      return stream.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
