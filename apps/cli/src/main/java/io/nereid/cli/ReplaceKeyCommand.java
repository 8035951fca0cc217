package io.nereid.cli;

import io.nereid.client.Connection;
import io.nereid.cluster.operator.DeploymentKeyStore;
import io.nereid.cluster.operator.ZoneOperator;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.protocol.ledger.ZoneKey;
import io.nereid.runtime.net.NodeId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A rebuild and a key rotation are one procedure: a new key generation starts at a cut. */
@SuppressWarnings("NullAway.Init")
abstract class ReplaceKeyCommand implements Callable<Integer> {
  /** {@code nereid operator rebuild}. */
  @Command(
      name = "rebuild",
      description =
          "Restores a zone from its watchtowers under a new key, and fences its old replicas.")
  static final class Rebuild extends ReplaceKeyCommand {
    @Override
    CompletableFuture<ZoneAccount> startReplacement(
        ZoneOperator operator, DeploymentKeyStore keys, @Nullable NodeId lost) {
      return operator.replaceKey(keys, lost, timeout);
    }
  }

  /** {@code nereid operator rotate-key}. */
  @Command(
      name = "rotate-key",
      description = "Retires a zone's key and registers a new one, unless a seal is near.")
  static final class Rotate extends ReplaceKeyCommand {
    @Override
    CompletableFuture<ZoneAccount> startReplacement(
        ZoneOperator operator, DeploymentKeyStore keys, @Nullable NodeId lost) {
      return operator.rotateKey(keys, lost, timeout);
    }
  }

  private record Prepared(int zone, int generation, PublicKey key, List<String> keyFiles) {}

  private record Registered(
      int zone, int generation, PublicKey key, long cutHeight, Hash cutHash) {}

  @Mixin Output output;
  @Mixin OperatorOptions options;

  @Option(names = "--zone", required = true, description = "The zone's number.")
  int zone;

  @Option(
      names = "--lost-watchtower",
      paramLabel = "NODE",
      description = "One of the zone's watchtowers whose disk is gone; its head is not awaited.")
  @Nullable String lostWatchtower;

  @Option(
      names = "--prepare",
      description = "Only write the next key's files, to copy them to the replicas' hosts first.")
  boolean prepareOnly;

  @Option(
      names = "--no-wait",
      description = "Return once the key is registered, without waiting for the zone's leader.")
  boolean noWait;

  @Option(names = "--timeout", defaultValue = "2m", description = "Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Override
  public Integer call() {
    DeploymentKeyStore keys = new DeploymentKeyStore(options.getDeployment(), zone);
    try (Connection connection = options.openConnection()) {
      ZoneOperator operator = options.createOperator(connection, zone, output);
      if (prepareOnly) {
        prepareKey(keys, connection.await(() -> operator.readAccount(timeout)).getGeneration() + 1);
      } else {
        replaceKey(connection, operator, keys);
      }
      return 0;
    }
  }

  abstract CompletableFuture<ZoneAccount> startReplacement(
      ZoneOperator operator, DeploymentKeyStore keys, @Nullable NodeId lost);

  private void prepareKey(DeploymentKeyStore keys, int generation) {
    List<String> files = keys.listKeyFiles(generation).stream().map(Path::toString).toList();
    output.printResult(
        new Prepared(zone, generation, keys.prepareKey(generation), files),
        "Copy each file to its replica, then repeat this command without --prepare:\n  "
            + String.join("\n  ", files));
  }

  private void replaceKey(Connection connection, ZoneOperator operator, DeploymentKeyStore keys) {
    NodeId lost = lostWatchtower == null ? null : NodeId.parse(lostWatchtower);
    ZoneAccount account = connection.await(() -> startReplacement(operator, keys, lost));
    int generation = account.getGeneration();
    if (!noWait) {
      output.printProgress("Waiting for the replicas to load " + keys.listKeyFiles(generation));
      connection.await(() -> operator.waitForLeader(generation, timeout));
    }
    ZoneKey key = account.keys().getLast();
    output.printResult(
        new Registered(zone, generation, key.key(), key.cutHeight(), key.cutHash()),
        "Zone %d signs with the key of generation %d after block %d."
            .formatted(zone, generation, key.cutHeight()));
  }
}
