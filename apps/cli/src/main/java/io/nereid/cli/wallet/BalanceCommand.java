package io.nereid.cli.wallet;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.client.Amounts;
import io.nereid.client.ChannelViewer;
import io.nereid.client.Connection;
import io.nereid.client.Wallet;
import io.nereid.client.WalletDirectory;
import io.nereid.client.wallet.Balance;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.PublicKey;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid wallet balance}. */
@Command(
    description =
        "Prints the balance that the latest signed states prove, and stores that evidence.")
@SuppressWarnings("NullAway.Init")
final class BalanceCommand implements Callable<Integer> {
  private record Result(
      @JsonUnwrapped Balance channel,
      String decimalBalance,
      String currency,
      @Nullable Long held,
      @Nullable Long available) {}

  /** Only the zone knows {@code heldAmount}. */
  private record Reading(Balance balance, @Nullable Long heldAmount) {}

  private record AccountResult(
      Address address, long balance, String decimalBalance, String currency) {}

  @Mixin Output output;
  @Mixin WalletOptions options;
  @Mixin ReadOptions read;

  @Option(
      names = "--offline",
      description = "Use only the stored evidence, which may be out of date and shows no holds.")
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
    Reading reading = read.delegationFile == null ? readOwnBalance() : readWithoutLock();
    Balance balance = reading.balance;
    Long held = reading.heldAmount;
    output.printResult(
        new Result(
            balance,
            amounts.toDecimal(balance.balance()),
            amounts.currency().code(),
            held,
            held == null ? null : balance.computeAvailable(held)),
        amounts.format(balance.balance())
            + (held == null || held == 0
                ? ""
                : " (%s held, %s available)"
                    .formatted(
                        amounts.format(held), amounts.format(balance.computeAvailable(held))))
            + (balance.exiting() ? " (exiting; see 'nereid wallet exit-status')" : "")
            + (balance.inFlightCount() > 0
                ? " (unresolved payments: " + balance.inFlightCount() + ")"
                : ""));
    return 0;
  }

  private Reading readOwnBalance() {
    if (offline) {
      return new Reading(options.readWallet(options.timeout, Wallet::getStoredBalance), null);
    }
    try {
      return options.readWallet(
          Duration.ZERO, wallet -> new Reading(wallet.getBalance(), wallet.getHeldAmount()));
    } catch (WalletDirectory.LockedException e) {
      return readWithoutLock();
    }
  }

  private Reading readWithoutLock() {
    try (Connection connection = options.connect()) {
      ChannelViewer viewer = read.createViewer(options, connection);
      return new Reading(viewer.getBalance(), viewer.getHeldAmount());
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
