package io.nereid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.nereid.cluster.FreePorts;
import io.nereid.cluster.LocalCluster;
import io.nereid.protocol.codec.Json;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.Directories;
import io.nereid.testkit.merchant.TemporaryPostgres;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The current build opens everything that a release stored. */
@Timeout(300)
class ReleasedDataIT {
  private static final String GENESIS = " --genesis @cluster/genesis.json";
  private static final long STRANDED_AMOUNT = 900;

  @TempDir private Path directory;

  @Test
  void exitInItsWindowIsPaidAndRepeatedCommandsMoveNoMoney() throws IOException {
    try (ReleasedNetwork network = ReleasedNetwork.start("exit-in-window", directory)) {
      assertProofsVerify(network);
      assertThat(network.runWalletCommand("bob", "exit-status --wait 3m").get("paid_total"))
          .isEqualTo(network.expected().at("/wallets/bob/balance"));
      assertThat(readBalance(network, "bob", "--ledger-account"))
          .isEqualTo(getReleasedBalance(network, "bob"));
      assertHistoryIsIntact(network, "bob", "");

      for (JsonNode command : network.expected().get("repeatable_commands")) {
        network.runCommand(command.asString());
      }
      for (String wallet : List.of("alice", "shop", "vault")) {
        assertWalletIsIntact(network, wallet, 0);
      }
      assertThat(readBalance(network, "shop", "--ledger-account")).isEqualTo(400);
      assertNetworkIsHealthy(network);
    }
  }

  @Test
  void pendingTransferCompletesAndAnExportedKeyRecognizesItsPayments() throws IOException {
    try (ReleasedNetwork network = ReleasedNetwork.start("pending-transfer", directory)) {
      assertProofsVerify(network);
      JsonNode payment =
          network.runCommand(
              network.expected().get("stranded_payment").asString() + " --timeout 2m");
      assertThat(payment.get("status").asString()).isEqualTo("final");
      assertThat(payment.get("duplicate").asBoolean()).isTrue();

      String shop = network.expected().at("/addresses/shop").asString();
      network.runWalletCommand(
          "restored",
          "restore --key @exports/key.json --evidence @exports/evidence.json --cluster @cluster/client.json");
      assertThat(
              network
                  .runWalletCommand("restored", "pay " + shop + " 7 -r 000451")
                  .get("duplicate")
                  .asBoolean())
          .isTrue();
      assertWalletIsIntact(network, "alice", -STRANDED_AMOUNT);
      assertWalletIsIntact(network, "shop", STRANDED_AMOUNT);
      assertWalletIsIntact(network, "bob", 0);
      assertWalletIsIntact(network, "vault", 0);

      network.runWalletCommand("vault", "pay " + shop + " 1 -r after-upgrade");
      assertThat(readBalance(network, "shop", ""))
          .isEqualTo(getReleasedBalance(network, "shop") + STRANDED_AMOUNT + 100);
      assertNetworkIsHealthy(network);
    }
  }

  @Test
  void reclaimStaysWithThePayerAndTheSealedZoneCanExit() throws IOException {
    try (ReleasedNetwork network = ReleasedNetwork.start("sealed-zone", directory)) {
      assertProofsVerify(network);
      network.runWalletCommand("shop", "exit --yes");
      assertThat(network.runWalletCommand("shop", "exit-status --wait 3m").get("paid_total"))
          .isEqualTo(network.expected().at("/wallets/shop/balance"));

      assertThat(network.expected().at("/wallets/alice/history").toString()).contains("reclaimed");
      assertWalletIsIntact(network, "alice", 0);
      assertWalletIsIntact(network, "bob", 0);
      assertHistoryIsIntact(network, "shop", "--watchtowers");
      assertHistoryIsIntact(network, "vault", "--watchtowers");
      assertNetworkIsHealthy(network);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"delivery", "delivery-38d83f2c"})
  void deliveryAndPaidExitSurviveAndTheOtherExitsArePaid(String archive) throws IOException {
    try (ReleasedNetwork network = ReleasedNetwork.start(archive, directory)) {
      assertProofsVerify(network);
      JsonNode payment = network.runCommand(network.expected().get("stranded_payment").asString());
      assertThat(payment.get("status").asString()).isEqualTo("final");
      assertThat(payment.get("duplicate").asBoolean()).isTrue();

      network.runWalletCommand("shop", "exit --yes");
      assertExitIsPaid(network, "shop", 400 + STRANDED_AMOUNT);
      assertExitIsPaid(network, "bob", 0);
      assertExitIsPaid(network, "vault", 0);
      assertWalletIsIntact(network, "alice", 0);
      assertHistoryIsIntact(network, "bob", "");
      assertHistoryIsIntact(network, "shop", "--watchtowers");
      assertHistoryIsIntact(network, "vault", "--watchtowers");
      assertNetworkIsHealthy(network);
    }
  }

  /** The copy {@code ledger} is then lost, so the payouts rest on what the added ones fetched. */
  @ParameterizedTest
  @ValueSource(strings = {"exit-in-window", "delivery", "delivery-38d83f2c"})
  void addedLedgerCopiesContinueTheReleasedBlocks(String archive) throws IOException {
    try (ReleasedNetwork network = ReleasedNetwork.start(archive, directory)) {
      LocalCluster cluster = network.cluster();
      int port = FreePorts.findRange(4);
      network.runCommand(
          "operator add-ledger-copies 127.0.0.1 127.0.0.1 --peer-ports %d,%d --http-ports %d,%d --deployment @cluster"
              .formatted(port, port + 1, port + 2, port + 3));
      cluster.reloadTopology();
      NodeId.LEDGER_COPIES.stream().skip(1).forEach(cluster::start);
      cluster.restart(NodeId.LEDGER);
      cluster.waitUntilReady();
      cluster.kill(NodeId.LEDGER);
      Directories.deleteTree(cluster.getDataDirectory(NodeId.LEDGER));

      assertExitIsPaid(network, "bob", 0);
      network.runCommand("operator replace ledger --deployment @cluster");
      cluster.start(NodeId.LEDGER);
      assertNetworkIsHealthy(network);
    }
  }

  @Test
  void groupsAndMerchantDatabasesOpenAndRepeatedRequestsMoveNoMoney() throws IOException {
    try (TemporaryPostgres postgres = new TemporaryPostgres("");
        ReleasedNetwork network = ReleasedNetwork.start("groups", directory)) {
      assertProofsVerify(network);
      String databaseUrl = postgres.createDatabase("shop");
      ReleasedMerchant.loadDump(directory.resolve("postgresql.sql"), databaseUrl);
      try (ReleasedMerchant first = new ReleasedMerchant(network, "sqlite", null);
          ReleasedMerchant second = new ReleasedMerchant(network, "postgresql", databaseUrl)) {
        first.assertIntact();
        second.assertIntact();
        for (JsonNode command : network.expected().get("repeatable_commands")) {
          network.runCommand(command.asString());
        }
        // Only the migrated index finds the batch's last row without the earlier ones.
        List<String> rows = Files.readAllLines(directory.resolve("payouts.csv"));
        Files.write(directory.resolve("last.csv"), List.of(rows.getFirst(), rows.getLast()));
        assertThat(
                network
                    .runCommand("wallet payouts -w @wallets/alice @last.csv --batch january", 6)
                    .toString())
            .contains("may have been paid as 'january/14'");
        for (String wallet : List.of("alice", "bob", "shop", "vault")) {
          assertWalletIsIntact(network, wallet, 0);
        }
        assertNextInvoiceIsPaid(network, first);
        assertNextInvoiceIsPaid(network, second);
      }
      assertThat(readBalance(network, "staff", "")).isEqualTo(100);
      assertNetworkIsHealthy(network);
    }
  }

  @Test
  void killedNetworkWithGatewaysReplaysItsLogsAndKeepsItsRevocation() throws IOException {
    try (TemporaryPostgres postgres = new TemporaryPostgres("");
        ReleasedNetwork network = ReleasedNetwork.start("gateways", directory)) {
      assertProofsVerify(network);
      JsonNode payment =
          network.runCommand(
              network.expected().get("stranded_payment").asString() + " --timeout 2m");
      assertThat(payment.get("status").asString()).isEqualTo("final");
      assertThat(payment.get("duplicate").asBoolean()).isTrue();
      for (JsonNode command : network.expected().get("repeatable_commands")) {
        network.runCommand(command.asString());
      }
      assertWalletIsIntact(network, "alice", -STRANDED_AMOUNT);
      assertWalletIsIntact(network, "shop", STRANDED_AMOUNT);
      for (String wallet : List.of("bob", "vault", "zone6", "zone7")) {
        assertWalletIsIntact(network, wallet, 0);
      }
      for (String source : List.of("", " --watchtowers")) {
        String read = "wallet history -w @wallets/%1$s --delegation @exports/delegation-%1$s.json";
        assertThat(network.runCommand(read.formatted("alice") + source).get("entries"))
            .isNotEmpty();
        assertThat(network.runCommand(read.formatted("bob") + source, 1).toString())
            .contains("revoked");
      }

      String zone6 = network.expected().at("/addresses/zone6").asString();
      network.runWalletCommand("zone7", "pay " + zone6 + " 0.25 -r after-upgrade");
      assertWalletIsIntact(network, "zone7", -25);
      assertWalletIsIntact(network, "zone6", 25);
      assertThat(receiveFirstWebhook(network, "zone6")).contains("after-upgrade");

      String databaseUrl = postgres.createDatabase("shop");
      ReleasedMerchant.loadDump(directory.resolve("postgresql.sql"), databaseUrl);
      try (ReleasedMerchant first = new ReleasedMerchant(network, "sqlite", null);
          ReleasedMerchant second = new ReleasedMerchant(network, "postgresql", databaseUrl)) {
        for (ReleasedMerchant merchant : List.of(first, second)) {
          merchant.assertIntact();
          assertNextInvoiceIsPaid(network, merchant);
        }
      }
      assertThat(readBalance(network, "staff", "")).isEqualTo(100);
      assertNetworkIsHealthy(network);
    }
  }

  /** Returns the first body that {@code listen} posts, which follows the wallet's stored cursor. */
  private static String receiveFirstWebhook(ReleasedNetwork network, String wallet)
      throws IOException {
    CompletableFuture<String> body = new CompletableFuture<>();
    HttpServer endpoint =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    endpoint.createContext(
        "/",
        exchange -> {
          body.complete(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          exchange.sendResponseHeaders(204, -1);
        });
    endpoint.start();
    Process listener =
        network.startProcess(
            "listen", wallet, List.of("--url=http://127.0.0.1:" + endpoint.getAddress().getPort()));
    try {
      return body.orTimeout(2, TimeUnit.MINUTES).join();
    } finally {
      listener.destroyForcibly().onExit().join();
      endpoint.stop(0);
    }
  }

  private static void assertNextInvoiceIsPaid(ReleasedNetwork network, ReleasedMerchant merchant) {
    JsonNode terms = Json.MAPPER.valueToTree(Map.of("reference", "next", "amount", 100));
    String uri = merchant.callApi("invoices", terms).get("uri").asString();
    network.runWalletCommand("alice", "pay " + uri + " 1");
    assertThat(
            MerchantFixture.waitUntil(
                () ->
                    merchant
                        .callApi("events?after=" + merchant.getLastEventSequence(), null)
                        .get("events"),
                events -> !events.isEmpty()))
        .map(event -> event.get("type").asString())
        .containsExactly("invoice_paid");
  }

  /** {@code otherAmount} is what the ledger account gets beyond the released balance. */
  private static void assertExitIsPaid(ReleasedNetwork network, String wallet, long otherAmount) {
    network.runWalletCommand(wallet, "exit-status --wait 3m");
    assertThat(readBalance(network, wallet, "--ledger-account"))
        .as("ledger account of %s", wallet)
        .isEqualTo(getReleasedBalance(network, wallet) + otherAmount);
  }

  private static void assertProofsVerify(ReleasedNetwork network) throws IOException {
    assertThat(network.listFiles("receipts"))
        .hasSize(4)
        .allSatisfy(file -> network.runCommand("receipt verify " + file + GENESIS));
    assertThat(network.listFiles("audits"))
        .isNotEmpty()
        .allSatisfy(file -> network.runCommand("audit --proof " + file + GENESIS));
  }

  private static void assertNetworkIsHealthy(ReleasedNetwork network) {
    network.runCommand("audit --fresh --timeout 2m --cluster @cluster/cluster.json");
    network.cluster().waitUntilReady();
    JsonNode prepared = network.runCommand("node --prepare --config @cluster/nodes/watchtower-0");
    assertThat(prepared.get("jvm_options").asString()).isEqualTo("current");
  }

  private static void assertWalletIsIntact(ReleasedNetwork network, String wallet, long change) {
    assertThat(readBalance(network, wallet, ""))
        .as("balance of %s", wallet)
        .isEqualTo(getReleasedBalance(network, wallet) + change);
    assertHistoryIsIntact(network, wallet, "");
    assertHistoryIsIntact(network, wallet, "--watchtowers");
  }

  /** Each released entry must come back with all its fields. A later build may add fields. */
  private static void assertHistoryIsIntact(
      ReleasedNetwork network, String wallet, String options) {
    JsonNode entries =
        network
            .runWalletCommand(wallet, ("history --limit 1000 " + options).strip())
            .get("entries");
    assertThat(network.expected().at("/wallets/" + wallet + "/history"))
        .isNotEmpty()
        .allSatisfy(
            released ->
                assertThat(entries)
                    .as("history of %s must contain %s", wallet, released)
                    .anyMatch(entry -> entry.properties().containsAll(released.properties())));
  }

  private static long readBalance(ReleasedNetwork network, String wallet, String options) {
    return network.runWalletCommand(wallet, ("balance " + options).strip()).get("balance").asLong();
  }

  private static long getReleasedBalance(ReleasedNetwork network, String wallet) {
    return network.expected().at("/wallets/" + wallet + "/balance").asLong();
  }
}
