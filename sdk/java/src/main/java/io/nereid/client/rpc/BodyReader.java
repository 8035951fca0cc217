package io.nereid.client.rpc;

import io.nereid.protocol.core.Ranges;
import java.io.ByteArrayOutputStream;
import java.util.function.Function;

/** Consumes the body of one successful response. Either method may throw MalformedException. */
interface BodyReader<T> {
  int MAX_BUFFERED_BYTES = 64 << 20;

  void accept(byte[] data);

  T finish();

  /** Returns a reader that passes the whole body to {@code decoder}. */
  static <T> BodyReader<T> buffer(Function<byte[], T> decoder) {
    return buffer(MAX_BUFFERED_BYTES, decoder);
  }

  static <T> BodyReader<T> buffer(int maxBytes, Function<byte[], T> decoder) {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    return new BodyReader<>() {
      @Override
      public void accept(byte[] data) {
        Ranges.require("response size", (long) body.size() + data.length, 0, maxBytes);
        body.writeBytes(data);
      }

      @Override
      public T finish() {
        return decoder.apply(body.toByteArray());
      }
    };
  }
}
