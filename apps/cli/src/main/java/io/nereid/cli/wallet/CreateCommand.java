package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.client.Connection;
import io.nereid.client.WalletDirectory;
import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.config.ClientConfig;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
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
    AtomicReference<ClientConfig> config = new AtomicReference<>(network.loadConfig());
    new WalletDirectory(options.path).requireAbsent();
    int chosenZone = chooseZone(config);
    WalletDirectory directory =
        WalletDirectory.create(
            options.path,
            Objects.requireNonNull(config.get()),
            chosenZone,
            options.readNewPassphrase(!network.isDevelopment()));
    network.saveFaucet(directory);
    output.printProgress(
        "Created " + options.path + ". Back up its key with 'nereid wallet export --key FILE'.");
    AddressCommand.printAddress(output, directory, false);
    return 0;
  }

  /** Also updates {@code config} if zones have been added since it was written. */
  private int chooseZone(AtomicReference<ClientConfig> config) {
    Optional<LedgerHead> head;
    int zoneCount;
    try (Connection connection =
        Connection.open(Objects.requireNonNull(config.get()), config::set)) {
      NetworkClient client = connection.getNetwork();
      connection.await(
          () -> Futures.emptyOn(ErrorCode.UNAVAILABLE, client.fetchZoneCount(LEDGER_TIMEOUT)));
      head = connection.call(client.getVerifier()::findHead);
      zoneCount =
          Math.min(
              client.getTopology().getZoneCount(),
              head.map(LedgerHead::getZoneCount).orElse(Genesis.MAX_ZONES));
    }
    if (zone != null) {
      Ranges.require("zone", zone, 0, zoneCount - 1L);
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
