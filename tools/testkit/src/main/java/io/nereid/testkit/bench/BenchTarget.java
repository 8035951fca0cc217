package io.nereid.testkit.bench;

import io.nereid.cluster.LocalCluster;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.ClientConfig;
import org.jspecify.annotations.Nullable;

/**
 * The network under test.
 *
 * @param treasuryKey the ledger account that pays the deposits
 * @param cluster null unless the servers run on this machine
 */
public record BenchTarget(
    ClientConfig config, SigningKey treasuryKey, @Nullable LocalCluster cluster) {
  public static BenchTarget of(LocalCluster cluster) {
    return new BenchTarget(cluster.getClientConfig(), cluster.getTreasuryKey(), cluster);
  }

  /** Returns the description with which a client bypasses the gateways. */
  ClientConfig getDirectConfig() {
    return config.withTopology(config.topology().withoutGateways());
  }

  public int getZoneCount() {
    return config.genesis().zones().size();
  }
}
