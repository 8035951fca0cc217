package io.nereid.protocol.codec;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.lang.reflect.Executable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.EnumNamingStrategies;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.exc.InvalidFormatException;
import tools.jackson.databind.exc.InvalidNullException;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;

/**
 * The JSON form of records: snake-case names and enum constants, hexadecimal byte strings, and
 * 64-bit and 128-bit integers as decimal strings, which JavaScript reads without rounding. A
 * component that is not {@code @Nullable} is required. Unknown properties are ignored.
 */
public final class Json {
  public static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNestingDepth(32)
                          .maxNumberLength(64)
                          .build())
                  .recyclerPool(JsonRecyclerPools.threadLocalPool())
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .build())
          .annotationIntrospector(new NullnessIntrospector())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enumNamingStrategy(EnumNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .changeDefaultPropertyInclusion(
              inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
          .addModule(
              new SimpleModule()
                  .setValueInstantiators(new RecordInstantiator.Installer())
                  .addSerializer(long.class, ToStringSerializer.instance)
                  .addSerializer(Long.class, ToStringSerializer.instance))
          .build();

  private static final ClassValue<ObjectReader> READERS =
      new ClassValue<>() {
        @Override
        protected ObjectReader computeValue(Class<?> type) {
          return MAPPER.readerFor(type);
        }
      };

  private Json() {}

  public static byte[] encode(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  public static String toPrettyString(Object value) {
    return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value);
  }

  /** Parses {@code json}, or throws a {@link MalformedException} that names the field. */
  public static <T> T decode(byte[] json, Class<T> type) {
    return decode(json, READERS.get(type), type);
  }

  /** Like {@link #decode}, and rejects unknown fields. */
  public static <T> T decodeStrictly(byte[] json, Class<T> type) {
    return decode(
        json, MAPPER.readerFor(type).with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES), type);
  }

  private static <T> T decode(byte[] json, ObjectReader reader, Class<T> type) {
    T value;
    try {
      value = type.cast(reader.readValue(json));
    } catch (JacksonException e) {
      String field =
          e.getPath().stream()
              .map(
                  step ->
                      step.getPropertyName() == null
                          ? String.valueOf(step.getIndex())
                          : step.getPropertyName())
              .collect(Collectors.joining("."));
      String reason = describeFailure(e);
      throw new MalformedException(field.isEmpty() ? reason : field + ": " + reason);
    }
    if (value == null) {
      throw new MalformedException("the JSON document is null, expected a " + type.getSimpleName());
    }
    return value;
  }

  private static String describeFailure(JacksonException failure) {
    TokenStreamLocation location = failure.getLocation();
    String message = String.valueOf(failure.getOriginalMessage());
    if (failure.getCause() instanceof MalformedException cause) {
      return String.valueOf(cause.getMessage());
    } else if (failure instanceof InvalidNullException
        || (failure instanceof MismatchedInputException
            && message.startsWith("Cannot map `null`"))) {
      return "a value is required, but it is missing or null";
    } else if (failure instanceof InvalidFormatException invalid
        && message.startsWith("Cannot coerce Floating-point")) {
      return "the value is " + invalid.getValue() + ", expected an integer";
    } else if (failure instanceof UnrecognizedPropertyException unknown) {
      return "unknown field '" + unknown.getPropertyName() + "'";
    }
    return location != null && location.getLineNr() > 0
        ? "%s, at line %d, column %d"
            .formatted(message, location.getLineNr(), location.getColumnNr())
        : message;
  }

  /**
   * Rejects null for every constructor parameter and list element that is not {@code @Nullable}.
   */
  private static final class NullnessIntrospector extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public JsonSetter.Value findSetterInfo(MapperConfig<?> config, Annotated member) {
      if (member instanceof AnnotatedParameter parameter
          && parameter.getOwner().getAnnotated() instanceof Executable creator
          && !creator.getAnnotatedParameterTypes()[parameter.getIndex()].isAnnotationPresent(
              Nullable.class)) {
        return JsonSetter.Value.forValueNulls(Nulls.FAIL, Nulls.FAIL);
      }
      return super.findSetterInfo(config, member);
    }
  }
}
