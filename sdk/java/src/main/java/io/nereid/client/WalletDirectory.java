package io.nereid.client;

import io.nereid.client.merchant.IssuedInvoices;
import io.nereid.client.store.KeyFile;
import io.nereid.client.store.KeyValueLog;
import io.nereid.client.store.ReceivedCredits;
import io.nereid.client.store.WalletStore;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.grant.DeviceAuthorization;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.DirectoryLock;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.config.SecretFiles;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.LocalDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A wallet's files, which only their owner can read: {@code key.json}, a copy of the network's
 * {@code client.json}, and one subdirectory for each store.
 */
public record WalletDirectory(Path path) {

  /** A store that another process, or another object of this process, has open. */
  public static final class LockedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    LockedException(Path store) {
      super(store + " is in use by another wallet process; wait for it to finish");
    }
  }

  /** Exclusive access to a subdirectory, until it is closed or the process ends. */
  public record Lock(Disk disk, DirectoryLock lock) implements AutoCloseable {
    @Override
    public void close() {
      lock.close();
    }
  }

  /**
   * Creates a wallet with a new key whose home is {@code zone}. The key is encrypted unless {@code
   * passphrase} is null.
   */
  public static WalletDirectory create(
      Path path, ClientConfig config, int zone, char @Nullable [] passphrase) {
    SecureRandom random = new SecureRandom();
    Ranges.require("zone", zone, 0, config.topology().getZoneCount() - 1L);
    KeyFile keyFile =
        KeyFile.create(
            config.genesis().computeNetworkId(),
            zone,
            SigningKey.generate(random, zone),
            passphrase,
            random);
    return create(path, config, keyFile);
  }

  /** Creates a wallet for an existing key. It never replaces a wallet. */
  @SuppressWarnings("try") // The lock only has to be held.
  public static WalletDirectory create(Path path, ClientConfig config, KeyFile keyFile) {
    KeyRegistry.fromGenesis(config.genesis()).requireNetwork(keyFile.networkId());
    WalletDirectory directory = new WalletDirectory(path);
    directory.requireAbsent();
    try (Lock unused = directory.lock(Wallet.STORE_NAME)) {
      directory.requireAbsent();
      JsonFiles.writeSecret(path.resolve(ClientConfig.FILE_NAME), config);
      SecretFiles.write(
          directory.getFirstInstanceFile(),
          directory.readStoreInstanceId().getBytes(StandardCharsets.UTF_8));
      // The key comes last: a directory without it is not a wallet yet.
      keyFile.write(path.resolve(KeyFile.FILE_NAME));
    }
    return directory;
  }

  public boolean exists() {
    return Files.exists(path.resolve(KeyFile.FILE_NAME));
  }

  public void requireAbsent() {
    if (exists()) {
      throw new UncheckedIOException(
          new FileAlreadyExistsException(path.resolve(KeyFile.FILE_NAME).toString()));
    }
  }

  public KeyFile readKeyFile() {
    return KeyFile.read(path.resolve(KeyFile.FILE_NAME));
  }

  /** Returns the wallet's channel, which for a device is its owner's. */
  public Address readAddress() {
    DeviceAuthorization device = findDeviceAuthorization();
    return device == null ? readKeyFile().address() : device.grant().terms().channel();
  }

  public @Nullable DeviceAuthorization findDeviceAuthorization() {
    Path file = path.resolve(DeviceAuthorization.FILE_NAME);
    return Files.exists(file) ? JsonFiles.read(file, DeviceAuthorization.class) : null;
  }

  /**
   * Makes this wallet, which must be new, a device of the channel that has authorized its key. It
   * also replaces an earlier authorization of that channel.
   */
  @SuppressWarnings("try") // The lock only has to be held.
  public void installDevice(DeviceAuthorization authorization) {
    KeyFile keyFile = readKeyFile();
    authorization.verify(keyFile.networkId(), keyFile.address().key());
    Address channel = authorization.grant().terms().channel();
    try (Lock unused = lockStore()) {
      if (!readAddress().equals(channel)
          && (findDeviceAuthorization() != null
              || Files.exists(
                  path.resolve(Wallet.STORE_NAME).resolve(KeyValueLog.DIRECTORY_NAME)))) {
        throw new IllegalArgumentException(
            path
                + " is in use as a wallet of "
                + readAddress()
                + "; create a new wallet for the device");
      }
      JsonFiles.writeSecret(path.resolve(DeviceAuthorization.FILE_NAME), authorization);
    }
  }

  public ClientConfig readConfig() {
    return ClientConfig.load(path);
  }

  /** Opens a connection that keeps this directory's {@code client.json} current. */
  public Connection connect() {
    return Connection.open(readConfig(), this::saveConfig);
  }

  private void saveConfig(ClientConfig config) {
    try {
      JsonFiles.writeSecret(path.resolve(ClientConfig.FILE_NAME), config);
    } catch (UncheckedIOException e) {
      // The next connection learns the topology again, so no payment need fail.
      LoggerFactory.getLogger(WalletDirectory.class)
          .warn("Kept the old topology: {}", e.toString());
    }
  }

  /** Returns the files in which readers save the credits of {@code channel}. */
  public ReceivedCredits getReceivedCredits(Address channel, Connection connection) {
    return new ReceivedCredits(path.resolve("received"), channel, connection);
  }

  /** Records that the ledger has included the exit of {@code channel}, the wallet's own. */
  public void recordExit(Address channel) {
    try {
      WalletStore.markExit(new LocalDisk(path.resolve(Wallet.STORE_NAME)), channel);
    } catch (UncheckedIOException e) {
      // The exit is on the ledger, so a store that cannot record it must not hide it.
      LoggerFactory.getLogger(WalletDirectory.class)
          .warn("Did not record the exit: {}", e.toString());
    }
  }

  public IssuedInvoices getIssuedInvoices() {
    return new IssuedInvoices(path.resolve("invoices"));
  }

  /**
   * Returns a text that differs in every copy of the store's files, since no tool can copy a file's
   * change time. The caller holds the store's lock.
   */
  String readStoreInstanceId() {
    Path marker = path.resolve(Wallet.STORE_NAME).resolve("instance");
    if (!Files.exists(marker)) {
      SecretFiles.write(marker, new byte[0]);
    }
    try {
      return Files.getAttribute(marker, "unix:ctime").toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the result of {@link #readStoreInstanceId} at the creation, if that recorded it. */
  @Nullable String readFirstInstanceId() {
    try {
      return Files.exists(getFirstInstanceFile()) ? Files.readString(getFirstInstanceFile()) : null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path getFirstInstanceFile() {
    return path.resolve(Wallet.STORE_NAME).resolve("first-instance");
  }

  /** Locks the store that {@link Wallet} opens, or throws LockedException. */
  public Lock lockStore() {
    return lock(Wallet.STORE_NAME);
  }

  /** Locks the subdirectory {@code name}, creating it if absent, or throws LockedException. */
  public Lock lock(String name) {
    Path store = path.resolve(name);
    Disk disk = new LocalDisk(store);
    try {
      return new Lock(
          disk, DirectoryLock.tryAcquire(store).orElseThrow(() -> new LockedException(store)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
