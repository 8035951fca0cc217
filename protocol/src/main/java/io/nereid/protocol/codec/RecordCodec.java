package io.nereid.protocol.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.RecordComponent;
import org.jspecify.annotations.Nullable;

/** Encodes a record as its components in declaration order. */
final class RecordCodec implements Codec<Object> {
  private record Component(
      String name, MethodHandle accessor, Codec<Object> codec, boolean nullable) {}

  private final Component[] components;
  private final MethodHandle constructor;

  RecordCodec(Class<?> type) throws ReflectiveOperationException {
    var lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
    RecordComponent[] declared = type.getRecordComponents();
    Class<?>[] parameterTypes = new Class<?>[declared.length];
    components = new Component[declared.length];
    for (int i = 0; i < declared.length; i++) {
      AnnotatedType componentType = declared[i].getAnnotatedType();
      parameterTypes[i] = declared[i].getType();
      components[i] =
          new Component(
              declared[i].getName(),
              lookup.unreflect(declared[i].getAccessor()).asType(MethodType.genericMethodType(1)),
              DerivedCodecs.getCodec(componentType),
              componentType.isAnnotationPresent(Nullable.class));
    }
    constructor =
        lookup
            .findConstructor(type, MethodType.methodType(void.class, parameterTypes))
            .asType(MethodType.genericMethodType(declared.length))
            .asSpreader(Object[].class, declared.length);
  }

  @Override
  public void write(Encoder out, Object value) {
    for (Component component : components) {
      Object field;
      try {
        field = (Object) component.accessor.invokeExact(value);
      } catch (Throwable e) {
        throw propagate(e);
      }
      if (component.nullable) {
        out.writeByte(field == null ? 0 : 1);
        if (field == null) {
          continue;
        }
      }
      component.codec.write(out, field);
    }
  }

  @Override
  public Object read(Decoder in) {
    Object[] fields = new Object[components.length];
    for (int i = 0; i < fields.length; i++) {
      Component component = components[i];
      try {
        if (!component.nullable || DerivedCodecs.readBoolean(in)) {
          fields[i] = component.codec.read(in);
        }
      } catch (MalformedException e) {
        throw new MalformedException(component.name + ": " + e.getMessage());
      }
    }
    try {
      return (Object) constructor.invokeExact(fields);
    } catch (Throwable e) {
      throw propagate(e);
    }
  }

  private static RuntimeException propagate(Throwable failure) {
    if (failure instanceof Error error) {
      throw error;
    }
    return failure instanceof RuntimeException unchecked
        ? unchecked
        : new IllegalStateException(failure);
  }
}
