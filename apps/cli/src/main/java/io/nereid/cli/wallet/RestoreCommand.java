package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.client.Amounts;
import io.nereid.client.Connection;
import io.nereid.client.Signer;
import io.nereid.client.Wallet;
import io.nereid.client.WalletDirectory;
import io.nereid.client.rpc.ChannelLocator;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.store.ImportedKey;
import io.nereid.client.store.KeyFile;
import io.nereid.client.wallet.Balance;
import io.nereid.client.wallet.EvidenceBackup;
import io.nereid.client.wallet.EvidenceSource;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.JsonFiles;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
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
      description = "A key file or a seed phrase. Omit it to update an existing wallet.")
  @Nullable Path keyFile;

  @Option(
      names = "--evidence",
      paramLabel = "FILE",
      description = "From 'wallet export --evidence'.")
  @Nullable Path evidenceFile;

  @Option(
      names = "--zone",
      paramLabel = "N",
      description =
          "Use the key in this zone. Default: that of the key file, or where the key has an open channel.")
  @Nullable Integer zone;

  @Override
  public Integer call() {
    EvidenceBackup backup =
        evidenceFile == null ? null : JsonFiles.read(evidenceFile, EvidenceBackup.class);
    if (keyFile == null && zone != null) {
      throw new CommandException("--zone needs --key, and a new wallet directory");
    }
    Signer signer = keyFile == null ? options.unlock() : createWallet(keyFile, backup);

    try (Wallet wallet = options.open(signer)) {
      if (backup != null) {
        wallet.importEvidence(backup);
      }
      EvidenceSource source = wallet.await(core -> core.restoreFromNetwork(options.timeout));

      Amounts amounts = wallet.getAmounts();
      Balance stored = wallet.getStoredBalance();
      long balance = stored.balance();
      if (source == EvidenceSource.WALLET && backup == null) {
        throw new CommandException(
            "the key is restored, but no server sent its evidence; repeat this later, or add --evidence");
      }
      output.printResult(
          new Result(
              signer.address(),
              balance,
              amounts.toDecimal(balance),
              amounts.currency().code(),
              source),
          "Restored "
              + signer.address()
              + (stored.exiting()
                  ? ", which has exited; see 'nereid wallet exit-status'"
                  : " with evidence of " + amounts.format(balance))
              + ". "
              + ExportCommand.describeSource(source));
    }
    return 0;
  }

  private Signer createWallet(Path source, @Nullable EvidenceBackup backup) {
    ImportedKey imported =
        ImportedKey.read(source, file -> options.unlockKey(file, options.passphraseFile));
    KeyFile original = imported.keyFile();
    SigningKey key = imported.key();
    WalletDirectory directory = new WalletDirectory(options.path);
    // An interrupted restore can be repeated; 'create' refuses any other wallet.
    KeyFile existing = directory.exists() ? directory.readKeyFile() : null;
    ClientConfig config = existing == null ? network.loadConfig() : directory.readConfig();
    Hash networkId = config.genesis().computeNetworkId();
    if (original != null) {
      KeyRegistry.fromGenesis(config.genesis()).requireNetwork(original.networkId());
    }
    AtomicReference<ClientConfig> current = new AtomicReference<>(config);
    Address address;
    try (Connection connection = Connection.open(config, current::set)) {
      address = new Address(chooseZone(connection, key, original, backup), key.getPublicKey());
    }
    if (backup != null && !backup.address().equals(address)) {
      throw new CommandException(
          evidenceFile + " is the evidence of " + backup.address() + ", expected " + address);
    }
    if (existing == null || !existing.address().equals(address)) {
      directory.requireAbsent();
      KeyFile file =
          original != null && original.address().equals(address)
              ? original
              : KeyFile.create(
                  networkId,
                  address.zone(),
                  key,
                  options.readNewPassphrase(
                      !network.isDevelopment()
                          || (original != null && original.encryptedSeed() != null)),
                  new SecureRandom());
      network.saveFaucet(
          WalletDirectory.create(options.path, Objects.requireNonNull(current.get()), file));
    }
    return new Signer(networkId, address, key);
  }

  private int chooseZone(
      Connection connection,
      SigningKey key,
      @Nullable KeyFile original,
      @Nullable EvidenceBackup backup) {
    NetworkClient client = connection.getNetwork();
    if (zone == null && (original != null || backup != null)) {
      return requireZone(
          connection,
          (original != null ? original.address() : Objects.requireNonNull(backup).address())
              .zone());
    }
    if (zone != null) {
      requireZone(connection, zone);
    }
    Integer homeZone = key.getHomeZone();
    if (homeZone != null && (homeZone.equals(zone) || !isHomeClosed(connection, key, homeZone))) {
      if (zone != null && !homeZone.equals(zone)) {
        output.printProgress(
            "The key pays and deposits in zone %d only after its home channel in zone %d has an exit."
                .formatted(zone, homeZone));
      }
      return zone == null ? homeZone : zone;
    }
    ChannelLocator locator =
        connection.call(
            () ->
                new ChannelLocator(client, key, Deadline.after(client.getLoop(), options.timeout)));
    List<ChannelLocator.Location> found = connection.await(locator::findChannels);
    List<Integer> allZones = found.stream().map(ChannelLocator.Location::zone).toList();
    if (zone != null) {
      if (!allZones.contains(zone)) {
        output.printProgress(
            "The key has no channel in zone "
                + zone
                + " yet. Zones in which it has one: "
                + allZones
                + ".");
      }
      return zone;
    }
    List<Integer> openZones =
        found.stream()
            .filter(location -> !location.isClosed())
            .map(ChannelLocator.Location::zone)
            .toList();
    List<Integer> candidates = openZones.isEmpty() ? allZones : openZones;
    if (candidates.size() != 1) {
      throw new CommandException(
          candidates.isEmpty()
              ? "no zone that answered has a channel of this key; check the key and the network, or give --zone"
              : "the key has channels in the zones " + candidates + "; choose one with --zone");
    }
    int candidate = candidates.getFirst();
    List<Integer> silentZones = connection.call(locator::listSilentZones);
    Address address = new Address(candidate, key.getPublicKey());
    if (!silentZones.isEmpty()
        && (openZones.isEmpty()
            || connection
                .await(() -> client.getLedger().findExit(address, options.timeout))
                .isPresent())) {
      throw new CommandException(
          "the key's channel in zone %d is closed, and the zones %s did not answer; repeat this later, or give --zone"
              .formatted(candidate, silentZones));
    }
    return candidate;
  }

  private boolean isHomeClosed(Connection connection, SigningKey key, int homeZone) {
    requireZone(connection, homeZone);
    NetworkClient client = connection.getNetwork();
    return connection.await(
        () ->
            new ChannelLocator(client, key, Deadline.after(client.getLoop(), options.timeout))
                .checkClosed(homeZone));
  }

  private int requireZone(Connection connection, int index) {
    connection.await(
        () -> connection.getNetwork().getTopologyFollower().discoverZone(index, options.timeout));
    return connection.getNetwork().requireZone(index);
  }
}
