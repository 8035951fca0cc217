package io.nereid.peer.api;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.codec.Variant;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Signature;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a value's {@link Codec} encoding as the bytes of {@link Json#encode}, without creating
 * the value or checking its invariants (journal/gateways.md). Thread-safe.
 */
public final class JsonTranscoder {
  private static final ClassValue<Step> STEPS =
      new ClassValue<>() {
        @Override
        protected Step computeValue(Class<?> type) {
          return deriveStep(type);
        }
      };

  private interface Step {
    void copy(Decoder in, Encoder out);
  }

  /** The encoding of a {@link SignedTransfer}, after its domain's prefix. */
  private record SignedTransferFields(Transfer terms, Signature signature) {}

  private JsonTranscoder() {}

  /** Returns the JSON of the {@code type} that fills the rest of {@code in}. */
  public static byte[] transcode(Class<?> type, Decoder in) {
    return Encoder.collectBytes(out -> transcode(type, in, out));
  }

  /** Like {@link #transcode(Class, Decoder)}, and appends to {@code out}. */
  public static void transcode(Class<?> type, Decoder in, Encoder out) {
    STEPS.get(type).copy(in, out);
    in.requireEnd();
  }

  private static Step deriveStep(Class<?> type) {
    if (type == Hash.class || type == PublicKey.class) {
      return (in, out) -> copyHex(in, out, Hash.BYTES);
    } else if (type == Signature.class) {
      return (in, out) -> copyHex(in, out, Signature.BYTES);
    } else if (type == int.class) {
      return (in, out) -> out.writeRaw(toAscii(Integer.toString(in.readNonNegativeInt())));
    } else if (type == boolean.class) {
      return (in, out) -> out.writeRaw(toAscii(Boolean.toString(in.readBoolean())));
    } else if (type == long.class) {
      return (in, out) -> writeQuoted(out, Long.toString(in.readNonNegativeLong()));
    } else if (type == Int128.class) {
      return (in, out) -> writeQuoted(out, Int128.read(in).toString());
    } else if (type == Address.class) {
      return (in, out) -> writeQuoted(out, Address.read(in).toString());
    } else if (type == String.class) {
      return (in, out) -> writeString(out, Codec.of(String.class).read(in));
    } else if (type == SignedTransfer.class) {
      Step fields = deriveStep(SignedTransferFields.class);
      return (in, out) -> {
        Domain.TRANSFER.readPrefix(in);
        fields.copy(in, out);
      };
    } else if (type.isEnum()) {
      return deriveEnum(type);
    } else if (type.isRecord()) {
      return deriveRecord(type, "{");
    } else if (type.isSealed()) {
      return deriveUnion(type);
    }
    Codec<?> codec = Codec.of(type);
    return (in, out) -> out.writeRaw(Json.encode(codec.read(in)));
  }

  /** {@code opening} is the brace, and any property that precedes the components. */
  private static Step deriveRecord(Class<?> type, String opening) {
    byte[] prefix = toAscii(opening);
    Field[] fields = Stream.of(type.getRecordComponents()).map(Field::new).toArray(Field[]::new);
    return (in, out) -> {
      int emptySize = out.size() + 1;
      out.writeRaw(prefix);
      for (Field field : fields) {
        if (!field.isOptional || in.readBoolean()) {
          int offset = out.size() == emptySize ? 1 : 0;
          field.value.copy(in, out.writeRaw(field.label, offset, field.label.length - offset));
        }
      }
      out.writeByte('}');
    };
  }

  private static Step deriveList(Step element) {
    return (in, out) -> {
      out.writeByte('[');
      for (int index = 0, count = in.readLength(); index < count; index++) {
        element.copy(in, index == 0 ? out : out.writeByte(','));
      }
      out.writeByte(']');
    };
  }

  private static Step deriveEnum(Class<?> type) {
    Map<Integer, Step> constants = new HashMap<>();
    for (Object constant : type.getEnumConstants()) {
      byte[] json = Json.encode(constant);
      constants.put(constants.size(), (_, out) -> out.writeRaw(json));
    }
    return selectByTag(type, constants);
  }

  private static Step deriveUnion(Class<?> type) {
    String property = type.getAnnotation(JsonTypeInfo.class).property();
    Map<Integer, Step> members = new HashMap<>();
    for (Class<?> member : type.getPermittedSubclasses()) {
      String name = member.getAnnotation(JsonTypeName.class).value();
      members.put(
          member.getAnnotation(Variant.class).value(),
          deriveRecord(member, "{\"" + property + "\":\"" + name + '"'));
    }
    return selectByTag(type, members);
  }

  private static Step selectByTag(Class<?> type, Map<Integer, Step> stepsByTag) {
    return (in, out) -> {
      int tag = in.readByte();
      Step step = stepsByTag.get(tag);
      if (step == null) {
        throw new MalformedException(type.getSimpleName() + " has no variant " + tag);
      }
      step.copy(in, out);
    };
  }

  /** Spreads four bytes to the eight lanes of a word, and converts them to digits together. */
  private static void copyHex(Decoder in, Encoder out, int byteCount) {
    out.writeByte('"');
    for (int offset = 0; offset < byteCount; offset += Integer.BYTES) {
      long lanes = Integer.toUnsignedLong(in.readInt());
      lanes = (lanes | lanes << 16) & 0x0000ffff0000ffffL;
      lanes = (lanes | lanes << 8) & 0x00ff00ff00ff00ffL;
      lanes = (lanes | lanes << 4) & 0x0f0f0f0f0f0f0f0fL;
      long letterFlags = ((lanes + 0x0606060606060606L) >>> 4) & 0x0101010101010101L;
      out.writeLong(lanes + 0x3030303030303030L + letterFlags * ('a' - '0' - 10));
    }
    out.writeByte('"');
  }

  private static void writeString(Encoder out, String text) {
    for (int index = 0; index < text.length(); index++) {
      char next = text.charAt(index);
      if (next < ' ' || next > '~' || next == '"' || next == '\\') {
        out.writeRaw(Json.encode(text));
        return;
      }
    }
    writeQuoted(out, text);
  }

  private static void writeQuoted(Encoder out, String asciiText) {
    out.writeByte('"').writeRaw(toAscii(asciiText)).writeByte('"');
  }

  private static byte[] toAscii(String text) {
    return text.getBytes(StandardCharsets.ISO_8859_1);
  }

  private static final class Field {
    /** A comma, the quoted name and a colon. */
    final byte[] label;

    final boolean isOptional;
    final Step value;

    Field(RecordComponent component) {
      String name = component.getName().replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT);
      label = toAscii(",\"" + name + "\":");
      isOptional = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
      value = getStep(component.getGenericType());
    }

    private static Step getStep(Type type) {
      return type instanceof ParameterizedType list && list.getRawType() == List.class
          ? deriveList(getStep(list.getActualTypeArguments()[0]))
          : STEPS.get((Class<?>) type);
    }
  }
}
