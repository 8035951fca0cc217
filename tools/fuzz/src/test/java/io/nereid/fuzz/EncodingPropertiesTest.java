package io.nereid.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.nereid.protocol.api.ChannelEvidence;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.IncomingDebits;
import io.nereid.protocol.api.IncomingTransfer;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.protocol.evidence.TitleProof;
import io.nereid.protocol.json.JsonTranscoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Properties of every encoding, on generated values. {@code -Dnereid.values=N} tries more. */
class EncodingPropertiesTest {
  private static final int VALUE_COUNT = Integer.getInteger("nereid.values", 12);
  private static final int MUTATION_COUNT = 32;

  private final RandomGenerator random = new SplittableRandom(1);
  private final ValueGenerator generator = new ValueGenerator(random);

  static Stream<Named<Formats.Binary>> listBinaryFormats() {
    return Formats.listBinaryFormats().stream().map(format -> Named.of(format.name(), format));
  }

  @ParameterizedTest
  @MethodSource("listBinaryFormats")
  void binaryFormIsCanonicalAndRejectsCorruption(Formats.Binary format) {
    Codec<Object> codec = format.codec();
    for (int i = 0; i < VALUE_COUNT; i++) {
      Object value = generator.generateValue(format.type());
      byte[] encoded = codec.encode(value);
      assertThat(codec.decode(encoded)).isEqualTo(value);
      assertMalformed(() -> codec.decode(Arrays.copyOf(encoded, encoded.length + 1)));
      for (int j = 0; j < MUTATION_COUNT && encoded.length > 0; j++) {
        assertMalformed(() -> codec.decode(Arrays.copyOf(encoded, random.nextInt(encoded.length))));
        Parsers.checkBinary(codec, Mutations.mutateBytes(encoded, random));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("io.nereid.fuzz.Formats#listJsonTypes")
  void jsonFormRoundTripsAndRejectsCorruption(Class<?> type) {
    for (int i = 0; i < VALUE_COUNT; i++) {
      Object value = generator.generateValue(type);
      byte[] encoded = Json.encode(value);
      assertThat(Json.decode(encoded, type)).isEqualTo(value);
      List<byte[]> documents = i % 6 == 0 ? Mutations.listJsonMutations(encoded) : List.of();
      for (int j = 0; j < MUTATION_COUNT; j++) {
        assertMalformed(
            () -> Json.decode(Arrays.copyOf(encoded, random.nextInt(encoded.length)), type));
        Parsers.checkJson(type, Mutations.mutateBytes(encoded, random));
      }
      for (byte[] document : documents) {
        assertThatCode(() -> Parsers.checkJson(type, document))
            .as(() -> new String(document, StandardCharsets.UTF_8))
            .doesNotThrowAnyException();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        ChannelView.class,
        StatePage.class,
        CreditPage.class,
        ChannelEvidence.class,
        TitleProof.class,
        IncomingDebits.class,
        Outcome.class
      })
  void gatewayTranscodesBinaryToTheSameJson(Class<Object> type) {
    for (int i = 0; i < 20 * VALUE_COUNT; i++) {
      Object value = generator.generateValue(type);
      byte[] binary = Codec.of(type).encode(value);
      assertThat(
              new String(
                  JsonTranscoder.transcode(type, new Decoder(binary)), StandardCharsets.UTF_8))
          .isEqualTo(new String(Json.encode(value), StandardCharsets.UTF_8));
      assertMalformed(
          () ->
              JsonTranscoder.transcode(
                  type, new Decoder(binary, 0, random.nextInt(binary.length))));
    }
  }

  @ParameterizedTest
  @ValueSource(
      classes = {
        ChannelView.class,
        CreditRecord.class,
        StateRecord.class,
        ChannelEvidence.class,
        TitleProof.class,
        IncomingDebits.class,
        IncomingTransfer.Matches.class,
        Submission.class,
        Outcome.class
      })
  void transcoderReadsOnlyWhatJacksonReadsAsTheSameValue(Class<Object> type) {
    int acceptedCount = 0;
    for (int i = 0; i < 10 * VALUE_COUNT; i++) {
      Object value = generator.generateValue(type);
      byte[] encoded = JsonTranscoder.encode(value, type);
      assertThat(encoded).isEqualTo(Json.encode(value));
      assertThat(JsonTranscoder.decode(encoded, type)).isEqualTo(value);
      if (JsonTranscoder.decodeCanonical(encoded, type) == null) {
        continue;
      }
      List<byte[]> documents =
          new ArrayList<>(acceptedCount++ < 3 ? Mutations.listJsonMutations(encoded) : List.of());
      for (int j = 0; j < MUTATION_COUNT; j++) {
        documents.add(Arrays.copyOf(encoded, random.nextInt(encoded.length)));
        documents.add(Mutations.mutateBytes(encoded, random));
        byte[] changed = encoded.clone();
        changed[random.nextInt(changed.length)] = (byte) random.nextInt(' ', 128);
        documents.add(changed);
      }
      for (byte[] document : documents) {
        Object decoded = JsonTranscoder.decodeCanonical(document, type);
        if (decoded != null) {
          assertThat(decoded).isEqualTo(Json.decode(document, type));
        }
      }
    }
    assertThat(acceptedCount).isPositive();
  }

  private static void assertMalformed(Runnable parse) {
    org.junit.jupiter.api.Assertions.assertThrows(MalformedException.class, parse::run);
  }
}
