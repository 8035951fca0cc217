package io.nereid.cli;

import static io.nereid.cli.MerchantServerIT.joinFields;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.Wallet;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.testkit.chaos.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Devices, policies and the feed on real processes, with the commands of docs/grants.md. */
@Timeout(300)
class GrantCommandsIT {
  @TempDir private static Path clusterDirectory;
  private static LocalCluster cluster;
  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.start(
            clusterDirectory,
            ClusterOptions.ofZones(2)
                .withServers(3, List.of())
                .withGateways(1)
                .withBlockInterval(Duration.ofMillis(200))
                .withChallengeWindow(100));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void phonePaysAMerchantServerUntilThePhraseRevokesIt() throws Exception {
    String alice = createWallet("alice", 0);
    runCommand(0, "wallet deposit -w @alice 100");
    runCommand(0, "wallet export -w @alice --phrase @phrase.txt");
    String phone = createWallet("phone", 1);
    String add =
        "wallet device add -w @alice "
            + phone
            + " --label phone -o @device.json --period-limit 30 --payment-limit ";
    assertThat(readError(runCommand(1, add + "31"))).contains("--payment-limit is 31");
    assertThat(runCommand(0, add + "20")).isEqualTo(runCommand(0, add + "20"));
    assertThat(readError(runCommand(1, "wallet device install -w @alice @device.json")))
        .contains("grantee is");
    runCommand(0, "wallet device install -w @phone @device.json");
    Directories.deleteTree(directory.resolve("alice"));

    try (MerchantFixture shop =
        new MerchantFixture(cluster, directory, "jdbc:sqlite:" + directory.resolve("shop.db"))) {
      shop.startServer(shop.wallet, shop.database);
      String uri = shop.createInvoice("order-1", 2_000).get("uri").asString();
      assertThat(
              runCommand(0, "wallet pay -w @phone " + uri + " 20 --receipt @receipt.json")
                  .get("status")
                  .asString())
          .isEqualTo("final");
      MerchantFixture.waitUntil(
          () -> MerchantServerIT.joinFields(shop.get("/v1/invoices?reference=order-1"), "/status"),
          "paid"::equals);
      assertThat(
              runCommand(1, "wallet pay -w @phone " + shop.signer.address() + " 10.01")
                  .get("reason")
                  .asString())
          .isEqualTo("grant_limit");
    }
    runCommand(0, "receipt verify @receipt.json --genesis " + cluster.getManifest().genesis());
    assertThat(runCommand(0, "wallet address -w @phone").get("address").asString())
        .isEqualTo(alice);
    assertThat(runCommand(0, "wallet balance -w @phone").get("decimal_balance").asString())
        .isEqualTo("80.00");
    for (String command :
        List.of(
            "exit --yes",
            "invoice 1 -r a",
            "export --phrase @stolen.txt",
            "revoke " + alice,
            "device add " + phone + " --period-limit 9 -o @more.json")) {
      assertThat(readError(runCommand(1, "wallet " + command + " -w @phone")))
          .as(command)
          .containsAnyOf("needs the owner's key", "own key");
    }

    runCommand(
        0, "wallet restore -w @restored --key @phrase.txt --cluster " + cluster.getManifestFile());
    String key =
        runCommand(0, "wallet device list -w @restored").at("/grants/0/terms/grantee").asString();
    runCommand(0, "wallet device revoke -w @restored " + key);

    assertThat(readError(runCommand(6, "wallet pay -w @phone " + phone + " 1")))
        .contains("has revoked");
    assertThat(readError(runCommand(1, "wallet history -w @phone"))).contains("has revoked");
    assertThat(runCommand(0, "wallet device list -w @restored").get("grants")).isEmpty();
  }

  @Test
  void complianceKeyFreezesAndLimitsUntilItIsRevoked() {
    String suspect = createWallet("suspect", 0);
    String payee = createWallet("payee", 1);
    String network = " --cluster " + cluster.getManifestFile();
    String options = " " + suspect + " --key @aml.key" + network;
    runCommand(0, "operator issue-key aml --role compliance --key @aml.key" + network);

    runCommand(0, "policy freeze" + options);
    runCommand(0, "wallet deposit -w @suspect 100");
    assertThat(runCommand(1, "wallet pay -w @suspect " + payee + " 1").get("reason").asString())
        .isEqualTo("channel_frozen");
    runCommand(0, "policy limit --period-limit 5 --period 3650d" + options);
    runCommand(0, "policy unfreeze" + options);
    runCommand(0, "wallet pay -w @suspect " + payee + " 5");
    assertThat(runCommand(1, "wallet pay -w @suspect " + payee + " 0.01").get("reason").asString())
        .isEqualTo("policy_limit");
    assertThat(runCommand(0, "policy show" + options).at("/policy/usage/spent").asString())
        .isEqualTo("500");

    runCommand(0, "operator revoke-key aml" + network);
    assertThat(readError(runCommand(1, "policy unlimit" + options)))
        .contains("lists no compliance key");
  }

  @Test
  void exampleNotifiesEachPaymentOnceAcrossKills() throws Exception {
    runCommand(
        0,
        "operator issue-key push --role feed --key @feed.key --cluster "
            + cluster.getManifestFile());
    createWallet("payer", 0);
    runCommand(0, "wallet deposit -w @payer 100");
    Address payee = Address.parse(createWallet("notified", 1));
    List<String> expected = new ArrayList<>();
    try (Wallet payer = Wallet.open(directory.resolve("payer"), () -> null)) {
      for (int round = 0; round < 3; round++) {
        Process notifier =
            new ProcessBuilder(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-cp",
                    System.getProperty("java.class.path"),
                    "../../examples/notifier/Notifier.java",
                    cluster.getManifest().client().toString(),
                    directory.resolve("feed.key").toString(),
                    directory.resolve("outbox").toString())
                .redirectErrorStream(true)
                .redirectOutput(
                    ProcessBuilder.Redirect.appendTo(directory.resolve("notifier.log").toFile()))
                .start();
        try {
          int priorCount = expected.size();
          // The kill follows the first new notification, while further payments are in flight.
          do {
            assertThat(notifier.isAlive())
                .as(Files.readString(directory.resolve("notifier.log")))
                .isTrue();
            expected.add("order-" + expected.size());
            assertThat(payer.pay(payee, 1, expected.getLast()).status())
                .isEqualTo(PaymentResult.Status.FINAL);
          } while (listNotifiedReferences(payee).size() <= priorCount);
          if (round == 2) {
            MerchantFixture.waitUntil(
                () -> listNotifiedReferences(payee),
                references -> references.size() >= expected.size());
          }
        } finally {
          notifier.destroyForcibly().waitFor();
        }
      }
    }
    assertThat(listNotifiedReferences(payee)).isEqualTo(expected);
  }

  private List<String> listNotifiedReferences(Address payee) {
    try (Stream<String> lines = Files.lines(directory.resolve("outbox/zone-1.jsonl"))) {
      return lines
          .filter(line -> line.contains(payee.toString()) && line.endsWith("}"))
          .map(line -> Json.MAPPER.readTree(line).get("reference").asString())
          .toList();
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String createWallet(String name, int zone) {
    return runCommand(
            0,
            "wallet create -w @"
                + name
                + " --zone "
                + zone
                + " --cluster "
                + cluster.getManifestFile())
        .get("address")
        .asString();
  }

  private static String readError(JsonNode result) {
    return result.at("/error/message").asString();
  }

  /**
   * Splits {@code commandLine} at spaces. An argument {@code @NAME} is a path in the test's
   * directory.
   */
  @Test
  void payeeChargesAMandateUntilThePayerEndsIt() {
    createWallet("alice", 0);
    String shop = createWallet("shop", 1);
    runCommand(0, "wallet deposit -w @alice 100");
    String create =
        "wallet mandate create -w @alice " + shop + " --label music -o @m.json --period-limit ";
    JsonNode mandate = runCommand(0, create + "10").get("grants");
    assertThat(runCommand(0, create + "10").get("grants")).isEqualTo(mandate);
    assertThat(readError(runCommand(1, create + "11"))).contains("other terms");

    String charge = "wallet mandate charge -w @shop @m.json ";
    assertThat(runCommand(0, charge + "9.99 -r 2027-01").get("duplicate").asBoolean()).isFalse();
    assertThat(runCommand(0, charge + "9.99 -r 2027-01").get("duplicate").asBoolean()).isTrue();
    assertThat(readError(runCommand(6, charge + "9 -r 2027-01"))).contains("already used");
    assertThat(runCommand(1, charge + "9.99 -r 2027-02").get("reason").asString())
        .isEqualTo("grant_limit");
    assertThat(readError(runCommand(6, "wallet hold capture -w @shop @m.json 1")))
        .contains("holds a mandate");
    assertThat(readError(runCommand(6, "wallet mandate charge -w @alice @m.json 1 -r a")))
        .contains("the grant is for key");
    assertThat(
            runCommand(0, "wallet mandate status -w @shop @m.json")
                .at("/status/remainder")
                .asString())
        .isEqualTo("1");

    String id = runCommand(0, "wallet mandate list -w @alice").at("/grants/0/id").asString();
    runCommand(0, "wallet mandate end -w @alice " + id);
    assertThat(readError(runCommand(1, "wallet mandate end -w @alice " + id)))
        .contains("lists no mandate");
    assertThat(runCommand(1, charge + "0.01 -r rest").get("reason").asString())
        .isEqualTo("grant_ended");
    runCommand(0, "wallet mandate status -w @shop @m.json -r 2027-01");
    assertThat(
            runCommand(1, "wallet mandate status -w @shop @m.json -r 2027-02")
                .get("status")
                .asString())
        .isEqualTo("not_found");
  }

  @Test
  void payeeCapturesAHoldInTwoPartsAndVoidsTheRest() {
    createWallet("alice", 0);
    String taxi = createWallet("taxi", 1);
    runCommand(0, "wallet deposit -w @alice 110");
    String place = "wallet hold place -w @alice " + taxi + " --label ride -o @h.json ";
    assertThat(readError(runCommand(1, place + "111"))).contains("insufficient_funds");
    assertThat(readError(runCommand(1, place + "100 --expires-in 31d"))).contains("30 days");
    runCommand(0, place + "100");
    String spend = "wallet pay -w @alice " + taxi + " 47.50 -r other";
    assertThat(runCommand(1, spend).get("reason").asString()).isEqualTo("insufficient_funds");
    assertThat(readError(runCommand(1, "wallet hold void -w @alice @h.json")))
        .contains("cannot end");

    runCommand(0, "wallet hold capture -w @taxi @h.json 50");
    runCommand(0, "wallet hold capture -w @taxi @h.json 12.50");
    assertThat(runCommand(0, "wallet hold list -w @alice").at("/grants/0/usage/spent").asString())
        .isEqualTo("6250");
    assertThat(
            joinFields(
                runCommand(0, "wallet balance -w @alice"), "/balance", "/held", "/available"))
        .isEqualTo("4750 3750 1000");
    runCommand(0, "wallet hold void -w @taxi @h.json");

    assertThat(runCommand(1, "wallet hold status -w @taxi @h.json").at("/status/state").asString())
        .isEqualTo("ended");
    runCommand(0, spend);
  }

  private JsonNode runCommand(int expectedExitCode, String commandLine) {
    CommandResult result =
        CommandResult.runCommand(
            Stream.of((commandLine + " --json").split(" "))
                .map(
                    word ->
                        word.startsWith("@")
                            ? directory.resolve(word.substring(1)).toString()
                            : word)
                .toArray(String[]::new));
    assertThat(result.err()).doesNotContain("\tat ");
    return result.readJson(expectedExitCode);
  }
}
