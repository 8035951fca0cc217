package io.nereid.node.config;

import io.nereid.gateway.GatewayOptions;
import io.nereid.node.ClusterException;
import io.nereid.protocol.api.SupportAgents;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.ledger.WatchtowerCredentials;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.config.KeyFiles;
import io.nereid.runtime.config.SecretFiles;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.tls.Pem;
import io.nereid.runtime.tls.TlsCredentials;
import io.nereid.watchtower.archive.S3ObjectStore;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.zone.leader.ZoneOptions;
import io.nereid.zone.replica.ReplicaKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The configuration of one node. It holds that node's secrets and no others. */
public record NodeDirectory(Path path) {
  private static final int VERSION = 1;

  /**
   * The content of {@code node.json}.
   *
   * @param bindAddress by default the node's host if that is loopback, else every interface
   * @param workerCount threads for signature checks, or for a gateway's clients; by default one per
   *     core, at most 8
   * @param zone replaces defaults of a replica. The ledger reads its {@code max_channels}
   * @param store replaces defaults of a watchtower
   * @param fallbackWindow for the ledger, in blocks; by default 7 days
   * @param gateway replaces defaults of a gateway
   */
  public record Settings(
      int version,
      NodeId name,
      @Nullable String bindAddress,
      @Nullable Integer workerCount,
      @Nullable ZoneSettings zone,
      @Nullable StoreSettings store,
      @Nullable Long fallbackWindow,
      @Nullable GatewaySettings gateway) {
    public Settings {
      Ranges.require("version", version, VERSION, VERSION);
      Ranges.require("worker_count", Objects.requireNonNullElse(workerCount, 1), 1, 1024);
    }

    public ZoneOptions resolveZoneOptions() {
      return zone == null ? ZoneOptions.DEFAULT : zone.toOptions();
    }

    public GatewayOptions resolveGatewayOptions() {
      return gateway == null ? GatewayOptions.DEFAULT : gateway.toOptions();
    }

    public StoreOptions resolveStoreOptions() {
      return store == null ? StoreOptions.DEFAULT : store.toOptions();
    }
  }

  /** The content of {@code revoked.json}: certificate serial numbers, in hexadecimal. */
  private record Revocations(List<String> serials) {}

  public Settings readSettings() {
    return JsonFiles.readStrictly(getSettingsFile(), Settings.class);
  }

  /**
   * Returns a watchtower's options, with the bucket that {@code archive.json} names, if it exists.
   */
  public StoreOptions readStoreOptions() {
    Path file = path.resolve("archive.json");
    return readSettings()
        .resolveStoreOptions()
        .withSharedArchive(
            Files.notExists(file)
                ? null
                : new S3ObjectStore(JsonFiles.readSecret(file, S3ObjectStore.Settings.class)));
  }

  /** Fails if the node could not start with these files. */
  public void checkFiles() {
    Settings settings = readSettings();
    var _ = settings.resolveZoneOptions();
    var _ = settings.resolveGatewayOptions();
    readCredentials(readNetwork());
    var _ = readRevokedSerials();
    if (settings.name().role() == NodeId.Role.WATCHTOWER) {
      var _ = readStoreOptions();
      readWatchtowerCredentials();
    }
  }

  public ClientConfig readNetwork() {
    return JsonFiles.read(getNetworkFile(), ClientConfig.class);
  }

  public Set<BigInteger> readRevokedSerials() {
    return JsonFiles.read(getRevocationFile(), Revocations.class).serials.stream()
        .map(serial -> new BigInteger(serial, 16))
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns the modification times of the two files that a running node reloads. */
  public List<FileTime> readModificationTimes() {
    try {
      return List.of(
          Files.getLastModifiedTime(getNetworkFile()),
          Files.getLastModifiedTime(getRevocationFile()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads the node's TLS files, and refuses a set with which no handshake could succeed. */
  public TlsCredentials readCredentials(ClientConfig network) {
    Path keyFile = path.resolve("tls.key");
    Path certificateFile = path.resolve("tls.crt");
    TlsCredentials credentials =
        new TlsCredentials(
            Pem.parseCertificate(network.caCertificate()),
            readCertificate(),
            Pem.parsePrivateKey(new String(SecretFiles.read(keyFile), StandardCharsets.UTF_8)));
    if (!credentials.isIssuedByAuthority()) {
      throw new ClusterException(
          certificateFile + " was not issued by the authority in " + getNetworkFile());
    } else if (!credentials.hasMatchingKey()) {
      throw new ClusterException(
          "%s is not the key of %s; copy both from the same run of 'nereid init'"
              .formatted(keyFile, certificateFile));
    }
    return credentials;
  }

  public boolean hasCertificate() {
    return Files.exists(path.resolve("tls.crt"));
  }

  public X509Certificate readCertificate() {
    try {
      return Pem.parseCertificate(Files.readString(path.resolve("tls.crt")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the key file of the ledger, or of the first zone of a replica's group. */
  public Path getSigningKeyFile(int generation) {
    return path.resolve("signing-" + generation + ".key");
  }

  /** Returns a replica's key for one zone of its group, or null if it has not been copied here. */
  public @Nullable ReplicaKey findZoneKey(int zone, int generation) {
    Path file = getZoneKeyFile(zone, generation);
    KeyFiles.ZoneKey key = KeyFiles.findZoneKey(file);
    // A key of the first release names no log, since each key had its own.
    return key == null
        ? null
        : new ReplicaKey(
            key.signingKey(),
            Objects.requireNonNullElse(key.logGeneration(), generation),
            key.isMoved());
  }

  public void deleteZoneKeysBefore(int zone, int generation) {
    try {
      for (int earlier = 0; earlier < generation; earlier++) {
        Files.deleteIfExists(getZoneKeyFile(zone, earlier));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Path getZoneKeyFile(int zone, int generation) {
    return readSettings().name.zone() == zone
        ? getSigningKeyFile(generation)
        : path.resolve("signing-" + generation + "-zone-" + zone + ".key");
  }

  /** Returns null for a watchtower of the first release, which had no key. */
  public @Nullable WatchtowerCredentials findWatchtowerCredentials() {
    Path file = getWatchtowerKeyFile();
    return Files.exists(file) ? JsonFiles.readSecret(file, WatchtowerCredentials.class) : null;
  }

  /** A watchtower without a key could attest nothing, so it does not start. */
  public WatchtowerCredentials readWatchtowerCredentials() {
    WatchtowerCredentials credentials = findWatchtowerCredentials();
    if (credentials == null) {
      throw new ClusterException(
          getWatchtowerKeyFile() + " is missing; create it with 'nereid init upgrade'");
    }
    return credentials;
  }

  public SupportAgents readSupportAgents() {
    Path file = path.resolve(SupportAgents.FILE_NAME);
    return Files.exists(file) ? JsonFiles.read(file, SupportAgents.class) : SupportAgents.NONE;
  }

  public void writeSupportAgents(SupportAgents agents) {
    JsonFiles.write(path.resolve(SupportAgents.FILE_NAME), agents);
  }

  public Path getWatchtowerKeyFile() {
    return path.resolve("watchtower.key");
  }

  public Path getSettingsFile() {
    return path.resolve("node.json");
  }

  public void writeNetwork(ClientConfig network) {
    JsonFiles.write(getNetworkFile(), network);
  }

  public void create(NodeId name) {
    SecretFiles.createDirectories(path);
    JsonFiles.write(
        getSettingsFile(), new Settings(VERSION, name, null, null, null, null, null, null));
  }

  public void copyTo(NodeDirectory target) {
    SecretFiles.createDirectories(target.path);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(path)) {
      for (Path file : files) {
        SecretFiles.write(target.path.resolve(file.getFileName()), Files.readAllBytes(file));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void deleteFiles() {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(path)) {
      for (Path file : files) {
        Files.delete(file);
      }
      Files.delete(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void writeFallbackWindow(long blocks) {
    Settings old = readSettings();
    JsonFiles.write(
        getSettingsFile(),
        new Settings(
            old.version,
            old.name,
            old.bindAddress,
            old.workerCount,
            old.zone,
            old.store,
            blocks,
            old.gateway));
  }

  /** Takes the settings of a ledger's rules and of a zone's limits from {@code source}. */
  public void copyLimits(NodeDirectory source) {
    Settings own = readSettings();
    Settings other = source.readSettings();
    JsonFiles.write(
        getSettingsFile(),
        new Settings(
            own.version,
            own.name,
            own.bindAddress,
            own.workerCount,
            other.zone,
            own.store,
            other.fallbackWindow,
            own.gateway));
  }

  public void writeCredentials(TlsCredentials credentials) {
    SecretFiles.write(
        path.resolve("tls.key"), Pem.encode(credentials.key()).getBytes(StandardCharsets.UTF_8));
    writeText(path.resolve("tls.crt"), Pem.encode(credentials.certificate()));
  }

  public void writeRevokedSerials(List<String> serials) {
    JsonFiles.write(getRevocationFile(), new Revocations(serials));
  }

  private Path getNetworkFile() {
    return path.resolve(ClientConfig.FILE_NAME);
  }

  private Path getRevocationFile() {
    return path.resolve("revoked.json");
  }

  private static void writeText(Path file, String text) {
    SecretFiles.writePublic(file, text.getBytes(StandardCharsets.UTF_8));
  }
}
