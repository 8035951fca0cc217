package io.nereid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.protocol.core.Address;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;

/** Every {@code nereid operator} command passes its checks with --dry-run, and changes nothing. */
@Timeout(300)
class DryRunIT {
  @TempDir private Path directory;
  @AutoClose private LocalCluster cluster;

  @Test
  void changesNoFileAndNothingOnTheLedger() throws IOException {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            ClusterOptions.ofZones(1)
                .withServers(3, List.of())
                .withWatchtowers(4)
                .withGateways(2)
                .withBlockInterval(Duration.ofMillis(200))
                .withChallengeWindow(3_600));
    String treasury = cluster.getDeployment().getTreasuryKeyFile().toString();
    String host = cluster.getClientConfig().topology().getNode(NodeId.LEDGER).host();
    Path rows = directory.resolve("rows.csv");
    Address recipient = new Address(0, cluster.getOperatorKey().getPublicKey());
    Files.writeString(rows, "recipient,amount\n" + recipient + ",1.00");
    Map<String, List<String>> argumentsByCommand = new TreeMap<>();
    argumentsByCommand.put("top-up-bond", List.of("--zone=0", "--fund-from", treasury, "1"));
    argumentsByCommand.put("fund", List.of("--from", treasury, "--batch=a", rows.toString()));
    argumentsByCommand.put("export-titles", List.of("--zone=0", "--output=" + rows + ".json"));
    argumentsByCommand.put("rebuild", List.of("--server=server-0"));
    argumentsByCommand.put("rotate-key", List.of("--zone=0"));
    argumentsByCommand.put("add-gateway", List.of(host, "--http-port=9"));
    argumentsByCommand.put("remove-gateway", List.of("gateway-1"));
    argumentsByCommand.put("move-replica", List.of("zone-0-0", "--to=server-3", "--host", host));
    argumentsByCommand.put("rebalance", List.of("--apply", "--measure=200ms"));
    argumentsByCommand.put("replace", List.of("server-1"));
    argumentsByCommand.put("restart", List.of("--command", "touch " + rows + ".restarted"));
    argumentsByCommand.put("upgrade", List.of("--command", "touch " + rows + ".upgraded"));
    argumentsByCommand.put("declare-lost", List.of("watchtower-0", "--force"));
    argumentsByCommand.put("add-zone", List.of("1", "--on=server-0,server-1,server-2"));
    argumentsByCommand.put("add-watchtower", List.of(host, "--http-port=8"));
    argumentsByCommand.put(
        "drain-watchtower", List.of("watchtower-0", "--command", "touch " + rows + ".drained"));
    argumentsByCommand.put("remove-watchtower", List.of("watchtower-3"));
    argumentsByCommand.put("grant-support", List.of("second", "--output=" + rows + ".second"));
    argumentsByCommand.put("revoke-support", List.of("first"));
    argumentsByCommand.put("enable-grants", List.of());
    argumentsByCommand.put(
        "issue-key", List.of("aml", "--role=compliance", "--key=" + rows + ".aml"));
    argumentsByCommand.put("revoke-key", List.of("push"));
    argumentsByCommand.put(
        "add-ledger-copies", List.of(host, host, "--peer-ports=4,5", "--http-ports=6,7"));
    runOperator(0, "issue-key", List.of("push", "--role=feed", "--key=" + rows + ".push"));
    runOperator(0, "grant-support", List.of("first", "--output=" + rows + ".first"));
    // AddZoneIT has the dry run of register-zone, which needs a running added zone.
    // MoveZoneIT has that of move-zone, which needs a group of two zones.
    Stream<String> otherCommands = Stream.of("register-zone", "move-zone", "set-sites");
    assertThat(Stream.concat(argumentsByCommand.keySet().stream(), otherCommands))
        .containsExactlyInAnyOrderElementsOf(
            new CommandLine(new OperatorCommand()).getSubcommands().keySet());
    List<Object> before = readState();

    argumentsByCommand.forEach(
        (command, arguments) ->
            assertThat(runOperator(0, command, arguments, "--dry-run").path("dry_run").asBoolean())
                .as(command)
                .isTrue());
    assertThat(runOperator(1, "set-sites", List.of(host + "=a"), "--dry-run").toString())
        .contains("are both in site 'a'");
    List<String> topUp = List.of("--zone=0", "--nonce=" + "1".repeat(64), "90000000000000000.00");
    assertThat(runOperator(0, "top-up-bond", topUp, "--dry-run").toString())
        .contains("the balance, which was not checked");
    assertThat(
            runOperator(1, "top-up-bond", topUp, "--dry-run", "--fund-from=" + treasury).toString())
        .contains("but the ledger account of");
    Files.writeString(rows, "recipient,amount\n" + recipient + ",90000000000000000.00");
    assertThat(runOperator(1, "fund", argumentsByCommand.get("fund")).toString())
        .contains("This run deposited nothing");

    assertThat(readState()).isEqualTo(before);

    runOperator(0, "declare-lost", List.of("watchtower-0", "--force"));
    cluster.kill(NodeId.ofWatchtower(1));
    assertThat(runOperator(1, "declare-lost", List.of("watchtower-1")).toString())
        .contains("watchtower-0 has no key on the ledger either");
  }

  /** The audit waits for new ledger blocks, which would hold any claim that was sent. */
  private List<Object> readState() throws IOException {
    JsonNode audit = runCommand(0, Stream.of("audit", "--fresh"));
    JsonNode status = runCommand(0, Stream.of("status"));
    Map<Path, Object> files = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(directory.resolve("cluster/nodes"))) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        files.put(path, Files.getLastModifiedTime(path));
      }
    }
    return List.of(
        files,
        listNames(directory),
        listNames(directory.resolve("cluster/operator")),
        audit.at("/audit/pool"),
        status.get("warnings"),
        status.findValues("generation"));
  }

  private static List<Path> listNames(Path parent) throws IOException {
    try (Stream<Path> paths = Files.list(parent)) {
      return paths.sorted().toList();
    }
  }

  private JsonNode runOperator(
      int exitCode, String command, List<String> arguments, String... flags) {
    return runCommand(
        exitCode,
        Stream.of(List.of("operator", command), arguments, List.of(flags)).flatMap(List::stream));
  }

  private JsonNode runCommand(int exitCode, Stream<String> arguments) {
    Stream<String> common = Stream.of("--cluster", cluster.getManifestFile().toString(), "--json");
    return CommandResult.runCommand(Stream.concat(arguments, common).toArray(String[]::new))
        .readJson(exitCode);
  }
}
