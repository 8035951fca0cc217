package io.nereid.testkit.chaos.exit;

import io.nereid.client.Wallet;
import io.nereid.client.WalletDirectory;
import io.nereid.client.store.KeyFile;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.ScenarioFailure;
import io.nereid.testkit.chaos.Waits;
import java.nio.file.Path;

/** Wallets on disk, beside the cluster's files. */
public final class Wallets {
  private Wallets() {}

  /** Creates a wallet for {@code key}, and returns its directory. */
  public static Path createWallet(ChaosRun run, int zone, SigningKey key) {
    Address channel = run.getClients().addChannel(zone, key);
    ClientConfig config = run.getCluster().getClientConfig();
    Path directory = run.getCluster().getDeployment().path().resolve("wallets/" + channel);
    Hash networkId = config.genesis().computeNetworkId();
    WalletDirectory.create(
        directory, config, KeyFile.create(networkId, zone, key, null, run.getRandom()));
    return directory;
  }

  static Wallet openNewWallet(ChaosRun run, int zone) {
    return openWallet(createWallet(run, zone, SigningKey.generate(run.getRandom())));
  }

  public static Wallet openWallet(Path directory) {
    Wallet wallet = Wallet.open(directory, () -> new char[0]);
    wallet.setTimeout(Waits.RECOVERY_TIMEOUT);
    return wallet;
  }

  static void requireFinal(String operation, PaymentResult.Status status) {
    if (status != PaymentResult.Status.FINAL) {
      throw new ScenarioFailure(operation + " ended with " + status + ", expected FINAL");
    }
  }
}
