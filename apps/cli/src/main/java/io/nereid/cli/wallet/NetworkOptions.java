package io.nereid.cli.wallet;

import io.nereid.cli.ClusterOption;
import io.nereid.client.WalletDirectory;
import io.nereid.cluster.ClusterManifest;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.config.KeyFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The network that a new or restored wallet belongs to. */
final class NetworkOptions extends ClusterOption {
  private static final String FAUCET_FILE_NAME = "faucet.json";

  /** In the wallet of a development cluster, the path of the cluster's treasury key. */
  private record Faucet(@Nullable String treasuryKey) {}

  /** Only a development cluster has a {@code cluster.json}, which names its treasury key. */
  boolean isDevelopment() {
    return readFaucet().treasuryKey != null;
  }

  void saveFaucet(WalletDirectory wallet) {
    if (isDevelopment()) {
      JsonFiles.writeSecret(wallet.path().resolve(FAUCET_FILE_NAME), readFaucet());
    }
  }

  static Optional<SigningKey> findFaucetKey(WalletDirectory wallet) {
    return Optional.of(wallet.path().resolve(FAUCET_FILE_NAME))
        .filter(Files::exists)
        .map(file -> JsonFiles.read(file, Faucet.class).treasuryKey)
        .map(keyFile -> KeyFiles.read(Path.of(keyFile)));
  }

  private Faucet readFaucet() {
    Path file = ClusterManifest.resolveFile(clusterFile);
    return Files.exists(file) ? JsonFiles.read(file, Faucet.class) : new Faucet(null);
  }
}
