package io.nereid.protocol.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.std.StdValueInstantiator;
import tools.jackson.databind.module.SimpleValueInstantiators;

/**
 * Calls a record's constructor through one prepared method handle. Jackson adapts the handle for
 * each call, which takes a fifth of a receipt's decoding.
 */
final class RecordInstantiator extends StdValueInstantiator {
  /** Puts this class in the place of Jackson's, for a type that a constructor builds. */
  static final class Installer extends SimpleValueInstantiators {
    private static final long serialVersionUID = 1;

    @Override
    public ValueInstantiator modifyValueInstantiator(
        DeserializationConfig config, BeanDescription.Supplier type, ValueInstantiator standard) {
      return standard instanceof StdValueInstantiator source
              && type.getBeanClass().isRecord()
              && source.getWithArgsCreator() != null
              && source.getWithArgsCreator().getAnnotated() instanceof Constructor<?> constructor
          ? new RecordInstantiator(source, constructor)
          : standard;
    }
  }

  private final MethodHandle constructor;

  private RecordInstantiator(StdValueInstantiator source, Constructor<?> constructor) {
    super(source);
    constructor.setAccessible(true);
    try {
      this.constructor =
          MethodHandles.lookup()
              .unreflectConstructor(constructor)
              .asFixedArity()
              .asSpreader(Object[].class, constructor.getParameterCount())
              .asType(MethodType.methodType(Object.class, Object[].class));
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(constructor + " is not accessible", e);
    }
  }

  @Override
  public Object createFromObjectWith(DeserializationContext context, Object[] arguments) {
    try {
      return (Object) constructor.invokeExact(arguments);
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw rewrapCtorProblem(context, e);
    }
  }
}
