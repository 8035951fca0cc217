package io.nereid.protocol;

import java.lang.reflect.RecordComponent;
import java.util.Locale;

/** The names that the generated reference files use. */
final class TypeNames {
  private TypeNames() {}

  static String getTypeName(Class<?> type) {
    return type.getName().substring(type.getPackageName().length() + 1).replace('$', '.');
  }

  static String getFieldName(RecordComponent component) {
    return component.getName().replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT);
  }
}
