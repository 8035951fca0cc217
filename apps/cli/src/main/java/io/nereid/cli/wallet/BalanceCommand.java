package io.nereid.cli.wallet;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.client.Amounts;
import io.nereid.client.Connection;
import io.nereid.client.Wallet;
import io.nereid.client.WalletDirectory;
import io.nereid.client.wallet.Balance;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.PublicKey;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid wallet balance}. */
@Command(
    description =
        "Prints the balance that the latest signed states prove, and stores that evidence.")
@SuppressWarnings("NullAway.Init")
final class BalanceCommand implements Callable<Integer> {
  private record Result(@JsonUnwrapped Balance channel, String decimalBalance, String currency) {}

  private record AccountResult(
      Address address, long balance, String decimalBalance, String currency) {}

  @Mixin Output output;
  @Mixin WalletOptions options;
  @Mixin ReadOptions read;

  @Option(
      names = "--offline",
      description = "Use only the stored evidence, which may be out of date.")
  boolean offline;

  @Option(
      names = "--ledger-account",
      description = "Print the balance of the wallet's ledger account instead.")
  boolean ledgerAccount;

  @Override
  public Integer call() {
    if (read.delegationFile != null && (offline || ledgerAccount)) {
      throw new CommandException("--delegation excludes --offline and --ledger-account");
    }
    Amounts amounts = options.readAmounts();
    if (ledgerAccount) {
      printAccount(amounts);
      return 0;
    }
    Balance balance = read.delegationFile == null ? readOwnBalance() : readWithoutLock();
    output.printResult(
        new Result(balance, amounts.toDecimal(balance.balance()), amounts.currency().code()),
        amounts.format(balance.balance())
            + (balance.exiting() ? " (exiting; see 'nereid wallet exit-status')" : "")
            + (balance.inFlightCount() > 0
                ? " (unresolved payments: " + balance.inFlightCount() + ")"
                : ""));
    return 0;
  }

  private Balance readOwnBalance() {
    if (offline) {
      return options.readWallet(options.timeout, Wallet::getStoredBalance);
    }
    try {
      return options.readWallet(Duration.ZERO, Wallet::getBalance);
    } catch (WalletDirectory.LockedException e) {
      return readWithoutLock();
    }
  }

  private Balance readWithoutLock() {
    try (Connection connection = options.connect()) {
      return read.createViewer(options, connection).getBalance();
    }
  }

  private void printAccount(Amounts amounts) {
    PublicKey key = options.getDirectory().readAddress().key();
    try (Connection connection = options.connect()) {
      long balance =
          connection
              .await(() -> connection.getNetwork().getLedger().getAccount(key, options.timeout))
              .balance();
      output.printResult(
          new AccountResult(
              Address.ofLedgerAccount(key),
              balance,
              amounts.toDecimal(balance),
              amounts.currency().code()),
          amounts.format(balance));
    }
  }
}
