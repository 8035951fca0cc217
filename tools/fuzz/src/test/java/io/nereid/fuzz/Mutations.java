package io.nereid.fuzz;

import io.nereid.protocol.codec.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Turns valid inputs into nearly valid ones. */
final class Mutations {
  private static final List<String> JSON_VALUES =
      List.of(
          "null",
          "[]",
          "[null]",
          "{}",
          "true",
          "0",
          "-1",
          "65535",
          "2147483647",
          "9223372036854775807",
          "1e99",
          "\"\"",
          "\"\\ud800\"",
          "\"-170141183460469231731687303715884105728\"",
          "\"170141183460469231731687303715884105727\"");

  private Mutations() {}

  /** Returns {@code input} with one flipped bit, or one short run of a boundary value. */
  static byte[] mutateBytes(byte[] input, RandomGenerator random) {
    byte[] mutated = input.clone();
    if (input.length > 0) {
      int start = random.nextInt(input.length);
      if (random.nextBoolean()) {
        mutated[start] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      } else {
        int end = Math.min(input.length, start + 1 + random.nextInt(Long.BYTES));
        Arrays.fill(mutated, start, end, new byte[] {0, 0x7f, -128, -1}[random.nextInt(4)]);
      }
    }
    return mutated;
  }

  /** Returns every document that lacks one member of {@code json}, or has a bad value for it. */
  static List<byte[]> listJsonMutations(byte[] json) {
    JsonNode root = Json.MAPPER.readTree(json);
    List<byte[]> documents = new ArrayList<>();
    collectMutations(root, root, documents);
    return documents;
  }

  private static void collectMutations(JsonNode root, JsonNode node, List<byte[]> documents) {
    if (node instanceof ObjectNode object) {
      for (String name : List.copyOf(object.propertyNames())) {
        JsonNode original = object.remove(name);
        documents.add(Json.encode(root));
        for (String value : JSON_VALUES) {
          object.putRawValue(name, new RawValue(value));
          documents.add(Json.encode(root));
        }
        object.set(name, original);
        collectMutations(root, original, documents);
      }
    } else if (node instanceof ArrayNode array && !array.isEmpty()) {
      collectMutations(root, array.get(0), documents);
    }
  }
}
