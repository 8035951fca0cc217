package io.nereid.client.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.TestWallet;
import io.nereid.client.Wallet;
import io.nereid.client.WalletDirectory;
import io.nereid.client.rpc.Chain;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.simulator.Host;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What commands without the store's lock leave in a wallet's directory. */
class ReceivedCreditsTest {
  private final SimulatedCluster cluster = TestWallet.startCluster(5);
  private final TestWallet shop = new TestWallet(cluster, 0).fund(120);
  private final TestWallet stranger = new TestWallet(cluster, 0).fund(10).fund(20).fund(30);

  @TempDir Path path;

  @Test
  void exitSkipsADamagedFileAndAnInvalidCredit() throws IOException {
    WalletDirectory directory = createDirectory();
    directory
        .getReceivedCredits(shop.getAddress(), shop)
        .saveCredits(List.of(readCredits(stranger).getLast()));
    Files.write(path.resolve("received/" + shop.getAddress() + "/1-1-1.bin"), new byte[] {1, 2});
    cluster.listReplicas(0).forEach(Host::crash);
    cluster.listWatchtowers(0).forEach(Host::crash);

    try (Wallet wallet = Wallet.open(directory, shop.getSigner(), _ -> shop)) {
      assertThat(wallet.exit().exit().totals().creditTotal().toLongExact()).isEqualTo(20);
    }
  }

  @Test
  void recordedExitEmptiesTheStoredBalance() {
    WalletDirectory directory = createDirectory();
    directory.recordExit(shop.getAddress());

    try (Wallet wallet = Wallet.open(directory, shop.getSigner(), _ -> shop)) {
      assertThat(wallet.getStoredBalance().totals().depositTotal().toLongExact()).isEqualTo(120);
      assertThat(wallet.getStoredBalance().balance()).isZero();
    }
  }

  /** Returns the directory of the shop, with its credits in {@code received/}. */
  private WalletDirectory createDirectory() {
    stranger.pay(shop, 20, "order");
    WalletDirectory directory =
        WalletDirectory.create(
            path,
            new ClientConfig(cluster.getGenesis(), cluster.getTopology(), ""),
            KeyFile.create(
                shop.getNetwork().getNetworkId(),
                0,
                shop.getSigner().key(),
                null,
                cluster.getSimulation().getRandom()));
    directory.getReceivedCredits(shop.getAddress(), shop).saveCredits(readCredits(shop));
    return directory;
  }

  private static List<CreditRecord> readCredits(TestWallet wallet) {
    return wallet.getViewer().readPage(Chain.CREDITS, 1, 10).records();
  }
}
