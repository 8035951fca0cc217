package io.nereid.testkit.calls;

import com.sun.net.httpserver.HttpServer;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.protocol.core.Address;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.testkit.calls.CallFixture.Account;
import io.nereid.testkit.chaos.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Whole {@code nereid} commands, from the start of the process to its end. */
final class CliCalls {
  static final int SAMPLE_COUNT = 3;

  /** The time that the benchmark's webhook endpoint takes for each event. */
  private static final Duration ENDPOINT_DELAY = Duration.ofMillis(5);

  private final CallFixture fixture;
  private final CallTimer timer;
  private final Path launcher;
  private final Path outputFile;

  CliCalls(CallFixture fixture, CallTimer timer, Path launcher) {
    this.fixture = fixture;
    this.timer = timer;
    this.launcher = launcher;
    this.outputFile = fixture.directory.resolve("output.txt");
  }

  void timeStartUpAndAudit() {
    timeCall("start-up (--version)", 0, SAMPLE_COUNT, _ -> runCommand("--version"));
    timeCall(
        "operator restart --dry-run",
        0,
        SAMPLE_COUNT,
        _ ->
            runCommand(
                "operator",
                "restart",
                "--dry-run",
                "--command=false",
                "--cluster",
                fixture.getCluster().getManifestFile()));
    timeCall(
        "audit",
        0,
        SAMPLE_COUNT,
        _ -> runCommand("audit", "--cluster", fixture.getCluster().getManifestFile()));
  }

  /** {@code paymentCount} is the length of the state chain of {@code payer}. */
  void timePayment(Account payer, int paymentCount, Address recipient) {
    timeCall(
        "pay",
        paymentCount,
        SAMPLE_COUNT,
        index -> runWallet(payer, "pay", recipient, "1", "-r", "cli-" + index));
  }

  void timeReads(Account merchant) {
    int size = merchant.creditCount();
    RandomGenerator random = new SplittableRandom();
    timeCall(
        "balance",
        size,
        SAMPLE_COUNT,
        _ ->
            CallTimer.requireEqual(
                "balance", runWallet(merchant, "balance").path("balance").asLong(), size));
    Path evidenceFile = merchant.directory().resolve("evidence.json");
    timeCall(
        "exit evidence",
        size,
        SAMPLE_COUNT,
        _ -> runWallet(merchant, "export", "--evidence", evidenceFile));
    int limit = CallBenchmark.PAGE_SIZE;
    timeCall(
        "history page",
        size,
        SAMPLE_COUNT,
        _ ->
            requireEntries(
                runWallet(
                    merchant,
                    "history",
                    "--from",
                    random.nextInt(1, size - limit),
                    "--limit",
                    limit),
                limit));
    timeCall(
        "lookup by reference",
        size,
        SAMPLE_COUNT,
        _ ->
            requireEntries(
                runWallet(
                    merchant, "history", "-r", CallFixture.formatReference(random.nextInt(size))),
                1));
    int eventCount = size / CallBenchmark.SIZE_RATIO;
    timeCall(
        "stream catch-up",
        eventCount,
        1,
        _ ->
            runCommand(
                "wallet",
                "watch",
                "-w",
                merchant.directory(),
                "--from",
                size / 2,
                "--count",
                eventCount));
    Path statementFile = fixture.directory.resolve("statement.csv");
    timeCall(
        "statement",
        size,
        1,
        _ ->
            CallTimer.requireEqual(
                "row_count",
                runWallet(merchant, "statement", "-o", statementFile).path("row_count").asLong(),
                size));
  }

  void timeSummaryAndRevocation(Account merchant) {
    int size = merchant.creditCount();
    LocalDate firstDay = LocalDate.now(ZoneOffset.UTC).minusDays(CallBenchmark.SUMMARY_DAYS - 1L);
    timeCall(
        "summary of a year",
        size,
        SAMPLE_COUNT,
        _ ->
            CallTimer.requireEqual(
                "the day count",
                runWallet(merchant, "summary", "--from", firstDay).path("days").size(),
                CallBenchmark.SUMMARY_DAYS));
    timeCall(
        "revoke a delegate",
        size,
        SAMPLE_COUNT,
        index ->
            runWallet(merchant, "revoke", CallFixture.deriveAddress(CallFixture.ZONE, -1 - index)));
  }

  /** Deposits to {@code rowCount} channels in all zones. */
  void timeFunding(int rowCount) throws IOException {
    Stream<String> rows =
        IntStream.range(0, rowCount)
            .mapToObj(
                row -> CallFixture.deriveAddress(row % CallBenchmark.ZONE_COUNT, row) + ",1.25");
    Path file =
        Files.write(
            fixture.directory.resolve("funding.csv"),
            Stream.concat(Stream.of("recipient,amount"), rows).toList());
    Deployment deployment = fixture.getCluster().getDeployment();
    timeCall(
        "operator fund",
        rowCount,
        1,
        _ ->
            runCommand(
                "operator",
                "fund",
                "--deployment",
                deployment.path(),
                "--from",
                deployment.getTreasuryKeyFile(),
                "--batch",
                rowCount,
                file));
  }

  /** Pays {@code rowCount} recipients in all zones, and then runs the same file again. */
  void timePayouts(Account payer, int rowCount) throws IOException {
    int zoneCount = fixture.getCluster().getClientConfig().genesis().zones().size();
    Stream<String> rows =
        IntStream.range(0, rowCount)
            .parallel()
            .mapToObj(
                row -> CallFixture.deriveAddress(row % zoneCount, row) + ",1.25,salary-" + row);
    Path file =
        Files.write(
            fixture.directory.resolve("payouts.csv"),
            Stream.concat(Stream.of("recipient,amount,reference"), rows).toList());
    for (int paidCount : List.of(0, rowCount)) {
      timeCall(
          paidCount == 0 ? "payouts" : "payouts again, all paid",
          rowCount,
          1,
          _ ->
              CallTimer.requireEqual(
                  "already_paid",
                  runWallet(payer, "payouts", file).path("already_paid").asLong(),
                  paidCount));
    }
  }

  void timeWebhooks(Account merchant, int eventCount, int concurrency) throws IOException {
    AtomicInteger receivedCount = new AtomicInteger();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 256);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            Waits.sleep(ENDPOINT_DELAY);
            receivedCount.incrementAndGet();
            exchange.sendResponseHeaders(204, -1);
          }
        });
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      server.setExecutor(threads);
      server.start();
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      timeCall(
          "webhooks, concurrency " + concurrency,
          eventCount,
          1,
          _ ->
              runCommand(
                  "listen",
                  "-w",
                  merchant.directory(),
                  "--url",
                  url,
                  "--replay",
                  "1-" + eventCount,
                  "--concurrency",
                  concurrency));
    } finally {
      server.stop(0);
    }
    CallTimer.requireEqual("the webhook count", receivedCount.get(), eventCount);
  }

  void timeCall(String call, int size, int sampleCount, IntConsumer operation) {
    timer.timeCall(call, Timing.Interface.CLI, size, sampleCount, operation);
  }

  private static void requireEntries(JsonNode history, int expectedCount) {
    CallTimer.requireEqual("the entry count", history.path("entries").size(), expectedCount);
  }

  private JsonNode runWallet(Account account, String command, Object... arguments) {
    runCommand(
        Stream.concat(
                Stream.of("wallet", command, "--json", "-w", account.directory()),
                Arrays.stream(arguments))
            .toArray());
    return JsonFiles.read(outputFile, JsonNode.class);
  }

  void runCommand(Object... arguments) {
    List<String> command =
        Stream.concat(Stream.of(launcher), Arrays.stream(arguments)).map(String::valueOf).toList();
    Path errorFile = outputFile.resolveSibling("errors.txt");
    try {
      Process process =
          new ProcessBuilder(command)
              .redirectOutput(outputFile.toFile())
              .redirectError(errorFile.toFile())
              .start();
      int exitCode = process.onExit().join().exitValue();
      if (exitCode != 0) {
        throw new IOException(
            "'%s' exited with %d: %s"
                .formatted(String.join(" ", command), exitCode, Files.readString(errorFile)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
