package io.nereid.protocol.json;

import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.codec.Writable;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.Signature;
import java.nio.charset.StandardCharsets;
import java.util.function.Function;

/** The types whose JSON is one token. */
enum ScalarForm implements JsonForm {
  HASH,
  SIGNATURE,
  BOOLEAN,
  INT,
  LONG,
  INT128,
  ADDRESS,
  STRING;

  private static final byte[] TRUE = toAscii("true");
  private static final byte[] FALSE = toAscii("false");

  static byte[] toAscii(String text) {
    return text.getBytes(StandardCharsets.ISO_8859_1);
  }

  @Override
  public void writeJson(Decoder in, Encoder out) {
    switch (this) {
      case HASH -> writeHex(in, out, Hash.BYTES);
      case SIGNATURE -> writeHex(in, out, Signature.BYTES);
      case BOOLEAN -> out.writeRaw(in.readBoolean() ? TRUE : FALSE);
      case INT -> out.writeRaw(toAscii(Integer.toString(in.readNonNegativeInt())));
      case LONG -> writeQuoted(out, Long.toString(in.readNonNegativeLong()));
      case INT128 -> writeQuoted(out, Int128.read(in).toString());
      case ADDRESS -> writeQuoted(out, Address.read(in).toString());
      case STRING -> writeString(out, Codec.of(String.class).read(in));
    }
  }

  @Override
  public boolean readJson(JsonInput in, Encoder out) {
    return switch (this) {
      case HASH -> in.copyHex(Hash.BYTES, out);
      case SIGNATURE -> in.copyHex(Signature.BYTES, out);
      case BOOLEAN -> {
        boolean value = in.trySkip(TRUE, 0);
        out.writeBoolean(value);
        yield value || in.trySkip(FALSE, 0);
      }
      case INT -> {
        long value = in.readNumber();
        out.writeInt((int) value);
        yield value >= 0 && value <= Integer.MAX_VALUE;
      }
      case LONG -> {
        long value = in.readQuotedNumber();
        out.writeLong(value);
        yield value >= 0;
      }
      case INT128 -> {
        long value = in.readQuotedNumber();
        if (value >= 0) {
          Int128.of(value).writeTo(out);
        }
        yield value >= 0 || copyParsed(in, Int128::parse, out);
      }
      case ADDRESS -> copyParsed(in, Address::parse, out);
      case STRING -> {
        String text = in.readPlainString();
        if (text != null) {
          out.writeInt(text.length()).writeRaw(toAscii(text));
        }
        yield text != null;
      }
    };
  }

  private static boolean copyParsed(JsonInput in, Function<String, Writable> parser, Encoder out) {
    String text = in.readPlainString();
    try {
      if (text != null) {
        parser.apply(text).writeTo(out);
      }
      return text != null;
    } catch (MalformedException invalid) {
      return false;
    }
  }

  private static void writeHex(Decoder in, Encoder out, int byteCount) {
    out.writeByte('"');
    for (int offset = 0; offset < byteCount; offset += Integer.BYTES) {
      out.writeLong(JsonInput.formatHex(in.readInt()));
    }
    out.writeByte('"');
  }

  private static void writeString(Encoder out, String text) {
    for (int index = 0; index < text.length(); index++) {
      if (!JsonInput.isPlain(text.charAt(index))) {
        out.writeRaw(Json.encode(text));
        return;
      }
    }
    writeQuoted(out, text);
  }

  private static void writeQuoted(Encoder out, String asciiText) {
    out.writeByte('"').writeRaw(toAscii(asciiText)).writeByte('"');
  }
}
