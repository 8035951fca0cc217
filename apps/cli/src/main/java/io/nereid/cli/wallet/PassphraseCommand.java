package io.nereid.cli.wallet;

import io.nereid.cli.Output;
import io.nereid.client.Signer;
import io.nereid.client.store.KeyFile;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid wallet passphrase}. */
@Command(description = "Encrypts the wallet's key with a new passphrase. Backups keep the old one.")
@SuppressWarnings("NullAway.Init")
final class PassphraseCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin WalletOptions options;

  @Option(
      names = "--new-passphrase-file",
      paramLabel = "FILE",
      description = "Its first line is the new passphrase. Default: a prompt.")
  @Nullable Path newPassphraseFile;

  @Override
  public Integer call() {
    Signer signer = options.unlock();
    char[] passphrase =
        newPassphraseFile == null
            ? WalletOptions.promptNewPassphrase()
            : WalletOptions.findGivenPassphrase(newPassphraseFile).orElseThrow();
    KeyFile.create(
            signer.networkId(),
            options.getDirectory().readKeyFile().address().zone(),
            signer.key(),
            WalletOptions.requireReadable(passphrase),
            new SecureRandom())
        .write(options.path.resolve(KeyFile.FILE_NAME));
    AddressCommand.printAddress(output, options.getDirectory(), false);
    return 0;
  }
}
