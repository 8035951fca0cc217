package io.nereid.client.store;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.Amounts;
import io.nereid.client.NearDuplicates;
import io.nereid.client.TestWallet;
import io.nereid.client.merchant.PayoutFile;
import io.nereid.client.merchant.PayoutPlan;
import io.nereid.client.merchant.PayoutRow;
import io.nereid.client.store.KeyValueLog.TrieKey;
import io.nereid.client.store.PaymentIndex.SimilarReferences;
import io.nereid.client.wallet.AsyncWallet;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.core.Address;
import io.nereid.runtime.disk.Disk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WalletStoreMigrationTest {
  private final SimulatedCluster cluster = TestWallet.startCluster(5);
  private final TestWallet alice = new TestWallet(cluster, 0).fund(10_000);

  @TempDir Path payoutDirectory;

  @Test
  void withdrawalsOfVersion2AreKeptForAnExitUntilTheLedgerConfirmsThem() {
    Disk directory = alice.getHost().getDisk().openDirectory("version-2");
    try (AsyncWallet wallet = openWallet(directory)) {
      alice.join(wallet.withdraw(3_000, "first", TIMEOUT));
      alice.join(wallet.withdraw(2_000, "second", TIMEOUT));
    }
    // Version 2 differs only in what it does not record.
    downgradeToVersion2(directory, log -> {});

    try (AsyncWallet wallet = openWallet(directory)) {
      assertThat(wallet.exportEvidence().debits()).hasSize(2);
      assertThat(wallet.listUnresolvedPayments()).isEmpty();
      alice.join(wallet.getBalance(TIMEOUT));
      assertThat(wallet.exportEvidence().debits()).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void migratedStoreRefusesANearDuplicateOfItsOwnZone(int version) throws IOException {
    TestWallet payee = new TestWallet(cluster, 1);
    alice.pay(payee, 100, "INV 001");

    assertThat(planPayoutAfterMigration(version, 0, payee.getAddress()).problems())
        .anyMatch(problem -> problem.contains("'INV 001'"));
  }

  @Test
  void migratedStoreRefusesANearDuplicateOfAnEarlierZone() throws IOException {
    TestWallet payee = new TestWallet(cluster, 1);
    alice.pay(payee, 100, "INV 001");
    alice.join(alice.getCore().exit(TIMEOUT));
    alice.waitForExitPhase(ExitView.Phase.CHALLENGE_WINDOW);
    alice.restoreInZone(1).fund(500);

    assertThat(planPayoutAfterMigration(2, 1, payee.getAddress()).problems())
        .anyMatch(problem -> problem.contains("'INV 001'"));
  }

  /** Plans the row INV001 with a store of {@code version} that has read the payment 'INV 001'. */
  private PayoutPlan planPayoutAfterMigration(int version, int zone, Address payee)
      throws IOException {
    List<PayoutRow> rows =
        PayoutFile.read(
            Files.writeString(
                payoutDirectory.resolve("payouts.csv"),
                "recipient,amount,reference\n" + payee + ",1.00,INV001"),
            new PayoutFile.Options(
                new Amounts(cluster.getGenesis().currency()),
                Amounts.DecimalSeparator.UNKNOWN,
                StandardCharsets.UTF_8,
                "january"));
    Disk directory = alice.getHost().getDisk().openDirectory("version-2");
    try (AsyncWallet wallet = openWallet(directory, zone)) {
      assertThat(alice.join(wallet.pay(new Payment(payee, 1, "other"), TIMEOUT)).status())
          .isEqualTo(PaymentResult.Status.FINAL);
      assertThat(alice.join(PayoutPlan.compute(wallet, rows, TIMEOUT)).problems()).hasSize(1);
    }
    // The keys of version 2 kept spaces, so it wrote none of INV001 for 'INV 001'.
    downgradeToVersion2(
        directory,
        log -> {
          if (version == 1) {
            log.put(TrieKey.ofName("version"), Integer.class, 1);
            log.put(TrieKey.ofName("head"), WalletStore.Head.class, new WalletStore.Head(2, 2, 2));
          }
          for (String key : NearDuplicates.listKeys("INV001")) {
            log.put(
                TrieKey.ofName("similar/" + payee.zone() + "/" + payee.key() + "/" + key),
                SimilarReferences.class,
                new SimilarReferences(List.of()));
          }
        });
    try (AsyncWallet wallet = openWallet(directory, zone)) {
      // Keys that the constructor adds cannot be committed in steps, so they would fill the heap.
      assertThat(wallet.listNearDuplicates(rows.getFirst().payment())).isEmpty();
    }
    try (AsyncWallet wallet = openWallet(directory, zone)) {
      return alice.join(PayoutPlan.compute(wallet, rows, TIMEOUT));
    }
  }

  private void downgradeToVersion2(Disk directory, Consumer<KeyValueLog> clearNewKeys) {
    try (KeyValueLog log =
        new KeyValueLog(alice.getHost().getLoop(), directory, KeyValueLog.DEFAULT_SEGMENT_BYTES)) {
      log.put(TrieKey.ofName("version"), Integer.class, 2);
      clearNewKeys.accept(log);
      CompletableFuture<List<Object>> durable = new CompletableFuture<>();
      log.commit(() -> durable.complete(List.of()));
      alice.join(durable);
    }
  }

  private AsyncWallet openWallet(Disk directory) {
    return openWallet(directory, 0);
  }

  private AsyncWallet openWallet(Disk directory, int zone) {
    return new AsyncWallet(alice.getNetwork(), directory, zone, alice.getSigner().key());
  }
}
