package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.client.Amounts;
import io.nereid.client.Signer;
import io.nereid.client.Wallet;
import io.nereid.client.WalletDirectory;
import io.nereid.client.store.KeyFile;
import io.nereid.client.wallet.EvidenceBackup;
import io.nereid.client.wallet.EvidenceSource;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.core.Address;
import io.nereid.runtime.config.JsonFiles;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid wallet restore}. */
@Command(
    description =
        "Recreates a wallet from its key, with evidence from the zone, the watchtowers or a backup.")
@SuppressWarnings("NullAway.Init")
final class RestoreCommand implements Callable<Integer> {
  private record Result(
      Address address,
      long balance,
      String decimalBalance,
      String currency,
      EvidenceSource evidenceSource) {}

  @Mixin Output output;
  @Mixin WalletOptions options;
  @Mixin NetworkOptions network;

  @Option(
      names = "--key",
      paramLabel = "FILE",
      description = "From 'wallet export --key'. Omit it to update an existing wallet.")
  @Nullable Path keyFile;

  @Option(
      names = "--evidence",
      paramLabel = "FILE",
      description = "From 'wallet export --evidence'.")
  @Nullable Path evidenceFile;

  @Override
  public Integer call() {
    EvidenceBackup backup =
        evidenceFile == null ? null : JsonFiles.read(evidenceFile, EvidenceBackup.class);
    KeyFile key = keyFile == null ? options.getDirectory().readKeyFile() : KeyFile.read(keyFile);
    if (backup != null && !backup.address().equals(key.address())) {
      throw new CommandException(
          evidenceFile + " is the evidence of " + backup.address() + ", expected " + key.address());
    }
    Signer signer = Signer.unlock(key, options::readPassphrase);
    WalletDirectory directory = new WalletDirectory(options.path);
    // An interrupted restore can be repeated; 'create' refuses another key's wallet.
    if (!directory.exists() || !directory.readKeyFile().address().equals(key.address())) {
      network.saveFaucet(WalletDirectory.create(options.path, network.loadConfig(), key));
    }
    try (Wallet wallet = options.open(signer)) {
      if (backup != null) {
        wallet.importEvidence(backup);
      }
      EvidenceSource source = wallet.refreshEvidence();
      if (source == EvidenceSource.ZONE) {
        indexHistory(wallet);
      }
      Amounts amounts = wallet.getAmounts();
      long balance = wallet.getStoredBalance().balance();
      if (source == EvidenceSource.WALLET && backup == null) {
        throw new CommandException(
            "the key is restored, but no server sent its evidence; repeat this later, or add --evidence");
      }
      output.printResult(
          new Result(
              key.address(),
              balance,
              amounts.toDecimal(balance),
              amounts.currency().code(),
              source),
          "Restored "
              + key.address()
              + " with evidence of "
              + amounts.format(balance)
              + ". "
              + ExportCommand.describeSource(source));
    }
    return 0;
  }

  /** The next payment needs the index; a long history may take more than one timeout. */
  private void indexHistory(Wallet wallet) {
    for (long indexed = getIndexedSequence(wallet); ; ) {
      try {
        wallet.synchronize();
        return;
      } catch (ApiException e) {
        long previous = indexed;
        indexed = getIndexedSequence(wallet);
        if (e.getError().code() != ErrorCode.UNAVAILABLE || indexed == previous) {
          throw e;
        }
        output.printProgress("Indexed " + indexed + " payments so far.");
      }
    }
  }

  private static long getIndexedSequence(Wallet wallet) {
    return wallet.await(core -> CompletableFuture.completedFuture(core.getIndexedSequence()));
  }
}
