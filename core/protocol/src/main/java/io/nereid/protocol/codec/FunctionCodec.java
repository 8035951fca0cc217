package io.nereid.protocol.codec;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** A record, because the JIT compiler treats the fields of a constant record as constants. */
record FunctionCodec<T>(BiConsumer<Encoder, T> writer, Function<Decoder, T> reader)
    implements Codec<T> {
  @Override
  public void write(Encoder out, T value) {
    writer.accept(out, value);
  }

  @Override
  public T read(Decoder in) {
    return reader.apply(in);
  }
}
