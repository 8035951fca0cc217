package io.nereid.cli;

import io.nereid.client.Connection;
import io.nereid.cluster.operator.DeploymentKeyStore;
import io.nereid.cluster.operator.ProcedureRecord;
import io.nereid.cluster.operator.ZoneOperator;
import io.nereid.cluster.operator.ZoneOperator.KeyChange;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.protocol.ledger.ZoneKey;
import io.nereid.runtime.net.NodeId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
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
    KeyChange getChange() {
      return noWait ? KeyChange.REVOCATION : KeyChange.REBUILD;
    }
  }

  /** {@code nereid operator rotate-key}. */
  @Command(
      name = "rotate-key",
      description = "Retires a zone's key and registers a new one, if the zone can resume at once.")
  static final class Rotate extends ReplaceKeyCommand {
    @Override
    KeyChange getChange() {
      return KeyChange.ROTATION;
    }
  }

  /** The generation that a run set out to register, and the ledger's height at its start. */
  private record Intent(int generation, long ledgerHeight) {}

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
      description =
          "Return once the key is registered, without waiting for the zone's leader. A rebuild then does not check the replicas.")
  boolean noWait;

  @Option(names = "--timeout", defaultValue = "2m", description = "Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Override
  public Integer call() {
    DeploymentKeyStore keys = new DeploymentKeyStore(options.getDeployment(), zone);
    try (Connection connection = options.openConnection()) {
      ZoneOperator operator = options.createOperator(connection, zone, output);
      NodeId lost = lostWatchtower == null ? null : NodeId.parse(lostWatchtower);
      LedgerHead head =
          connection.await(() -> connection.getNetwork().getLedger().getHead(timeout));
      ZoneAccount account = head.getZone(zone);
      ProcedureRecord<Intent> record =
          ProcedureRecord.of(options.getDeployment(), "key-of-zone-" + zone, Intent.class);
      int window = connection.getNetwork().getGenesis().challengeWindow();
      // An old record must not make a later change of a stolen key do nothing.
      boolean isRegistered =
          !prepareOnly
              && !account.isKeyRetired()
              && record
                  .findUnfinished()
                  .filter(intent -> intent.generation == account.getGeneration())
                  .filter(intent -> head.getHeight() - intent.ledgerHeight <= window)
                  .isPresent();
      int next = account.getGeneration() + 1;
      if (options.isDryRun) {
        return options.printPlan(
            output,
            isRegistered
                ? "finish the interrupted change to generation " + account.getGeneration()
                : checkChange(connection, operator, keys, lost, next));
      } else if (prepareOnly) {
        prepareKey(keys, next);
        return 0;
      }
      ZoneAccount registered = account;
      if (isRegistered) {
        output.printProgress(
            "An interrupted run registered generation %d, so this one retires no key."
                .formatted(account.getGeneration()));
      } else {
        record.recordStart(new Intent(next, head.getHeight()));
        registered = connection.await(() -> operator.changeKey(getChange(), keys, lost, timeout));
      }
      finishChange(connection, operator, keys, registered);
      record.recordCompletion();
      return 0;
    }
  }

  abstract KeyChange getChange();

  /** Returns the plan of a dry run. */
  private String checkChange(
      Connection connection,
      ZoneOperator operator,
      DeploymentKeyStore keys,
      @Nullable NodeId lost,
      int generation) {
    if (prepareOnly) {
      return "write " + keys.listKeyFiles(generation);
    }
    SigningKey key = keys.findKey(generation);
    PublicKey prepared = key == null ? null : key.getPublicKey();
    connection.await(() -> operator.checkKeyChange(getChange(), _ -> prepared, lost, timeout));
    return "retire the key of zone %d and register generation %d%s"
        .formatted(
            zone, generation, key == null ? ", once the replicas hold the key from --prepare" : "");
  }

  private void prepareKey(DeploymentKeyStore keys, int generation) {
    List<String> files = keys.listKeyFiles(generation).stream().map(Path::toString).toList();
    output.printResult(
        new Prepared(zone, generation, keys.prepareKey(generation), files),
        "Copy each file to its replica, then repeat this command without --prepare:\n  "
            + String.join("\n  ", files));
  }

  private void finishChange(
      Connection connection, ZoneOperator operator, DeploymentKeyStore keys, ZoneAccount account) {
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
