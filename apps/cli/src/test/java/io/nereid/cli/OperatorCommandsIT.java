package io.nereid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.cluster.operator.ProcedureRecord;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** {@code nereid audit} and {@code nereid operator} on real processes. */
@Timeout(300)
class OperatorCommandsIT {
  @TempDir private static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            ClusterOptions.ofZones(1)
                .withBlockInterval(Duration.ofMillis(200))
                .withChallengeWindow(3_600));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void savesAProofThatVerifiesOfflineUntilItIsChanged() throws IOException {
    Path proof = directory.resolve("proof.json");
    JsonNode fetched = runCommand(0, "audit", "--fresh", "--output", proof.toString());
    String[] offline = {
      "audit", "--proof", proof.toString(), "--genesis", cluster.getManifest().genesis()
    };

    assertThat(fetched.get("verified").asBoolean()).isTrue();
    assertThat(runCommand(0, offline)).isEqualTo(fetched);
    assertThat(runCommand(0, "audit", "--epoch", "1").at("/audit/epoch").asString()).isEqualTo("1");
    Files.writeString(proof, Files.readString(proof).replaceFirst("(\"pool\" *: *\")", "$11"));
    assertThat(runCommand(1, offline).at("/error/message").asString()).contains("the audit failed");
  }

  @Test
  void fundsManyChannelsOnceAndProvesTheirTotal() throws IOException {
    RandomGenerator random = new SplittableRandom(1);
    List<String> rows =
        Stream.generate(() -> new Address(0, SigningKey.generate(random).getPublicKey()) + ",0.02")
            .limit(1_200)
            .toList();
    Path file = directory.resolve("shoppers.csv");
    String[] fund = {
      "operator",
      "fund",
      "--from=" + cluster.getDeployment().getTreasuryKeyFile(),
      "--batch=launch",
      file.toString()
    };
    long pool = runCommand(0, "audit", "--fresh").at("/audit/pool").asLong();

    Files.writeString(
        file, "recipient,amount\n" + String.join("\n", rows) + "\n" + rows.getFirst());
    assertThat(runCommand(1, fund).at("/error/message").asString()).contains("line 1202");
    for (List<String> part : List.of(rows.subList(0, 700), rows.reversed())) {
      Files.writeString(file, "recipient,amount\n" + String.join("\n", part));
      assertThat(runCommand(0, fund).get("deposit_count").asLong()).isEqualTo(part.size());
    }
    fund[3] = "--batch=launch ";
    assertThat(runCommand(1, fund).toString()).contains("differs from the earlier 'launch'");
    fund[3] = "--batch= ";
    assertThat(runCommand(1, fund).toString()).contains("--batch is empty");
    fund[3] = "--batch=launch";
    assertThat(runCommand(0, "audit", "--fresh").at("/audit/pool").asLong())
        .isEqualTo(pool + 2_400);
    fund[2] = "--from=" + cluster.getDeployment().getOperatorKeyFile();
    assertThat(runCommand(1, fund).toString()).contains("--batch launch has paid from the account");

    Path titles = directory.resolve("titles.json");
    runCommand(0, "audit", "--fresh");
    assertThat(
            runCommand(0, "operator", "export-titles", "--zone=0", "--output=" + titles)
                .get("title_count")
                .asInt())
        .isGreaterThanOrEqualTo(1_200);
    assertThat(Files.getPosixFilePermissions(titles))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    runCommand(0, "audit", "--fresh");
    runCommand(0, "audit", "--titles=" + titles);
    Files.writeString(titles, Files.readString(titles).replaceFirst("(\"title\" *: *\")2", "$13"));
    assertThat(runCommand(1, "audit", "--titles=" + titles).at("/error/message").asString())
        .contains("the titles yield the root");
  }

  @Test
  void fundDepositsNothingIfAKeyIsInvalidOrTwoFilesShareARow() throws IOException {
    RandomGenerator random = new SplittableRandom(2);
    List<String> rows =
        Stream.generate(() -> new Address(0, SigningKey.generate(random).getPublicKey()) + ",0.03")
            .limit(600)
            .toList();
    Path first = directory.resolve("first.csv");
    Path second = directory.resolve("second.csv");
    String[] fund = {
      "operator",
      "fund",
      "--from=" + cluster.getDeployment().getTreasuryKeyFile(),
      "--batch=checked",
      first.toString(),
      second.toString()
    };
    Files.writeString(first, "recipient,amount\n" + String.join("\n", rows));
    long pool = runCommand(0, "audit", "--fresh").at("/audit/pool").asLong();

    Address invalid = new Address(0, new PublicKey(Hash.ZERO));
    Files.writeString(second, "recipient,amount\n" + invalid + ",0.03");
    assertThat(runCommand(1, fund).at("/error/message").asString())
        .contains("second.csv", "line 2", "not a valid");
    Files.writeString(second, "recipient,amount\n" + rows.get(7));
    assertThat(runCommand(1, fund).at("/error/message").asString())
        .contains("second.csv: line 2 repeats line 9 of", "first.csv");
    assertThat(runCommand(0, "audit", "--fresh").at("/audit/pool").asLong()).isEqualTo(pool);
  }

  @Test
  void topUpDoesNotPassForAnInterruptedOneOfLongAgo() throws IOException {
    String funding = "--fund-from=" + cluster.getDeployment().getTreasuryKeyFile();
    Hash nonce = Hash.generate(new SplittableRandom(3));
    ProcedureRecord<Hash> record =
        ProcedureRecord.of(cluster.getDeployment(), "top-up-of-zone-0-by-700", Hash.class);
    record.recordStart(nonce);
    Files.setLastModifiedTime(
        record.file(), FileTime.from(Instant.now().minus(Duration.ofDays(1))));

    assertThat(runCommand(1, "operator", "top-up-bond", "--zone=0", funding, "7").toString())
        .contains("--nonce " + nonce);
  }

  @Test
  void findsAPaymentWithASupportKeyUntilItIsRevoked() {
    List<String> wallets =
        List.of("--wallet=" + directory.resolve("payer"), "--wallet=" + directory.resolve("shop"));
    String shop =
        wallets.stream()
            .map(it -> runCommand(0, "wallet", "create", it))
            .toList()
            .getLast()
            .get("address")
            .asString();
    CommandResult.runCommand("wallet", "deposit", wallets.getFirst(), "5", "--json").readJson(0);
    CommandResult.runCommand(
            "wallet", "pay", wallets.getFirst(), shop, "2", "-r", "order-1", "--json")
        .readJson(0);
    String key = directory.resolve("sam.key").toString();
    runCommand(1, "operator", "grant-support", "sam smith", "--output", key);
    runCommand(0, "operator", "grant-support", "sam", "--output", key);

    JsonNode payments =
        runCommand(0, "support", shop, "-r", "order-1", "--key", key).get("payments");
    String id = payments.get(0).get("id").asString();
    assertThat(payments.get(0).get("amount").asLong()).isEqualTo(200);
    assertThat(runCommand(0, "support", id, "--key", key).get("payments")).isEqualTo(payments);
    assertThat(runCommand(1, "support", shop, "-r", "order-2", "--key", key).get("payments"))
        .isEmpty();

    runCommand(0, "operator", "revoke-support", "sam");
    assertThat(runCommand(1, "support", id, "--key", key).at("/error/message").asString())
        .contains("support.json");
  }

  @Test
  void supportDoesNotDenyACreditedDeposit() {
    String wallet = "--wallet=" + directory.resolve("depositor");
    String address = runCommand(0, "wallet", "create", wallet).get("address").asString();
    CommandResult.runCommand("wallet", "deposit", wallet, "5", "--json").readJson(0);
    String key = grantSupport("deposits");
    String id = runCommand(0, "support", address, "--key", key).at("/payments/0/id").asString();

    assertThat(runSupport(id, key, "10s")).contains(id).doesNotContain("Nothing matches.");
  }

  @Test
  void supportClaimsNoAbsenceIfNoWatchtowerAnswers() {
    String key = grantSupport("outages");
    List<NodeId> watchtowers =
        cluster.getClientConfig().topology().listNames(NodeId.Role.WATCHTOWER);
    String output;
    watchtowers.forEach(cluster::pause);
    try {
      output = runSupport(Hash.ZERO.toString(), key, "500ms");
    } finally {
      watchtowers.forEach(cluster::resume);
      cluster.waitUntilReady();
    }

    assertThat(output).contains("no current watchtower").doesNotContain("Nothing matches.");
  }

  @Test
  void topsUpABondOncePerNonce() {
    runCommand(1, "operator", "top-up-bond", "--zone", "0", "12.50");
    String funding = "--fund-from=" + cluster.getDeployment().getTreasuryKeyFile();
    JsonNode first = runCommand(0, "operator", "top-up-bond", "--zone", "0", funding, "12.50");
    String nonce = first.get("nonce").asString();

    long initial = cluster.getClientConfig().genesis().zones().getFirst().bond();
    assertThat(first.get("bond").asString()).isEqualTo(Long.toString(initial + 1_250));
    assertThat(
            runCommand(
                0, "operator", "top-up-bond", "--zone", "0", funding, "--nonce", nonce, "12.50"))
        .isEqualTo(first);
  }

  @Test
  void registersThePreparedKey() {
    JsonNode prepared = runCommand(0, "operator", "rotate-key", "--zone", "0", "--prepare");
    JsonNode registered = runCommand(0, "operator", "rotate-key", "--zone", "0");

    assertThat(registered.get("key")).isEqualTo(prepared.get("key"));
    assertThat(runCommand(0, "audit", "--fresh").at("/audit/zones_without_checkpoint")).isEmpty();
  }

  @Test
  void revocationRegistersNoKeyThatAnEarlierCommandHasWritten() throws IOException {
    String[] revoke = {"operator", "rebuild", "--zone", "0", "--no-wait"};
    cluster.waitUntilReady();
    JsonNode prepared = runCommand(0, "operator", "rotate-key", "--zone", "0", "--prepare");

    JsonNode first = runCommand(0, revoke);
    assertThat(first.get("generation")).isEqualTo(prepared.get("generation"));
    assertThat(first.get("key")).isNotEqualTo(prepared.get("key"));

    // A rotation that is killed after the registration leaves its record.
    Path record = cluster.getDeployment().path().resolve("operator/unfinished/key-of-zone-0.json");
    long ledgerHeight = runCommand(0, "audit", "--fresh").at("/audit/epoch").asLong();
    Files.writeString(
        record,
        "{\"generation\": %d, \"ledger_height\": %d, \"starts_log\": true}"
            .formatted(first.get("generation").asInt(), ledgerHeight));
    JsonNode ownKey = runCommand(0, "operator", "rebuild", "--zone=0", "--no-wait", "--prepare");
    assertThat(ownKey.get("generation").asInt()).isEqualTo(first.get("generation").asInt() + 1);
    assertThat(runCommand(0, revoke).get("key")).isEqualTo(ownKey.get("key"));
    runCommand(0, "audit", "--fresh");
    cluster.waitUntilReady();
  }

  @Test
  void replacesANodeOnlyWhileItsPeersAreReady() {
    NodeId watchtower = NodeId.ofWatchtower(0);
    cluster.waitUntilReady();
    cluster.kill(watchtower);

    assertThat(runCommand(1, "operator", "replace", "watchtower-1").at("/error/message").asString())
        .contains("[watchtower-0] are not ready");
    runCommand(0, "operator", "replace", "watchtower-0");
    cluster.start(watchtower);
    cluster.waitUntilReady();
  }

  @Test
  void repeatedRotationFinishesTheInterruptedOneAndADryRunChangesNothing() throws IOException {
    cluster.waitUntilReady();
    runCommand(0, "operator", "rotate-key", "--zone", "0", "--dry-run");
    int next =
        runCommand(0, "operator", "rotate-key", "--zone", "0", "--prepare")
            .get("generation")
            .asInt();
    NodeId replica = NodeId.ofReplica(0, 2);
    cluster.kill(replica);
    assertThat(runCommand(1, "operator", "rotate-key", "--zone", "0").toString())
        .contains("zone-0-2 does not answer");
    Path record = cluster.getDeployment().path().resolve("operator/unfinished/key-of-zone-0.json");
    byte[] intent = Files.readAllBytes(record);
    cluster.start(replica);
    cluster.waitUntilReady();
    JsonNode first = runCommand(0, "operator", "rotate-key", "--zone", "0");

    // A run that is killed after the registration leaves its record.
    Files.write(record, intent);
    assertThat(first.get("generation").asInt()).isEqualTo(next);
    assertThat(runCommand(0, "operator", "rotate-key", "--zone", "0")).isEqualTo(first);
    assertThat(record).doesNotExist();
  }

  @Test
  void restartRefusesANodeThatItsZoneNeedsAndSkipsNone() {
    NodeId stopped = NodeId.ofWatchtower(1);
    cluster.waitUntilReady();
    cluster.kill(stopped);
    assertThat(runCommand(1, "operator", "restart", "watchtower-0", "--command", "true").toString())
        .contains("watchtower-0 was not stopped", "watchtower-1");

    String[] restart = {"operator", "restart", "watchtower-1", "--command", "exit 7"};
    assertThat(runCommand(1, restart).toString()).contains("exited with 7");
    cluster.start(stopped);
    cluster.waitUntilReady();
    // The host's files may have changed since that start, so the earlier run exempts no process.
    assertThat(runCommand(1, restart).toString()).contains("exited with 7");
    assertThat(runCommand(1, "operator", "declare-lost", "watchtower-1").toString())
        .contains("answers, so it is not lost");
  }

  /** Returns the path of the new key file. */
  private static String grantSupport(String name) {
    String key = directory.resolve(name + ".key").toString();
    runCommand(0, "operator", "grant-support", name, "--output", key);
    return key;
  }

  /** Returns the text output, since the JSON output has no summary line. */
  private static String runSupport(String id, String key, String timeout) {
    return CommandResult.runCommand(
            "support",
            id,
            "--key=" + key,
            "--timeout=" + timeout,
            "--cluster=" + cluster.getManifestFile())
        .out();
  }

  private static JsonNode runCommand(int expectedExitCode, String... command) {
    String[] arguments =
        Stream.concat(
                Stream.of(command),
                Stream.of("--cluster", cluster.getManifestFile().toString(), "--json"))
            .toArray(String[]::new);
    return CommandResult.runCommand(arguments).readJson(expectedExitCode);
  }
}
