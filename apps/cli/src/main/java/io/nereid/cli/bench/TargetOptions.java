package io.nereid.cli.bench;

import io.nereid.cli.CommandException;
import io.nereid.cluster.ClusterManifest;
import io.nereid.cluster.LocalCluster;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.KeyFiles;
import io.nereid.testkit.bench.BenchTarget;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name a running network. */
public final class TargetOptions {
  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description = "The cluster.json of a running local cluster.")
  private @Nullable Path clusterFile;

  @Option(
      names = "--client",
      paramLabel = "FILE",
      description = "The client.json of a network on other machines. Needs --treasury-key.")
  private @Nullable Path clientFile;

  @Option(
      names = "--treasury-key",
      paramLabel = "FILE",
      description = "The key of the ledger account that funds the accounts.")
  private @Nullable Path treasuryKeyFile;

  /** Returns null if no option names a network. */
  public @Nullable BenchTarget openTarget() {
    if ((clientFile == null) != (treasuryKeyFile == null)
        || (clusterFile != null && clientFile != null)) {
      throw new CommandException("give either --cluster, or both --client and --treasury-key");
    }
    if (clientFile != null && treasuryKeyFile != null) {
      return new BenchTarget(ClientConfig.load(clientFile), KeyFiles.read(treasuryKeyFile), null);
    }
    if (clusterFile == null) {
      return null;
    }
    return BenchTarget.of(LocalCluster.attach(ClusterManifest.resolveFile(clusterFile)));
  }
}
