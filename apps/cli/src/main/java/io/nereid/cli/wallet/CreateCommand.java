package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.client.Connection;
import io.nereid.client.WalletDirectory;
import io.nereid.client.rpc.Futures;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.config.ClientConfig;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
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
  private static final Duration LEDGER_TIMEOUT = Duration.ofSeconds(3);

  @Mixin Output output;
  @Mixin WalletOptions options;
  @Mixin NetworkOptions network;

  @Option(
      names = "--zone",
      paramLabel = "N",
      description = "The channel's zone. Default: a random one that is not sealed.")
  @Nullable Integer zone;

  @Override
  public Integer call() {
    ClientConfig config = network.loadConfig();
    new WalletDirectory(options.path).requireAbsent();
    WalletDirectory directory =
        WalletDirectory.create(
            options.path,
            config,
            chooseZone(config),
            options.readNewPassphrase(!network.isDevelopment()));
    network.saveFaucet(directory);
    output.printProgress(
        "Created " + options.path + ". Back up its key with 'nereid wallet export --key FILE'.");
    AddressCommand.printAddress(output, directory, false);
    return 0;
  }

  private int chooseZone(ClientConfig config) {
    int zoneCount = config.genesis().zones().size();
    if (zone != null) {
      Ranges.require("zone", zone, 0, zoneCount - 1L);
    }
    Optional<LedgerHead> head;
    try (Connection connection = Connection.open(config)) {
      head =
          connection.await(
              () ->
                  Futures.emptyOn(
                      ErrorCode.UNAVAILABLE,
                      connection.getNetwork().getLedger().getHead(LEDGER_TIMEOUT)));
    }
    if (head.isEmpty()) {
      output.printProgress(
          "The ledger did not say which zones are sealed. A deposit checks that again.");
    }
    int[] candidates =
        (zone == null ? IntStream.range(0, zoneCount) : IntStream.of(zone))
            .filter(index -> head.isEmpty() || !head.get().getZone(index).isSealed())
            .toArray();
    if (candidates.length == 0) {
      throw new CommandException(
          zone == null ? "every zone is sealed" : "zone " + zone + " is sealed; choose another");
    }
    return candidates[new SecureRandom().nextInt(candidates.length)];
  }
}
