package io.nereid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.nereid.client.HistoryEntry;
import io.nereid.client.Wallet;
import io.nereid.client.merchant.WebhookEvent;
import io.nereid.client.merchant.WebhookSecret;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.runtime.config.SecretFiles;
import io.nereid.runtime.net.NodeId;
import java.awt.image.BufferedImage;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The wallet and merchant commands on real processes. Each test has its own wallets. */
@Timeout(300)
class WalletCommandsIT {
  @TempDir private static Path clusterDirectory;
  private static LocalCluster cluster;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.start(
            clusterDirectory,
            ClusterOptions.ofZones(2)
                .withBlockInterval(Duration.ofMillis(200))
                .withChallengeWindow(100));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void shopIsPaidRefundsAndReconcilesWhileItsLeaderIsKilled() throws Exception {
    createWallet("alice", 0, "100");
    createWallet("shop", 1, null);
    String invoice =
        runCommand(0, "wallet invoice -w @shop 12.50 -r order-1 --qr-file @qr.png")
            .get("uri")
            .asString();
    BlockingQueue<WebhookEvent> events = new LinkedBlockingQueue<>();
    HttpServer endpoint = startEndpoint(events);
    Process listener =
        startProcess(
            "listen -w @shop --url http://127.0.0.1:"
                + endpoint.getAddress().getPort()
                + "/hooks/a%2Fb?tag=1&tag=2&flag");
    NodeId leader = cluster.waitForLeader(1);
    try {
      runCommand(6, "wallet pay -w @alice " + invoice);
      runCommand(6, "wallet pay -w @alice " + invoice + " 12");
      runCommand(0, "wallet pay -w @alice " + invoice + " 12.50 --receipt @receipt.json");
      assertThat(events.take().data().reference()).isEqualTo("order-1");
      assertThat(getBalance("-w @shop --offline")).isEqualTo("12.50");
      cluster.kill(leader);

      assertThat(
              runCommand(0, "wallet pay -w @alice " + invoice + " 12.50")
                  .get("duplicate")
                  .asBoolean())
          .isTrue();
      runCommand(0, "wallet refund -w @shop -r order-1 2.50 --key cup");
      assertThat(
              runCommand(1, "wallet refund -w @shop --receipt @receipt.json")
                  .get("reason")
                  .asString())
          .isEqualTo("refund_exceeds_payment");
      runCommand(0, "wallet deposit -w @shop 5");
      assertThat(events.take().type()).isEqualTo(HistoryEntry.Type.DEPOSIT);
    } finally {
      listener.destroyForcibly().waitFor();
      endpoint.stop(0);
      cluster.start(leader);
    }

    runCommand(0, "wallet withdraw -w @shop 11");
    assertThat(
            runCommand(0, "wallet statement -w @shop -o @statement.csv")
                .at("/closing/balance")
                .asString())
        .isEqualTo("400");
    assertThat(Files.readAllLines(directory.resolve("statement.csv"))).hasSize(7);
    assertThat(getBalance("-w @shop --ledger-account")).isEqualTo("11.00");
    assertThat(getBalance("-w @alice")).isEqualTo("90.00");
    assertThat(
            runCommand(0, "wallet watch -w @alice --from 2 --count 1 --challenge")
                .get("type")
                .asString())
        .isEqualTo("refund_received");

    String verify = "receipt verify @receipt.json --genesis " + cluster.getManifest().genesis();
    assertThat(runCommand(0, verify).get("decimal_amount").asString()).isEqualTo("12.50");
    Path receipt = directory.resolve("receipt.json");
    Files.writeString(receipt, Files.readString(receipt).replace("\"1250\"", "\"9250\""));
    runCommand(1, verify);
    cluster.waitUntilReady();
  }

  @Test
  void payoutsResumeAfterTheProcessIsKilled() throws Exception {
    createWallet("employer", 0, "1000");
    String payee = createWallet("payee", 1, null);
    Files.writeString(
        directory.resolve("payouts.csv"),
        IntStream.range(0, 10_000)
            .mapToObj(i -> payee + ";0,05;row-" + i)
            .collect(Collectors.joining("\r\n", "Recipient;Amount;Reference\r\n", "")));

    Process first = startProcess("wallet payouts -w @employer @payouts.csv");
    try {
      runCommand(0, "wallet watch -w @payee --from 1 --count 1");
      assertThat(
              runCommand(6, "wallet pay -w @employer " + payee + " 1")
                  .at("/error/message")
                  .asString())
          .contains("in use");
    } finally {
      first.destroyForcibly().waitFor();
    }
    JsonNode resumed =
        runCommand(0, "wallet payouts -w @employer @payouts.csv --results @results.csv");

    assertThat(resumed.get("already_paid").asLong()).isPositive();
    assertThat(Files.readAllLines(directory.resolve("results.csv"))).hasSize(10_001);
    assertThat(getBalance("-w @payee")).isEqualTo("500.00");
  }

  @Test
  void encryptedWalletIsRestoredDelegatesAndExits() throws IOException {
    String accountant = createWallet("accountant", 1, null);
    Files.writeString(directory.resolve("passphrase"), "correct horse\n");
    Files.writeString(directory.resolve("wrong"), "correct mouse\n");
    // A client.json does not mark a development cluster, so the key is encrypted and there is no
    // faucet.
    String network =
        " --cluster " + cluster.getManifest().client() + " --passphrase-file @passphrase";
    String original = "-w @original --passphrase-file @passphrase";
    String restored = "-w @restored --passphrase-file @passphrase";

    assertThat(
            runCommand(0, "wallet create -w @original --zone 0" + network)
                .get("encrypted")
                .asBoolean())
        .isTrue();
    runCommand(1, "wallet create -w @original --zone 0" + network);
    runCommand(1, "wallet balance -w @original --passphrase-file @wrong");
    runCommand(6, "wallet deposit " + original + " 50 --from faucet");
    runCommand(
        0, "wallet deposit " + original + " 50 --from " + cluster.getManifest().treasuryKey());
    runCommand(0, "wallet export " + original + " --key @key.json --evidence @evidence.json");
    runCommand(0, "wallet pay " + original + " " + accountant + " 20 -r fee");
    assertThat(
            PosixFilePermissions.toString(
                Files.getPosixFilePermissions(directory.resolve("key.json"))))
        .isEqualTo("rw-------");

    runCommand(
        0, "wallet restore -w @restored --key @key.json --evidence @evidence.json" + network);
    assertThat(
            runCommand(0, "wallet pay " + restored + " " + accountant + " 20 -r fee")
                .get("duplicate")
                .asBoolean())
        .isTrue();
    runCommand(0, "wallet delegate " + restored + " " + accountant + " -o @delegation.json");
    assertThat(getBalance("-w @accountant --delegation @delegation.json")).isEqualTo("30.00");
    assertThat(
            runCommand(0, "wallet history -w @accountant --delegation @delegation.json -r fee")
                .get("entries"))
        .hasSize(1);

    String ownAddress = runCommand(0, "wallet address -w @restored").get("address").asString();
    assertThat(runCommand(1, "wallet revoke " + restored + " " + ownAddress).toString())
        .contains("create a new wallet");
    runCommand(0, "wallet revoke " + restored + " " + accountant);
    runCommand(1, "wallet balance -w @accountant --delegation @delegation.json");

    runCommand(1, "wallet exit-status -w @restored");
    runCommand(0, "wallet exit --yes " + restored);
    assertThat(
            runCommand(0, "wallet exit-status -w @restored --wait 3m").get("paid_total").asString())
        .isEqualTo("3000");
  }

  @Test
  void watchSavesExitEvidenceWhileTheWalletIsOpenElsewhere() {
    createWallet("payer", 0, "10");
    String shop = createWallet("shop", 1, null);
    runCommand(0, "wallet pay -w @payer " + shop + " 3");
    runCommand(0, "wallet pay -w @payer " + shop + " 4");
    assertThat(getBalance("-w @shop --offline")).isEqualTo("0.00");

    try (Wallet wallet = Wallet.open(directory.resolve("shop"), () -> new char[0])) {
      runCommand(0, "wallet watch -w @shop --from 2 --count 1");
      assertThat(wallet.exportEvidence().evidence().credit().getCreditSequence()).isEqualTo(2);
    }
    assertThat(getBalance("-w @shop --offline")).isEqualTo("7.00");
  }

  @Test
  void noOutputReplacesKeyStoreOrPayoutRecord() throws IOException {
    createWallet("payer", 0, "10");
    String payee = createWallet("payee", 1, null);
    Files.writeString(directory.resolve("payouts.csv"), "recipient,amount\n" + payee + ",1.00");
    runCommand(0, "wallet payouts -w @payer @payouts.csv --batch first --results @results.csv");
    Files.createSymbolicLink(directory.resolve("link"), directory.resolve("payee/key.json"));
    String key = Files.readString(directory.resolve("payee/key.json"));
    String firstResults = Files.readString(directory.resolve("results.csv"));

    for (String command :
        List.of(
            "audit --cluster " + cluster.getManifestFile() + " --output",
            "wallet statement -w @payer -o",
            "wallet delegate -w @payer " + payee + " -o",
            "wallet pay -w @payer " + payee + " 1 -r order --receipt",
            "wallet invoice -w @payer 1 -r order --qr-file",
            "wallet payouts -w @payer @payouts.csv --batch second --results")) {
      for (String target : List.of(" @payee/key.json", " @link", " @payer/store/log/new")) {
        runCommand(command.startsWith("wallet pay") ? 6 : 1, command + target);
      }
      runCommand(0, command + " @output");
      runCommand(0, command + " @output");
      Files.delete(directory.resolve("output"));
    }
    for (String command :
        List.of(
            "bench --report",
            "bench --balances",
            "bench --results",
            "chaos --scenario kill-leader --report")) {
      assertThat(runCommand(1, command + " @payee/key.json").at("/error/message").asString())
          .contains("holds something other than");
    }
    runCommand(0, "wallet statement -w @payer -o @statement.json");
    runCommand(0, "wallet statement -w @payer -o @statement.json");
    runCommand(1, "wallet statement -w @payer -o @results.csv");
    runCommand(0, "wallet payouts -w @payer @payouts.csv --batch third --results @results.csv");

    assertThat(directory.resolve("payee/key.json")).hasContent(key);
    assertThat(directory.resolve("results.csv.1")).hasContent(firstResults);
    assertThat(getBalance("-w @payee")).isEqualTo("4.00");
  }

  @Test
  void noFailureIsReportedAsAbandoned() throws Exception {
    createWallet("payer", 0, "100");
    String payee = createWallet("payee", 1, null);
    runCommand(0, "wallet pay -w @payer " + payee + " 1 -r paid");
    runCommand(6, "wallet pay -w @payer " + payee + " 2 -r paid");
    try (Wallet _ = Wallet.open(directory.resolve("payer"), () -> new char[0])) {
      runCommand(0, "wallet status -w @payer " + payee + " -r paid");
      runCommand(4, "wallet status -w @payer " + payee + " -r unpaid");
    }

    Files.writeString(
        directory.resolve("payouts.csv"), "recipient,amount\n" + (payee + ",0.01\n").repeat(5_000));
    ProcessBuilder payouts = createProcess("wallet payouts -w @payer @payouts.csv --batch b");
    payouts.command().addAll(0, List.of("prlimit", "--fsize=2000000"));
    assertThat(payouts.start().waitFor()).isEqualTo(4);
    assertThat(directory.resolve("process.log")).content().contains("File too large");
  }

  @Test
  void failedWriteToStandardOutputFailsTheCommand() throws Exception {
    createWallet("shop", 0, "1");
    for (String command : List.of("statement", "balance", "watch --from 1")) {
      Process process =
          createProcess("wallet " + command + " -w @shop")
              .redirectErrorStream(false)
              .redirectOutput(new File("/dev/full"))
              .start();
      try {
        assertThat(process.errorReader().lines()).anyMatch(line -> line.contains("incomplete"));
        assertThat(process.waitFor()).as(command).isEqualTo(1);
      } finally {
        process.destroyForcibly();
      }
    }
  }

  @Test
  void outputReplacesNoOtherImageAndNoOtherPayoutsResults() throws IOException {
    createWallet("payer", 0, "10");
    String payee = createWallet("payee", 1, null);
    ImageIO.write(
        new BufferedImage(64, 64, BufferedImage.TYPE_BYTE_BINARY),
        "png",
        directory.resolve("logo.png").toFile());
    runCommand(1, "wallet invoice -w @payer 1 -r order --qr-file @logo.png");

    String unsent =
        "line,recipient,amount,reference,status,already_paid,transfer_id,message\n2,%s,5.00,other,not_sent,false,,\n"
            .formatted(payee);
    Files.writeString(directory.resolve("results.csv"), unsent);
    Files.writeString(directory.resolve("payouts.csv"), "recipient,amount\n" + payee + ",1.00");
    String payouts = "wallet payouts -w @payer @payouts.csv --batch b --results @results.csv";
    runCommand(0, payouts);
    runCommand(0, payouts);
    assertThat(directory.resolve("results.csv.1")).hasContent(unsent);
    assertThat(directory.resolve("results.csv.2")).doesNotExist();
  }

  @Test
  void seedPhraseFindsItsZoneAndStatusNeverPays() throws IOException {
    String address = createWallet("phone", 1, "10");
    String shop = createWallet("shop", 0, null);
    String network = " --cluster " + cluster.getManifestFile();
    runCommand(0, "wallet invoice -w @shop 3 -r order --expires-in 1ms");
    runCommand(0, "wallet pay -w @phone " + shop + " 3 -r order");
    runCommand(0, "wallet export -w @phone --phrase @phone.txt");
    runCommand(1, "wallet export -w @shop --phrase @phone.txt");
    String unused = createWallet("unused", 0, null);
    runCommand(0, "wallet export -w @unused --phrase @unused.txt");

    assertThat(Files.readString(directory.resolve("phone.txt")).strip().split(" ")).hasSize(25);
    assertThat(
            runCommand(0, "wallet restore -w @empty --key @unused.txt" + network)
                .get("address")
                .asString())
        .isEqualTo(unused);
    // The phrase of a key without a home zone names no zone, so its restore needs a channel.
    SecretFiles.write(
        directory.resolve("old.txt"),
        ("abandon ".repeat(23) + "art").getBytes(StandardCharsets.UTF_8));
    runCommand(1, "wallet restore -w @tablet --key @old.txt" + network);
    runCommand(0, "wallet restore -w @old --key @old.txt --zone 1" + network);
    runCommand(0, "wallet deposit -w @old 2");
    assertThat(
            runCommand(0, "wallet restore -w @old-copy --key @old.txt" + network)
                .get("decimal_balance")
                .asString())
        .isEqualTo("2.00");
    assertThat(
            runCommand(0, "wallet restore -w @tablet --key @phone.txt" + network)
                .get("address")
                .asString())
        .isEqualTo(address);
    // A restored wallet answers unknown until the lost store's transfers have expired, in 40 s.
    assertThat(
            runCommand(4, "wallet status -w @tablet " + shop + " -r other")
                .get("status")
                .asString())
        .isEqualTo("unknown");
    assertThat(
            runCommand(0, "wallet status -w @tablet " + shop + " -r order")
                .get("decimal_amount")
                .asString())
        .isEqualTo("3.00");
    assertThat(
            runCommand(1, "wallet status -w @phone " + shop + " -r other").get("status").asString())
        .isEqualTo("not_found");
    runCommand(0, "wallet pay -w @tablet " + shop + " 1 -r first");
    assertThat(
            runCommand(1, "wallet status -w @tablet " + shop + " -r other")
                .get("status")
                .asString())
        .isEqualTo("not_found");
    assertThat(runCommand(0, "wallet status -w @tablet").get("payments")).isEmpty();
    assertThat(runCommand(0, "wallet watch -w @shop --from 1 --count 1").get("late").asBoolean())
        .isTrue();

    assertThat(runCommand(0, "wallet compact -w @tablet").get("store_bytes").asLong()).isPositive();
    Files.writeString(directory.resolve("passphrase"), "correct horse");
    runCommand(0, "wallet passphrase -w @tablet --new-passphrase-file @passphrase");
    runCommand(1, "wallet balance -w @tablet");
    assertThat(getBalance("-w @tablet --passphrase-file @passphrase")).isEqualTo("6.00");
  }

  @ParameterizedTest
  @ValueSource(strings = {"balance", "export --evidence @evidence.json", "status"})
  void paymentWaitsForACommandThatOnlyReads(String readCommand) {
    createWallet("payer", 0, "10");
    String payee = createWallet("payee", 1, null);
    String[] readArguments =
        parseArguments("wallet " + readCommand + " -w @payer").toArray(String[]::new);
    AtomicBoolean isPaying = new AtomicBoolean(true);
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(
            () -> {
              while (isPaying.get()) {
                CommandResult.runCommand(readArguments);
              }
            });
    try {
      for (int i = 0; i < 10; i++) {
        runCommand(0, "wallet pay -w @payer " + payee + " 1 -r order-" + i);
      }
    } finally {
      isPaying.set(false);
      reader.join();
    }

    assertThat(getBalance("-w @payee")).isEqualTo("10.00");
  }

  private String createWallet(String name, int zone, String deposit) {
    JsonNode created =
        runCommand(
            0,
            "wallet create -w @"
                + name
                + " --zone "
                + zone
                + " --cluster "
                + cluster.getManifestFile());
    if (deposit != null) {
      runCommand(0, "wallet deposit -w @" + name + " " + deposit);
    }
    return created.get("address").asString();
  }

  private String getBalance(String options) {
    return runCommand(0, "wallet balance " + options).get("decimal_balance").asString();
  }

  private HttpServer startEndpoint(BlockingQueue<WebhookEvent> events) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/hooks",
        exchange -> {
          assertThat(exchange.getRequestURI()).hasToString("/hooks/a%2Fb?tag=1&tag=2&flag");
          Function<String, String> header = exchange.getRequestHeaders()::getFirst;
          events.add(
              WebhookSecret.parse(Files.readString(directory.resolve("shop/webhook.secret")))
                  .verify(
                      header.apply("webhook-id"),
                      header.apply("webhook-timestamp"),
                      header.apply("webhook-signature"),
                      exchange.getRequestBody().readAllBytes(),
                      Instant.now()));
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    server.start();
    return server;
  }

  /**
   * Splits {@code commandLine} at spaces. An argument {@code @NAME} is a path in the test's
   * directory.
   */
  private List<String> parseArguments(String commandLine) {
    return Stream.of((commandLine + " --json").split(" "))
        .map(word -> word.startsWith("@") ? directory.resolve(word.substring(1)).toString() : word)
        .toList();
  }

  private Process startProcess(String commandLine) throws IOException {
    return createProcess(commandLine).start();
  }

  private ProcessBuilder createProcess(String commandLine) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(parseArguments(commandLine));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("process.log").toFile());
  }

  private JsonNode runCommand(int expectedExitCode, String commandLine) {
    String[] arguments = parseArguments(commandLine).toArray(String[]::new);
    CommandResult result = CommandResult.runCommand(arguments);
    assertThat(result.err()).doesNotContain("\tat ");
    return result.readJson(expectedExitCode);
  }
}
