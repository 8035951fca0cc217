package io.nereid.testkit.chaos.exit;

import io.nereid.client.Wallet;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Waits;
import io.nereid.testkit.load.AccountKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Merchants' wallets that withdraw their whole balance again and again, each on its own thread. */
final class Merchants implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofMillis(500);

  private final ChaosRun run;
  private final List<Wallet> wallets = new ArrayList<>();
  private final List<CompletableFuture<Long>> withdrawalCounts = new ArrayList<>();
  private volatile boolean isStopping;

  Merchants(ChaosRun run, List<Integer> accounts) {
    this.run = run;
    AccountKeys keys = run.getClients().getEngine().getKeys();
    for (int account : accounts) {
      Wallet wallet =
          Wallets.openWallet(
              Wallets.createWallet(run, keys.getZone(account), keys.getSigningKey(account)));
      wallets.add(wallet);
      withdrawalCounts.add(
          CompletableFuture.supplyAsync(() -> withdrawIncome(wallet), Thread::startVirtualThread));
    }
  }

  /** Withdraws what is left, and returns the number of withdrawals, all of which were paid. */
  long finishWithdrawals() {
    isStopping = true;
    return withdrawalCounts.stream().mapToLong(run.getClients().getRuntime()::await).sum();
  }

  long sumLedgerBalances() {
    return wallets.stream().mapToLong(Wallet::getLedgerBalance).sum();
  }

  @Override
  public void close() {
    isStopping = true;
    wallets.forEach(Wallet::close);
  }

  private long withdrawIncome(Wallet wallet) {
    long count = 0;
    while (true) {
      boolean isLastRound = isStopping;
      long balance = wallet.getBalance().balance();
      if (balance >= run.getCluster().getClientConfig().genesis().minimumWithdrawal()) {
        Wallets.requireFinal(
            "a withdrawal", wallet.withdraw(balance, "payout-" + count++).status());
      }
      if (isLastRound) {
        return count;
      }
      Waits.sleep(PERIOD);
    }
  }
}
