package io.nereid.client.store;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.TestWallet;
import io.nereid.client.store.KeyValueLog.TrieKey;
import io.nereid.client.wallet.AsyncWallet;
import io.nereid.harness.SimulatedCluster;
import io.nereid.runtime.disk.Disk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WalletStoreMigrationTest {
  private final SimulatedCluster cluster = TestWallet.startCluster(5);
  private final TestWallet alice = new TestWallet(cluster, 0).fund(10_000);

  @Test
  void withdrawalsOfVersion2AreKeptForAnExitUntilTheLedgerConfirmsThem() {
    Disk directory = alice.getHost().getDisk().openDirectory("version-2");
    try (AsyncWallet wallet = openWallet(directory)) {
      alice.join(wallet.withdraw(3_000, "first", TIMEOUT));
      alice.join(wallet.withdraw(2_000, "second", TIMEOUT));
    }
    // Version 2 differs only in what it does not record.
    try (KeyValueLog log =
        new KeyValueLog(alice.getHost().getLoop(), directory, KeyValueLog.DEFAULT_SEGMENT_BYTES)) {
      log.put(TrieKey.ofName("version"), Integer.class, 2);
      CompletableFuture<List<Object>> durable = new CompletableFuture<>();
      log.commit(() -> durable.complete(List.of()));
      alice.join(durable);
    }

    try (AsyncWallet wallet = openWallet(directory)) {
      assertThat(wallet.exportEvidence().debits()).hasSize(2);
      assertThat(wallet.listUnresolvedPayments()).isEmpty();
      alice.join(wallet.getBalance(TIMEOUT));
      assertThat(wallet.exportEvidence().debits()).isNull();
    }
  }

  private AsyncWallet openWallet(Disk directory) {
    return new AsyncWallet(alice.getNetwork(), directory, 0, alice.getSigner().key());
  }
}
