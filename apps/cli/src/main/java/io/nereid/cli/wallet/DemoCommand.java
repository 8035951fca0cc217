package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.cli.bench.ScratchDirectory;
import io.nereid.client.Amounts;
import io.nereid.client.Wallet;
import io.nereid.client.WalletDirectory;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.evidence.Receipt;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code nereid demo}. */
@Command(
    name = "demo",
    description = "Starts a small cluster, makes two payments, verifies their receipts and stops.")
@SuppressWarnings("NullAway.Init")
public final class DemoCommand implements Callable<Integer> {
  private record Result(
      List<PaymentReport> payments, Map<String, String> balances, Genesis genesis) {}

  @Mixin Output output;

  @Override
  public Integer call() throws IOException {

    output.printProgress("Starting a ledger, 3 watchtowers and 2 zones of 3 replicas...");
    try (ScratchDirectory scratch = ScratchDirectory.open(null, "nereid-demo")) {
      LocalCluster cluster = scratch.startCluster(ClusterOptions.ofZones(2));
      Path directory = scratch.getPath().resolve("wallets");
      try (Wallet alice = createWallet(cluster, directory.resolve("alice"), 0);
          Wallet bob = createWallet(cluster, directory.resolve("bob"), 0);
          Wallet shop = createWallet(cluster, directory.resolve("shop"), 1)) {
        runPayments(cluster, alice, bob, shop);
      }
    }

    output.printProgress("Stopped the cluster. 'nereid dev' starts one that keeps running.");
    return 0;
  }

  private void runPayments(LocalCluster cluster, Wallet alice, Wallet bob, Wallet shop) {
    Amounts amounts = alice.getAmounts();
    long deposit = amounts.parse("100");
    output.printProgress("Alice deposits " + amounts.format(deposit) + " through the ledger...");
    requireFinal("the deposit", alice.deposit(cluster.getTreasuryKey(), deposit, "demo").status());

    List<PaymentReport> payments =
        List.of(
            payAndVerify(
                "Alice pays Bob in her own zone", alice, bob, amounts.parse("12.50"), "lunch"),
            payAndVerify(
                "Alice pays a shop in another zone",
                alice,
                shop,
                amounts.parse("30"),
                "order-1042"));

    Map<String, String> balances = new LinkedHashMap<>();
    balances.put(
        "alice",
        checkBalance(alice, deposit - payments.get(0).amount() - payments.get(1).amount()));
    balances.put("bob", checkBalance(bob, payments.get(0).amount()));
    balances.put("shop", checkBalance(shop, payments.get(1).amount()));
    output.printResult(
        new Result(payments, balances, cluster.getClientConfig().genesis()),
        balances.entrySet().stream()
            .map(entry -> entry.getKey() + " " + entry.getValue())
            .collect(Collectors.joining(", ", "\nVerified balances: ", ".")));
  }

  private PaymentReport payAndVerify(
      String title, Wallet payer, Wallet payee, long amount, String reference) {
    PaymentResult result = payer.pay(payee.getAddress(), amount, reference);
    requireFinal("payment '" + reference + "'", result.status());
    Receipt receipt = result.toReceipt().orElseThrow();
    payee.verifyReceipt(receipt);
    if (!output.isJson()) {
      output.printEvent(
          receipt,
          "\n"
              + title
              + ". The payee verified this receipt:\n"
              + ReceiptCommand.describeReceipt(receipt, payer.getAmounts()));
    }
    return PaymentReport.fromResult(result, payer.getAmounts());
  }

  private static String checkBalance(Wallet wallet, long expected) {
    long balance = wallet.getBalance().balance();
    if (balance != expected) {
      throw new CommandException(
          "the balance of " + wallet.getAddress() + " is " + balance + ", expected " + expected);
    }
    return wallet.getAmounts().format(balance);
  }

  private static void requireFinal(String operation, PaymentResult.Status status) {
    if (status != PaymentResult.Status.FINAL) {
      throw new CommandException(
          operation + " is " + Terminal.toLowerCase(status) + ", expected final");
    }
  }

  private static Wallet createWallet(LocalCluster cluster, Path path, int zone) {
    WalletDirectory.create(path, cluster.getClientConfig(), zone, null);
    return Wallet.open(path, () -> new char[0]);
  }
}
