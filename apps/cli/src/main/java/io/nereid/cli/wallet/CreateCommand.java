package io.nereid.cli.wallet;

import io.nereid.cli.Output;
import io.nereid.client.WalletDirectory;
import io.nereid.runtime.config.ClientConfig;
import java.security.SecureRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid wallet create}. */
@Command(
    description =
        "Creates a wallet with a new key. Outside a development cluster, the key is encrypted.")
@SuppressWarnings("NullAway.Init")
final class CreateCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin WalletOptions options;
  @Mixin NetworkOptions network;

  @Option(
      names = "--zone",
      paramLabel = "N",
      description = "The channel's zone. Default: a random one.")
  @Nullable Integer zone;

  @Override
  public Integer call() {
    ClientConfig config = network.loadConfig();
    new WalletDirectory(options.path).requireAbsent();
    WalletDirectory directory =
        WalletDirectory.create(
            options.path,
            config,
            zone != null ? zone : new SecureRandom().nextInt(config.genesis().zones().size()),
            options.readNewPassphrase(!network.isDevelopment()));
    network.saveFaucet(directory);
    output.printProgress(
        "Created " + options.path + ". Back up its key with 'nereid wallet export --key FILE'.");
    AddressCommand.printAddress(output, directory, false);
    return 0;
  }
}
