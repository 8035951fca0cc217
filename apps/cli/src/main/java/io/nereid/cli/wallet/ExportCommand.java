package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.client.OwnerKeyRequiredException;
import io.nereid.client.Wallet;
import io.nereid.client.store.KeyFile;
import io.nereid.client.store.SeedPhrase;
import io.nereid.client.wallet.EvidenceBackup;
import io.nereid.client.wallet.EvidenceSource;
import io.nereid.protocol.core.Address;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.config.SecretFiles;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid wallet export}. */
@Command(
    description =
        "Backs up the key, the latest evidence, or both. Only their owner can read the files.")
@SuppressWarnings("NullAway.Init")
final class ExportCommand implements Callable<Integer> {
  private record Result(
      Address address,
      @Nullable String keyFile,
      @Nullable String evidenceFile,
      @Nullable EvidenceSource evidenceSource) {}

  @Mixin Output output;
  @Mixin WalletOptions options;

  @Option(
      names = "--key",
      paramLabel = "FILE",
      description = "A copy of the key, encrypted as it is in the wallet.")
  @Nullable Path keyFile;

  @Option(
      names = "--evidence",
      paramLabel = "FILE",
      description = "What an exit needs if the zone and its watchtowers are lost.")
  @Nullable Path evidenceFile;

  @Option(
      names = "--phrase",
      paramLabel = "FILE",
      description = "The key as unencrypted words, to be written on paper.")
  @Nullable Path phraseFile;

  @Override
  public Integer call() {
    if (keyFile == null && evidenceFile == null && phraseFile == null) {
      throw new CommandException("give --key FILE, --phrase FILE or --evidence FILE");
    }
    KeyFile key = options.getDirectory().readKeyFile();
    if (keyFile != null || phraseFile != null) {
      requireOwner();
    }
    List<String> lines = new ArrayList<>();
    if (keyFile != null) {
      if (Files.exists(keyFile) && !KeyFile.read(keyFile).address().equals(key.address())) {
        throw new CommandException(keyFile + " holds another wallet's key, and was not replaced");
      }
      key.write(keyFile);
      lines.add(
          "Wrote the "
              + (key.encryptedSeed() == null ? "unencrypted" : "encrypted")
              + " key to "
              + keyFile
              + ".");
    }
    if (phraseFile != null) {
      if (Files.exists(phraseFile)) {
        throw new CommandException(phraseFile + " exists, and was not replaced");
      }
      SecretFiles.write(
          phraseFile,
          (SeedPhrase.format(options.unlock().key()) + "\n").getBytes(StandardCharsets.UTF_8));
      lines.add("Wrote the unencrypted seed phrase to " + phraseFile + ".");
    }
    EvidenceSource source = null;
    if (evidenceFile != null) {
      Path file = evidenceFile;
      source = options.readWallet(options.timeout, wallet -> writeEvidence(wallet, file));
      lines.add("Wrote the evidence to " + evidenceFile + ". " + describeSource(source));
    }
    output.printResult(
        new Result(
            options.getDirectory().readAddress(),
            Objects.toString(keyFile, null),
            Objects.toString(evidenceFile, null),
            source),
        String.join("\n", lines));
    return 0;
  }

  /** A backup of a device's key would restore an empty wallet, and pass for the owner's. */
  private void requireOwner() {
    if (options.getDirectory().findDeviceAuthorization() != null) {
      throw new OwnerKeyRequiredException(
          "a backup of the key", options.getDirectory().readAddress());
    }
  }

  private static EvidenceSource writeEvidence(Wallet wallet, Path file) {
    if (Files.exists(file)) {
      // This fails for any other file, and keeps a backup that is later than the wallet.
      wallet.importEvidence(JsonFiles.read(file, EvidenceBackup.class));
    }
    EvidenceSource source = wallet.refreshEvidence();
    JsonFiles.writeSecret(file, wallet.exportEvidence());
    return source;
  }

  static String describeSource(EvidenceSource source) {
    return switch (source) {
      case ZONE -> "The zone confirmed that it is the latest.";
      case WATCHTOWERS -> "The zone did not answer; it is the latest that the watchtowers have.";
      case WALLET -> "No server answered; it is the latest in the wallet's own files.";
    };
  }
}
