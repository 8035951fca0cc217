package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.client.Amounts;
import io.nereid.client.Wallet;
import io.nereid.client.store.ImportedKey;
import io.nereid.client.wallet.DepositResult;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid wallet deposit}. */
@Command(
    exitCodeOnExecutionException = PaymentReport.ERROR_EXIT_CODE,
    description =
        "Moves money from a ledger account to the channel. A development cluster has a faucet.")
@SuppressWarnings("NullAway.Init")
final class DepositCommand implements Callable<Integer> {
  private record Result(
      PaymentResult.Status status,
      Hash id,
      long amount,
      String decimalAmount,
      String currency,
      String reference,
      Address recipient,
      boolean duplicate) {}

  @Mixin Output output;
  @Mixin WalletOptions options;
  @Mixin ReferenceOption reference;

  @Parameters(paramLabel = "AMOUNT", description = "Such as 12.50.")
  String amountText;

  @Option(
      names = "--from",
      paramLabel = "SOURCE",
      description = {
        "'account' (the wallet's own ledger account), 'faucet', or the key file or wallet of another ledger account.",
        "Default: the faucet if there is one, else 'account'."
      })
  @Nullable String source;

  @Option(
      names = "--from-passphrase-file",
      paramLabel = "FILE",
      description = "The passphrase of the key in --from. Default: as for the wallet's own.")
  @Nullable Path sourcePassphraseFile;

  @Override
  public Integer call() {
    Amounts amounts = options.readAmounts();
    long amount = amounts.parse(amountText);
    SigningKey accountKey = findAccountKey();
    try (Wallet wallet = options.open()) {
      DepositResult result = wallet.deposit(accountKey, amount, reference.getOrGenerate(output));
      String text =
          switch (result.status()) {
            case FINAL ->
                result.duplicate()
                    ? "Deposited "
                        + amounts.format(amount)
                        + " earlier, to "
                        + result.recipient()
                        + ", and not again."
                    : "Deposited " + amounts.format(amount) + ".";
            case PENDING ->
                "The ledger has executed the deposit of "
                    + amounts.format(amount)
                    + "; the zone has not credited it yet.";
            default ->
                "The ledger has not confirmed the deposit. Repeat with the same reference to find out.";
          };
      output.printResult(
          new Result(
              result.status(),
              result.id(),
              amount,
              amounts.toDecimal(amount),
              amounts.currency().code(),
              result.reference(),
              result.recipient(),
              result.duplicate()),
          text);
      return PaymentReport.getExitCode(result.status());
    }
  }

  private SigningKey findAccountKey() {
    return switch (source) {
      case null ->
          NetworkOptions.findFaucetKey(options.getDirectory())
              .orElseGet(() -> options.unlock().key());
      case "account" -> options.unlock().key();
      case "faucet" ->
          NetworkOptions.findFaucetKey(options.getDirectory())
              .orElseThrow(
                  () ->
                      new CommandException(
                          "only the wallet of a development cluster has a faucet"));
      default ->
          ImportedKey.read(
                  Path.of(source),
                  file ->
                      options.unlockKey(
                          file,
                          sourcePassphraseFile != null
                              ? sourcePassphraseFile
                              : options.passphraseFile))
              .key();
    };
  }
}
