package io.nereid.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the fuzz targets without Jazzer, on the checked-in corpus and on seeded mutations. */
class ParsersTest {
  private static final int MUTATION_COUNT = 200;

  /** The encodings have property tests of their own. */
  static Stream<String> listOtherParsers() {
    return Parsers.getParsers().keySet().stream().filter(name -> !name.matches("(binary|json).*"));
  }

  @Test
  void handlesTheCorpus() throws IOException {
    List<Corpus.Input> inputs = Corpus.readInputs(Path.of("corpus.txt"));
    assertThat(inputs).isNotEmpty();
    inputs.forEach(input -> assertHandled(input.parser(), input.bytes().array()));
  }

  @ParameterizedTest
  @MethodSource("listOtherParsers")
  void handlesMutatedSeeds(String name) {
    RandomGenerator random = new SplittableRandom(1);
    for (byte[] seed : Parsers.getParsers().get(name).seeds().get()) {
      assertHandled(name, seed);
      for (int i = 0; i < MUTATION_COUNT; i++) {
        assertHandled(name, Mutations.mutateBytes(seed, random));
      }
      assertHandled(name, Arrays.copyOf(seed, random.nextInt(seed.length)));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"server.transfer", "server.claim"})
  void serversSurviveABadValueInEveryJsonField(String name) {
    for (byte[] seed : Parsers.getParsers().get(name).seeds().get()) {
      Mutations.listJsonMutations(seed).forEach(document -> assertHandled(name, document));
    }
  }

  private static void assertHandled(String name, byte[] input) {
    assertThatCode(() -> Parsers.getParsers().get(name).check().accept(input))
        .as(() -> name + " " + Base64.getEncoder().encodeToString(input))
        .doesNotThrowAnyException();
  }
}
