package io.nereid.cli;

import io.nereid.client.Amounts;
import io.nereid.client.Connection;
import io.nereid.client.rpc.ExpiringOrder;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.cluster.operator.ProcedureRecord;
import io.nereid.protocol.api.CanonicalReferences;
import io.nereid.protocol.api.ClaimResult;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.DepositBatch;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.config.KeyFiles;
import io.nereid.runtime.config.SecretFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid operator fund}. */
@Command(
    name = "fund",
    description = "Deposits to many channels from one ledger account. Repeating it is safe.")
@SuppressWarnings("NullAway.Init")
final class FundCommand implements Callable<Integer> {
  /** Three blocks of batches, so that every block is full while earlier ones are confirmed. */
  private static final int MAX_OPEN_BATCHES = 60;

  /** What the first run of a batch used. A deposit's id includes both. */
  private record Batch(String name, PublicKey account) {}

  @Mixin Output output;
  @Mixin OperatorOptions options;

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description =
          "UTF-8 CSV with the columns recipient and amount; 1,000,000 rows at most in each.")
  List<Path> files;

  @Option(
      names = "--from",
      paramLabel = "KEY_FILE",
      required = true,
      description = "The key of the paying ledger account, such as the treasury's.")
  Path keyFile;

  @Option(
      names = "--batch",
      paramLabel = "NAME",
      required = true,
      description = "A recipient gets an amount once for each NAME.")
  String batchName;

  @Option(
      names = "--timeout",
      defaultValue = "1m",
      description = "How long to wait without progress. Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Override
  public Integer call() throws IOException, InterruptedException {
    SigningKey key = KeyFiles.read(keyFile);
    try (Connection connection = options.openConnection()) {
      NetworkClient network = connection.getNetwork();
      Amounts amounts = new Amounts(network.getGenesis().currency());
      LedgerHead head = connection.await(() -> network.getLedger().getHead(timeout));
      // Every file is checked before the first deposit, and read again to hold only one in memory.
      FundingFiles input = new FundingFiles(files, amounts, head);
      FundingFiles.Totals totals = input.checkFiles();
      long depositCount = totals.depositCount();
      Int128 total = totals.total();
      // The nonce of a wallet's deposit with the reference batchName.
      Hash nonce = hashName(batchName);
      ProcedureRecord<Hash> record =
          ProcedureRecord.of(options.getDeployment(), "fund-" + nonce, Hash.class);
      String canonicalName = CanonicalReferences.canonicalize(batchName);
      Path batchFile =
          options
              .getDeployment()
              .path()
              .resolve("operator/batches/" + hashName(canonicalName) + ".json");
      Batch currentBatch = new Batch(batchName, key.getPublicKey());
      requireSameBatch(batchFile, currentBatch);
      // An interrupted run may have spent part of the balance already.
      if (record.findUnfinished().isEmpty()) {
        if (canonicalName.isEmpty()) {
          throw new CommandException("--batch is empty; give each batch a name of its own");
        }
        requireBalance(connection, key, total, amounts);
      }
      if (options.isDryRun) {
        return options.printPlan(
            output,
            "make %d deposits of %s in total".formatted(depositCount, amounts.format(total)));
      }
      SecretFiles.createDirectories(batchFile.resolveSibling(""));
      JsonFiles.write(batchFile, currentBatch);
      record.recordStart(nonce);
      for (Path file : files) {
        executeClaims(
            connection,
            input.readItems(file).stream()
                .gather(Gatherers.windowFixed(DepositBatch.MAX_ITEMS))
                .map(
                    items ->
                        new DepositBatch(network.getNetworkId(), key.getPublicKey(), items, nonce))
                .map(
                    batch ->
                        new ExpiringOrder(
                            network.getLedger(), height -> batch.signExpiring(key, height)))
                .iterator());
        output.printProgress("Every deposit of " + file + " is on the ledger.");
      }
      record.recordCompletion();
      output.printResult(
          totals,
          "%d deposits of %s in total are on the ledger."
              .formatted(depositCount, amounts.format(total)));
      return 0;
    }
  }

  private static Hash hashName(String name) {
    return Domain.hashEncoded(name.getBytes(StandardCharsets.UTF_8));
  }

  /** Another account, or another spelling of the name, would pay every row again. */
  private static void requireSameBatch(Path batchFile, Batch batch) {
    Batch first = Files.exists(batchFile) ? JsonFiles.read(batchFile, Batch.class) : batch;
    if (!first.name().equals(batch.name())) {
      throw new CommandException(
          "--batch '%s' differs from the earlier '%s' only in white space or encoding. Use that name, or a new one."
              .formatted(batch.name(), first.name()));
    }
    if (!first.account().equals(batch.account())) {
      throw new CommandException(
          ("--batch %s has paid from the account %s, but --from holds another key. Use that"
                  + " account, or another --batch for rows that are not funded yet.")
              .formatted(batch.name(), first.account()));
    }
  }

  private void requireBalance(
      Connection connection, SigningKey key, Int128 total, Amounts amounts) {
    long balance =
        connection
            .await(
                () -> connection.getNetwork().getLedger().getAccount(key.getPublicKey(), timeout))
            .balance();
    if (total.compareTo(Int128.of(balance)) > 0) {
      throw new CommandException(
          ("the deposits total %s, but the ledger account of %s holds %s. This run deposited"
                  + " nothing. Omit any rows that a finished run of this --batch has funded.")
              .formatted(amounts.format(total), keyFile, amounts.format(balance)));
    }
  }

  /** Submits each claim until it is done, because a restart of the ledger empties its queue. */
  private void executeClaims(Connection connection, Iterator<ExpiringOrder> claims)
      throws InterruptedException {
    NetworkClient network = connection.getNetwork();
    List<ExpiringOrder> open = new ArrayList<>();
    long progressNanos = System.nanoTime();
    while (claims.hasNext() || !open.isEmpty()) {
      while (claims.hasNext() && open.size() < MAX_OPEN_BATCHES) {
        open.add(claims.next());
      }
      if (open.removeIf(
          claim -> connection.await(() -> claim.submit(timeout)).equals(ClaimResult.DONE))) {
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > timeout.toNanos()) {
        throw new CommandException(
            "the ledger executed no deposit for %d s; repeat the command"
                .formatted(timeout.toSeconds()));
      } else {
        Thread.sleep(network.getGenesis().blockIntervalMillis() / 2);
      }
    }
  }
}
