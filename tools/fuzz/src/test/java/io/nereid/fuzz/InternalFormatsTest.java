package io.nereid.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.api.Operation;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Variant;
import io.nereid.protocol.core.Domain;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Pins the stored and node-to-node formats. {@code -Dnereid.updatePinned=true} rewrites the pin.
 */
class InternalFormatsTest {
  private static final Path LISTING = Path.of("../../docs/internal-formats.txt");
  private static final String INTRODUCTION =
      """
      The stored and node-to-node formats. A test pins this file. formats.txt lists the public types,
      and protocol.md the encoding rules. A changed line needs a new format version.
      """;

  @Test
  void matchesCheckedInListing() throws IOException {
    List<String> publicLines = Files.readAllLines(Path.of("../../docs/formats.txt"));
    List<String> constants = new ArrayList<>();
    Set<String> types = new TreeSet<>();
    for (Formats.Binary root : Formats.listBinaryRoots()) {
      if (root.name().matches(".*\\.[A-Z_]+") && !root.name().endsWith("CUSTOM_CODEC")) {
        constants.add(describeConstant(root));
      }
      for (Class<?> type : Formats.listReachableTypes(root.type())) {
        String shortName = getShortName(type);
        boolean isPublic =
            type.getName().startsWith("io.nereid.protocol.core")
                || (type.getName().startsWith("io.nereid.protocol")
                    && publicLines.stream().anyMatch(line -> line.split(" ")[0].equals(shortName)));
        if (!isPublic) {
          types.add(Formats.getName(type) + " = " + describeBody(type));
        }
      }
    }
    Formats.listOperations().forEach((name, it) -> constants.add(name + " = operation " + it.id()));
    List<String> files = new ArrayList<>();
    Parsers.getParsers()
        .forEach(
            (name, parser) -> {
              if (name.startsWith("disk.")) {
                files.add(name + " = " + Domain.hashEncoded(parser.seeds().get().getFirst()));
              }
            });
    String listing =
        String.join(
            "\n",
            INTRODUCTION,
            "# Messages and records\n" + joinLines(constants),
            "# Types, with their fields in encoding order\n" + joinLines(types),
            "# File layouts, as the SHA-256 of a fixed sample\n" + joinLines(files));
    if (Boolean.getBoolean("nereid.updatePinned")) {
      Files.writeString(LISTING, listing);
    }
    assertThat(listing.lines()).containsExactlyElementsOf(Files.readAllLines(LISTING));
  }

  @Test
  void topicIdsAreUnique() {
    assertThat(
            Formats.listBinaryRoots().stream()
                .map(Formats.Binary::topicId)
                .filter(Objects::nonNull))
        .isNotEmpty()
        .doesNotHaveDuplicates();
  }

  @Test
  void operationIdsAreUnique() {
    assertThat(Formats.listOperations().values().stream().map(Operation::id))
        .isNotEmpty()
        .doesNotHaveDuplicates();
  }

  private static String describeConstant(Formats.Binary format) {
    Object value = new ValueGenerator(new SplittableRandom(1)).generateValue(format.type());
    byte[] encoded = format.codec().encode(value);
    boolean versioned = encoded.length > deriveCodec(format.type()).encode(value).length;
    return format.name()
        + " = "
        + (format.topicId() == null ? "" : "topic " + format.topicId() + ", ")
        + (versioned ? "version " + Byte.toUnsignedInt(encoded[0]) + ", " : "")
        + describeType(format.type());
  }

  @SuppressWarnings("unchecked")
  private static Codec<Object> deriveCodec(Type type) {
    return (Codec<Object>)
        (type instanceof ParameterizedType list
            ? deriveCodec(list.getActualTypeArguments()[0]).toListCodec()
            : Codec.of((Class<?>) type));
  }

  private static String describeBody(Class<?> type) {
    Stream<String> members;
    if (type.isEnum()) {
      members = Stream.of(type.getEnumConstants()).map(Object::toString);
    } else if (type.isRecord()) {
      members = Stream.of(type.getRecordComponents()).map(InternalFormatsTest::describeComponent);
    } else {
      members =
          Stream.of(type.getPermittedSubclasses())
              .map(
                  member ->
                      member.getAnnotation(Variant.class).value() + " " + getShortName(member));
    }
    String kind = type.isEnum() ? "enum" : type.isRecord() ? "record" : "union";
    return members.collect(Collectors.joining(", ", kind + "(", ")"));
  }

  private static String describeComponent(RecordComponent component) {
    boolean optional = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    return component.getName()
        + (optional ? ": optional " : ": ")
        + describeType(component.getGenericType());
  }

  private static String describeType(Type type) {
    return type instanceof ParameterizedType list
        ? "list of " + describeType(list.getActualTypeArguments()[0])
        : getShortName((Class<?>) type);
  }

  private static String getShortName(Class<?> type) {
    return type.getName().replaceFirst(".*\\.", "").replace('$', '.');
  }

  private static String joinLines(Collection<String> lines) {
    return String.join("\n", lines) + "\n";
  }
}
