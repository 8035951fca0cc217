package io.nereid.protocol.codec;

import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Builds the codecs that {@link Codec#of} describes, once per type. */
final class DerivedCodecs {
  private static final Codec<Integer> INT =
      Codec.from(Encoder::writeNonNegativeInt, Decoder::readNonNegativeInt);
  private static final Codec<Long> LONG =
      Codec.from(Encoder::writeNonNegativeLong, Decoder::readNonNegativeLong);
  private static final Codec<Boolean> BOOLEAN =
      Codec.from(Encoder::writeBoolean, Decoder::readBoolean);
  private static final Codec<String> STRING =
      Codec.from(DerivedCodecs::writeString, DerivedCodecs::readString);

  private static final ClassValue<Codec<?>> CODECS =
      new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> type) {
          try {
            return derive(type);
          } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot derive a codec for " + type.getName(), e);
          }
        }
      };

  private DerivedCodecs() {}

  @SuppressWarnings("unchecked")
  static <T> Codec<T> getCodec(Class<T> type) {
    return (Codec<T>) CODECS.get(type);
  }

  /** Returns the codec of a record component's type. */
  @SuppressWarnings("unchecked")
  static Codec<Object> getCodec(AnnotatedType type) {
    Codec<?> codec =
        type instanceof AnnotatedParameterizedType list
                && ((ParameterizedType) list.getType()).getRawType() == List.class
            ? getCodec(list.getAnnotatedActualTypeArguments()[0]).toListCodec()
            : getCodec((Class<?>) type.getType());
    return type.isAnnotationPresent(Nullable.class)
        ? deriveOptional((Codec<Object>) codec)
        : (Codec<Object>) codec;
  }

  @SuppressWarnings("NullAway") // Only generated code uses the result, for a @Nullable component.
  private static Codec<Object> deriveOptional(Codec<Object> codec) {
    return Codec.from(
        (out, value) -> {
          out.writeBoolean(value != null);
          if (value != null) {
            codec.write(out, value);
          }
        },
        in -> in.readBoolean() ? codec.read(in) : null);
  }

  private static Codec<?> derive(Class<?> type) throws ReflectiveOperationException {
    if (type == int.class || type == Integer.class) {
      return INT;
    } else if (type == long.class || type == Long.class) {
      return LONG;
    } else if (type == boolean.class || type == Boolean.class) {
      return BOOLEAN;
    } else if (type == String.class) {
      return STRING;
    }
    for (var field : type.getDeclaredFields()) {
      if (field.getName().equals("CUSTOM_CODEC")) {
        field.setAccessible(true);
        return (Codec<?>)
            Objects.requireNonNull(field.get(null), "CUSTOM_CODEC is not initialized yet");
      }
    }
    if (type.isEnum()) {
      return deriveEnum(type.getSimpleName(), type.getEnumConstants());
    } else if (type.isRecord()) {
      return RecordCodecGenerator.generate(type);
    } else if (type.isSealed()) {
      return deriveUnion(type);
    }
    throw new IllegalArgumentException(type.getName() + " has no binary encoding");
  }

  @SuppressWarnings("EnumOrdinal") // The format files pin every ordinal.
  private static Codec<Object> deriveEnum(String typeName, Object[] constants) {
    return Codec.from(
        (out, value) -> out.writeByte(((Enum<?>) value).ordinal()),
        in -> {
          int ordinal = in.readByte();
          if (ordinal >= constants.length) {
            throw new MalformedException(typeName + " has no constant " + ordinal);
          }
          return constants[ordinal];
        });
  }

  @SuppressWarnings("unchecked")
  private static Codec<Object> deriveUnion(Class<?> type) {
    Map<Class<?>, Integer> variants = new HashMap<>();
    Class<?>[] members = new Class<?>[256];
    for (Class<?> member : type.getPermittedSubclasses()) {
      Variant variant = member.getAnnotation(Variant.class);
      if (variant == null || members[variant.value()] != null) {
        throw new IllegalArgumentException(member.getName() + " needs a unique @Variant");
      }
      members[variant.value()] = member;
      variants.put(member, variant.value());
    }
    return Codec.from(
        (out, value) -> {
          out.writeByte(Objects.requireNonNull(variants.get(value.getClass())));
          ((Codec<Object>) getCodec(value.getClass())).write(out, value);
        },
        in -> {
          int variant = in.readByte();
          if (members[variant] == null) {
            throw new MalformedException(type.getSimpleName() + " has no variant " + variant);
          }
          return getCodec(members[variant]).read(in);
        });
  }

  private static void writeString(Encoder out, String value) {
    Bytes.CUSTOM_CODEC.write(out, new Bytes(value.getBytes(StandardCharsets.UTF_8)));
  }

  private static String readString(Decoder in) {
    int length = in.readLength();
    if (length == 0) {
      return "";
    }
    try {
      return StandardCharsets.UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(in.readRaw(length)))
          .toString();
    } catch (CharacterCodingException e) {
      throw new MalformedException("string is not valid UTF-8");
    }
  }
}
