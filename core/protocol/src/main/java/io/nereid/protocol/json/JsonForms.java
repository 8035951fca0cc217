package io.nereid.protocol.json;

import static io.nereid.protocol.json.ScalarForm.toAscii;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.channel.TransferV1;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives each type's {@link JsonForm} from its declaration, as {@link Codec#of} does. */
final class JsonForms {
  private static final Map<Class<?>, JsonForm> SCALARS =
      Map.ofEntries(
          Map.entry(Hash.class, ScalarForm.HASH),
          Map.entry(PublicKey.class, ScalarForm.HASH),
          Map.entry(Signature.class, ScalarForm.SIGNATURE),
          Map.entry(boolean.class, ScalarForm.BOOLEAN),
          Map.entry(int.class, ScalarForm.INT),
          Map.entry(Integer.class, ScalarForm.INT),
          Map.entry(long.class, ScalarForm.LONG),
          Map.entry(Long.class, ScalarForm.LONG),
          Map.entry(Int128.class, ScalarForm.INT128),
          Map.entry(Address.class, ScalarForm.ADDRESS),
          Map.entry(String.class, ScalarForm.STRING));

  private static final ClassValue<JsonForm> FORMS =
      new ClassValue<>() {
        @Override
        protected JsonForm computeValue(Class<?> type) {
          return deriveForm(type);
        }
      };

  private JsonForms() {}

  static JsonForm getForm(Class<?> type) {
    return FORMS.get(type);
  }

  private static JsonForm getForm(Type type) {
    return type instanceof ParameterizedType list && list.getRawType() == List.class
        ? new ListForm(getForm(list.getActualTypeArguments()[0]))
        : getForm((Class<?>) type);
  }

  private static JsonForm deriveForm(Class<?> type) {
    JsonForm scalar = SCALARS.get(type);
    if (scalar != null) {
      return scalar;
    } else if (type == SignedTransfer.class) {
      return new SignedTransferForm(getForm(SignedTransferFields.class));
    } else if (Stream.of(type.getFields()).anyMatch(it -> it.getName().equals("CUSTOM_CODEC"))) {
      return new OpaqueForm(Codec.of(type));
    } else if (type.isEnum()) {
      List<Member> members = new ArrayList<>();
      for (Object constant : type.getEnumConstants()) {
        members.add(new Member(members.size(), Json.encode(constant), null));
      }
      return new TaggedForm(type, members);
    } else if (type.isRecord()) {
      return new RecordForm(type, false);
    } else if (type.isSealed()) {
      return new TaggedForm(
          type, Stream.of(type.getPermittedSubclasses()).map(it -> toMember(type, it)).toList());
    }
    return new OpaqueForm(Codec.of(type));
  }

  private static Member toMember(Class<?> union, Class<?> member) {
    String property = union.getAnnotation(JsonTypeInfo.class).property();
    String name = member.getAnnotation(JsonTypeName.class).value();
    return new Member(
        member.getAnnotation(Variant.class).value(),
        toAscii("{\"" + property + "\":\"" + name + '"'),
        new RecordForm(member, true));
  }

  /** A type whose encoding does not follow its declaration. Jackson reads and writes it. */
  private record OpaqueForm(Codec<?> codec) implements JsonForm {
    @Override
    public void writeJson(Decoder in, Encoder out) {
      out.writeRaw(Json.encode(codec.read(in)));
    }

    @Override
    public boolean readJson(JsonInput in, Encoder out) {
      return false;
    }
  }

  /** The encoding of a plain {@link SignedTransfer}, after its domain's prefix. */
  private record SignedTransferFields(TransferV1 terms, Signature signature) {}

  private record SignedTransferForm(JsonForm fields) implements JsonForm {
    @Override
    public void writeJson(Decoder in, Encoder out) {
      if (Transfer.isExtendedAt(in)) {
        out.writeRaw(Json.encode(SignedTransfer.read(in)));
      } else {
        Domain.TRANSFER_V1.readPrefix(in);
        fields.writeJson(in, out);
      }
    }

    @Override
    public boolean readJson(JsonInput in, Encoder out) {
      return fields.readJson(in, Domain.TRANSFER_V1.writePrefix(out));
    }
  }

  private record ListForm(JsonForm element) implements JsonForm {
    @Override
    public void writeJson(Decoder in, Encoder out) {
      out.writeByte('[');
      for (int index = 0, count = in.readLength(); index < count; index++) {
        element.writeJson(in, index == 0 ? out : out.writeByte(','));
      }
      out.writeByte(']');
    }

    @Override
    public boolean readJson(JsonInput in, Encoder out) {
      if (!in.trySkip('[')) {
        return false;
      }
      int countOffset = out.size();
      out.writeInt(0);
      int count = 0;
      for (; !in.trySkip(']'); count++) {
        if ((count > 0 && !in.trySkip(',')) || !element.readJson(in, out)) {
          return false;
        }
      }
      out.setInt(countOffset, count);
      return true;
    }
  }

  /** An enum's constant or a union's member: {@code prefix} identifies it in JSON. */
  private static final class Member {
    final int tag;
    final byte[] prefix;
    final @Nullable RecordForm fields;

    Member(int tag, byte[] prefix, @Nullable RecordForm fields) {
      this.tag = tag;
      this.prefix = prefix;
      this.fields = fields;
    }
  }

  private record TaggedForm(Class<?> type, List<Member> members) implements JsonForm {
    @Override
    public void writeJson(Decoder in, Encoder out) {
      int tag = in.readByte();
      for (Member member : members) {
        if (member.tag == tag) {
          out.writeRaw(member.prefix);
          if (member.fields != null) {
            member.fields.writeJson(in, out);
          }
          return;
        }
      }
      throw new MalformedException(type.getSimpleName() + " has no variant " + tag);
    }

    @Override
    public boolean readJson(JsonInput in, Encoder out) {
      for (Member member : members) {
        if (in.trySkip(member.prefix, 0)) {
          out.writeByte(member.tag);
          return member.fields == null || member.fields.readJson(in, out);
        }
      }
      return false;
    }
  }

  private static final class RecordForm implements JsonForm {
    private final Field[] fields;

    /** A union's member has its opening brace and its first property written for it. */
    private final boolean isMember;

    RecordForm(Class<?> type, boolean isMember) {
      this.fields = Stream.of(type.getRecordComponents()).map(Field::new).toArray(Field[]::new);
      this.isMember = isMember;
    }

    @Override
    public void writeJson(Decoder in, Encoder out) {
      if (!isMember) {
        out.writeByte('{');
      }
      int labelOffset = isMember ? 0 : 1;
      for (Field field : fields) {
        if (!field.isOptional || in.readBoolean()) {
          out.writeRaw(field.label, labelOffset, field.label.length - labelOffset);
          field.value.writeJson(in, out);
          labelOffset = 0;
        }
      }
      out.writeByte('}');
    }

    @Override
    public boolean readJson(JsonInput in, Encoder out) {
      if (!isMember && !in.trySkip('{')) {
        return false;
      }
      int labelOffset = isMember ? 0 : 1;
      for (Field field : fields) {
        boolean isPresent = in.trySkip(field.label, labelOffset);
        if (field.isOptional) {
          out.writeBoolean(isPresent);
        }
        if (isPresent ? !field.value.readJson(in, out) : !field.isOptional) {
          return false;
        }
        labelOffset = isPresent ? 0 : labelOffset;
      }
      return in.trySkip('}');
    }
  }

  private static final class Field {
    /** A comma, the quoted name and a colon. */
    final byte[] label;

    final boolean isOptional;
    final JsonForm value;

    Field(RecordComponent component) {
      String name = component.getName().replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT);
      label = toAscii(",\"" + name + "\":");
      isOptional = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
      value = getForm(component.getGenericType());
    }
  }
}
