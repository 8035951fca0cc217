package io.nereid.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.Amounts;
import io.nereid.client.merchant.PayoutFile;
import io.nereid.client.rpc.FrameReader;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.RefundReference;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.codec.NewerVersionException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.replication.SnapshotFileParser;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.DiskFile;
import io.nereid.runtime.disk.ForeignDataException;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.netty.SocketParsers;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.testkit.load.TraceReader;
import io.nereid.watchtower.index.RunFileParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Every parser, by name, and Jazzer's entry point. A parser returns if it accepts its input or
 * rejects it in the documented way; any exception is a finding.
 */
public final class Parsers {
  /** {@code seeds} are valid inputs. */
  record Parser(Consumer<byte[]> check, Supplier<List<byte[]>> seeds) {}

  private static final String PREFIX = System.getProperty("nereid.fuzz.prefix", "");
  private static final Amounts AMOUNTS = new Amounts(new Genesis.Currency("EUR", 2));
  private static final Map<String, Parser> PARSERS = new TreeMap<>();

  static {
    addEncodings();
    addTextParsers();
    addStreamParsers();
    addFileParsers();
    ServerRequests.listNames()
        .forEach(
            name ->
                PARSERS.put(
                    "server." + name,
                    new Parser(
                        input -> ServerRequests.getShared().send(name, input),
                        () -> ServerRequests.getShared().listSeeds(name))));
    PARSERS.keySet().removeIf(name -> !name.startsWith(PREFIX));
  }

  private Parsers() {}

  /** Runs the parser that the first line of {@code input} names on the rest of it. */
  public static void fuzzerTestOneInput(byte[] input) {
    for (int end = 0; end < input.length; end++) {
      if (input[end] == '\n') {
        Parser parser = PARSERS.get(new String(input, 0, end, StandardCharsets.US_ASCII));
        if (parser != null) {
          parser.check.accept(Arrays.copyOfRange(input, end + 1, input.length));
        }
        return;
      }
    }
  }

  static Map<String, Parser> getParsers() {
    return PARSERS;
  }

  /** An accepted input must be the only encoding of its value. */
  static void checkBinary(Codec<Object> codec, byte[] input) {
    Object value;
    try {
      value = codec.decode(input);
    } catch (MalformedException e) {
      return;
    }
    assertThat(codec.encode(value)).isEqualTo(input);
  }

  /** An accepted document must have a value that survives another round trip. */
  static void checkJson(Class<?> type, byte[] input) {
    Object value;
    try {
      value = Json.decode(input, type);
    } catch (MalformedException e) {
      return;
    }
    assertThat(Json.decode(Json.encode(value), type)).isEqualTo(value);
  }

  private static void addEncodings() {
    for (Formats.Binary format : Formats.listBinaryRoots()) {
      PARSERS.put(
          "binary." + format.name(),
          new Parser(
              input -> checkBinary(format.codec(), input),
              () -> generateSeeds(format.type(), format.codec()::encode)));
    }
    for (Class<?> type : Formats.listJsonTypes()) {
      PARSERS.put(
          "json." + Formats.getName(type),
          new Parser(input -> checkJson(type, input), () -> generateSeeds(type, Json::encode)));
    }
  }

  private static void addTextParsers() {
    addText("address", Address::parse, generateValue(Address.class).toString());
    addText("amount", AMOUNTS::parse, "1,234.50 EUR");
    addText("int128", Int128::parse, "-12345678901234567890");
    addText("invoice", Invoice::parseUri, generateValue(Invoice.class).toUri());
    addText("node", NodeId::parse, "zone-12-1");
    addText("refund", RefundReference::parse, new RefundReference(Hash.ZERO, "full").toString());
    addText(
        "token",
        header -> {
          try {
            ReadAuthorization.fromHeader(header);
          } catch (ApiException e) {
            assertThat(e.getError().code()).isEqualTo(ErrorCode.UNAUTHORIZED);
          }
        },
        generateValue(ReadAuthorization.class).toHeader());
    PayoutFile.Options options =
        new PayoutFile.Options(
            AMOUNTS, Amounts.DecimalSeparator.UNKNOWN, StandardCharsets.UTF_8, "june");
    addCsv(
        "payouts",
        file -> PayoutFile.read(file, options),
        "Payouts\nrecipient;amount;reference\n%s;12,50;a\ntotal;12,50;\n"
            .formatted(generateValue(Address.class)));
    addCsv(
        "trace",
        file -> {
          try {
            TraceReader.readRows(file, 10);
          } catch (IllegalArgumentException e) {
            assertThat(e).hasMessageContaining(file.toString());
          }
        },
        "offset_us,sender,recipient,amount\n0,1,2,\"1 000\"\n");
  }

  private static void addStreamParsers() {
    addParser(
        "socket.lines", input -> readFrames(FrameReader.Framing.LINES, input), toBytes("{}\n\n"));
    addParser(
        "socket.lengths",
        input -> readFrames(FrameReader.Framing.LENGTH_PREFIX, input),
        new byte[] {0, 0, 0, 1, 7});
    addParser(
        "socket.peer", SocketParsers::readPeerFrames, new byte[] {0, 0, 0, 0, 0, 0, 0, 2, 50, 1});
    addParser(
        "socket.http",
        SocketParsers::readHttpRequests,
        toBytes(
            "GET /v1/a%20b?from=1&limit=2 HTTP/1.1\r\nAccept: a\r\n\r\n"
                + "POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}"
                + "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n"));
  }

  private static void addFileParsers() {
    addFile(
        "atomic",
        host -> new AtomicFile(host.getDisk(), "value").write(toBytes("content")),
        host -> new AtomicFile(host.getDisk(), "value").read());
    addFile(
        "log",
        host -> {
          RecordLog log = RecordLog.open(host.getLoop(), host.getDisk());
          log.append(toBytes("first"));
          log.append(toBytes("second"));
          log.sync();
        },
        host -> RecordLog.open(host.getLoop(), host.getDisk()).replay(0, (_, _) -> {}));
    addFile(
        "snapshot",
        host -> SnapshotFileParser.writeFile(host.getDisk()),
        host -> SnapshotFileParser.readFile(host.getDisk()));
    addFile(
        "index",
        host -> RunFileParser.writeFile(host.getDisk()),
        host -> RunFileParser.readFile(host.getDisk()));
  }

  private static void readFrames(FrameReader.Framing framing, byte[] input) {
    List<Bytes> whole = new ArrayList<>();
    List<Bytes> split = new ArrayList<>();
    new FrameReader(framing, frames -> frames.forEach(frame -> whole.add(new Bytes(frame))))
        .accept(input);
    FrameReader reader =
        new FrameReader(framing, frames -> frames.forEach(frame -> split.add(new Bytes(frame))));
    reader.accept(Arrays.copyOf(input, input.length / 2));
    reader.accept(Arrays.copyOfRange(input, input.length / 2, input.length));
    assertThat(split).isEqualTo(whole);
    reader.finish();
  }

  /** Adds a parser of the one file that {@code writer} creates on a simulated disk. */
  private static void addFile(String name, Consumer<Host> writer, Consumer<Host> reader) {
    Host source = new Simulation(1).addClient("writer", writer);
    String fileName = source.getDisk().listFiles().getFirst();
    DiskFile written = source.getDisk().open(fileName);
    ByteBuffer seed = ByteBuffer.allocate((int) written.size());
    written.read(0, seed);
    Consumer<byte[]> check =
        input -> {
          Host host = new Simulation(1).addClient("reader", _ -> {});
          host.getDisk().open(fileName).write(0, ByteBuffer.wrap(input));
          try {
            reader.accept(host);
          } catch (CorruptDataException e) {
            assertThat(e).hasMessageContaining(fileName);
          } catch (ForeignDataException e) {
            assertThat(e).hasMessageContaining(fileName);
          } catch (IllegalStateException | NewerVersionException e) {
            assertThat(e).hasMessageContaining("format version");
          }
        };
    PARSERS.put("disk." + name, new Parser(check, () -> List.of(seed.array())));
  }

  private interface CsvReader {
    void readFile(Path file) throws IOException;
  }

  private static void addCsv(String name, CsvReader reader, String seed) {
    addParser(
        "text." + name,
        input -> {
          try {
            Path file = Files.write(Files.createTempFile("nereid-fuzz", ".csv"), input);
            try {
              reader.readFile(file);
            } finally {
              Files.delete(file);
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        toBytes(seed));
  }

  private static void addText(String name, Consumer<String> parser, String seed) {
    addParser(
        "text." + name,
        input -> parser.accept(new String(input, StandardCharsets.UTF_8)),
        toBytes(seed));
  }

  private static void addParser(String name, Consumer<byte[]> parser, byte[] seed) {
    Consumer<byte[]> check =
        input -> {
          try {
            parser.accept(input);
          } catch (MalformedException e) {
            assertThat(input).as("the seed of %s: %s", name, e).isNotEqualTo(seed);
          }
        };
    PARSERS.put(name, new Parser(check, () -> List.of(seed)));
  }

  private static List<byte[]> generateSeeds(
      java.lang.reflect.Type type, Function<Object, byte[]> encoder) {
    ValueGenerator generator = new ValueGenerator(new SplittableRandom(1));
    return Stream.generate(() -> encoder.apply(generator.generateValue(type))).limit(8).toList();
  }

  private static <T> T generateValue(Class<T> type) {
    return type.cast(new ValueGenerator(new SplittableRandom(1)).generateValue(type));
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
