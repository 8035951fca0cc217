package io.nereid.fuzz;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.core.Domain;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** The checked-in inputs: one a line, as a parser's name and the input in Base64. */
final class Corpus {
  record Input(String parser, Bytes bytes) {}

  private Corpus() {}

  /**
   * Writes the checked-in inputs and every parser's seeds to the directory {@code arguments[0]}.
   */
  static void main(String[] arguments) throws IOException {
    Path directory = Files.createDirectories(Path.of(arguments[0]));
    List<Input> inputs = new ArrayList<>(readInputs(Path.of("tools/fuzz/corpus.txt")));
    inputs.removeIf(input -> !Parsers.getParsers().containsKey(input.parser));
    Parsers.getParsers()
        .forEach(
            (name, parser) ->
                parser.seeds().get().forEach(seed -> inputs.add(new Input(name, new Bytes(seed)))));
    for (Input input : inputs) {
      byte[] content =
          new Encoder()
              .writeRaw((input.parser + "\n").getBytes(StandardCharsets.US_ASCII))
              .writeRaw(input.bytes.array())
              .toByteArray();
      Files.write(directory.resolve(Domain.hashEncoded(content).toString()), content);
    }
  }

  static List<Input> readInputs(Path file) throws IOException {
    return Files.readAllLines(file).stream()
        .map(line -> line.split(" ", 2))
        .map(fields -> new Input(fields[0], new Bytes(Base64.getDecoder().decode(fields[1]))))
        .toList();
  }
}
