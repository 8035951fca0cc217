package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.client.Amounts;
import io.nereid.client.Connection;
import io.nereid.client.MisdecodedText;
import io.nereid.client.Signer;
import io.nereid.client.Wallet;
import io.nereid.client.WalletDirectory;
import io.nereid.client.store.KeyFile;
import io.nereid.protocol.core.SigningKey;
import java.io.Console;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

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

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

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
      KeyFile keyFile = getDirectory().readKeyFile();
      signer =
          new Signer(keyFile.networkId(), keyFile.address(), unlockKey(keyFile, passphraseFile))
              .withDevice(getDirectory().findDeviceAuthorization());
    }
    return signer;
  }

  Wallet open() {
    return open(unlock());
  }

  /** Waits up to the timeout for a command that only reads, but not for one that spends. */
  Wallet open(Signer unlocked) {
    try {
      return openStore(unlocked);
    } catch (WalletDirectory.LockedException e) {
      return ReaderLock.runLocked(getDirectory(), timeout, () -> openStore(unlocked));
    }
  }

  /**
   * Applies {@code read} to the wallet, after waiting up to {@code lockTimeout} for other readers.
   */
  <T> T readWallet(Duration lockTimeout, Function<Wallet, T> read) {
    Signer unlocked = unlock();
    return ReaderLock.runLocked(
        getDirectory(),
        lockTimeout,
        () -> {
          try (Wallet wallet = openStore(unlocked)) {
            return read.apply(wallet);
          }
        });
  }

  private Wallet openStore(Signer unlocked) {
    Wallet wallet = Wallet.open(getDirectory(), unlocked);
    wallet.setTimeout(timeout);
    return wallet;
  }

  /** Connects without locking the wallet. */
  Connection connect() {
    return getDirectory().connect();
  }

  /** Returns the network's time after {@code lifetime}. */
  Instant computeExpiry(Duration lifetime) {
    try (Connection connection = connect()) {
      return connection.readTime().plus(lifetime);
    }
  }

  /**
   * Returns the key of {@code keyFile}. Without {@code file}, the passphrase has its default
   * source.
   */
  SigningKey unlockKey(KeyFile keyFile, @Nullable Path file) {
    return keyFile.unlock(
        () ->
            findGivenPassphrase(file)
                .orElseGet(() -> promptPassphrase("Passphrase of " + keyFile.address() + ": ")),
        () ->
            command
                .commandLine()
                .getErr()
                .println(
                    "warning: the key was encrypted in a locale that lost its passphrase's non-ASCII letters; run 'nereid wallet passphrase' to encrypt it again"));
  }

  /** Returns the passphrase for a new key; null if it is optional and none was given. */
  char @Nullable [] readNewPassphrase(boolean required) {
    Optional<char[]> given = findGivenPassphrase(passphraseFile);
    return given.isEmpty() && !required
        ? null
        : requireReadable(given.orElseGet(WalletOptions::promptNewPassphrase));
  }

  static char[] promptNewPassphrase() {
    char[] passphrase = promptPassphrase("New passphrase: ");
    if (!Arrays.equals(passphrase, promptPassphrase("Repeat it: "))) {
      throw new CommandException("the passphrases differ");
    }
    return passphrase;
  }

  static char[] requireReadable(char[] passphrase) {
    if (new String(passphrase).indexOf(MisdecodedText.REPLACEMENT) >= 0) {
      throw new CommandException(
          "the passphrase is not valid text in this locale; use a UTF-8 locale, or --passphrase-file");
    }
    return passphrase;
  }

  static Optional<char[]> findGivenPassphrase(@Nullable Path file) {
    if (file == null) {
      return Optional.ofNullable(System.getenv(PASSPHRASE_VARIABLE)).map(String::toCharArray);
    }
    try {
      return Optional.of(Files.readString(file).lines().findFirst().orElse("").toCharArray());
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
