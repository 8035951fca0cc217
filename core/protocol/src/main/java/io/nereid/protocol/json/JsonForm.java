package io.nereid.protocol.json;

import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;

/** Converts between one type's binary encoding and its JSON. It checks no invariant of the type. */
interface JsonForm {
  void writeJson(Decoder in, Encoder out);

  /** Returns false, with both arguments in any state, unless the input is in canonical form. */
  boolean readJson(JsonInput in, Encoder out);
}
