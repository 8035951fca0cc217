package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.client.Amounts;
import io.nereid.client.Connection;
import io.nereid.client.Signer;
import io.nereid.client.Wallet;
import io.nereid.client.WalletDirectory;
import io.nereid.client.store.ReceivedCredits;
import java.io.Console;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that locate and unlock a wallet. */
@SuppressWarnings("NullAway.Init")
final class WalletOptions {
  private static final String PASSPHRASE_VARIABLE = "NEREID_PASSPHRASE";

  @Option(
      names = {"-w", "--wallet"},
      paramLabel = "DIR",
      defaultValue = "${env:NEREID_WALLET:-${sys:user.home}/.nereid/wallet}",
      description = "Default: NEREID_WALLET, or ~/.nereid/wallet.")
  Path path;

  @Option(
      names = "--passphrase-file",
      paramLabel = "FILE",
      description =
          "Its first line is the key's passphrase. Default: "
              + PASSPHRASE_VARIABLE
              + ", or a prompt.")
  @Nullable Path passphraseFile;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "30s",
      description = "The limit of each operation. Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  private @Nullable Signer signer;

  WalletDirectory getDirectory() {
    WalletDirectory directory = new WalletDirectory(path);
    if (!directory.exists()) {
      throw new CommandException(
          path + " holds no wallet; run 'nereid wallet create', or name one with --wallet");
    }
    return directory;
  }

  Amounts readAmounts() {
    return new Amounts(getDirectory().readConfig().genesis().currency());
  }

  Signer unlock() {
    if (signer == null) {
      signer = Signer.unlock(getDirectory().readKeyFile(), this::readPassphrase);
    }
    return signer;
  }

  ReceivedCredits getReceivedCredits() {
    return getDirectory().getReceivedCredits(unlock().networkId());
  }

  Wallet open() {
    return open(unlock());
  }

  Wallet open(Signer unlocked) {
    Wallet wallet = Wallet.open(getDirectory(), unlocked);
    wallet.setTimeout(timeout);
    return wallet;
  }

  /** Connects without locking the wallet. */
  Connection connect() {
    return Connection.open(getDirectory().readConfig());
  }

  char[] readPassphrase() {
    return findGivenPassphrase().orElseGet(() -> promptPassphrase("Passphrase: "));
  }

  /** Returns the passphrase for a new key; null if it is optional and none was given. */
  char @Nullable [] readNewPassphrase(boolean required) {
    Optional<char[]> given = findGivenPassphrase();
    if (given.isPresent() || !required) {
      return given.orElse(null);
    }
    char[] passphrase = promptPassphrase("New passphrase: ");
    if (!Arrays.equals(passphrase, promptPassphrase("Repeat it: "))) {
      throw new CommandException("the passphrases differ");
    }
    return passphrase;
  }

  private Optional<char[]> findGivenPassphrase() {
    if (passphraseFile == null) {
      return Optional.ofNullable(System.getenv(PASSPHRASE_VARIABLE)).map(String::toCharArray);
    }
    try {
      return Optional.of(
          Files.readString(passphraseFile).lines().findFirst().orElse("").toCharArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static char[] promptPassphrase(String prompt) {
    return Terminal.findConsole()
        .map((Console console) -> console.readPassword("%s", prompt))
        .orElseThrow(
            () ->
                new CommandException(
                    "the key needs a passphrase; use --passphrase-file, "
                        + PASSPHRASE_VARIABLE
                        + " or a terminal"));
  }
}
