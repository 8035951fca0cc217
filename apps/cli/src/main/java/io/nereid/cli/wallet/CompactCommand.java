package io.nereid.cli.wallet;

import io.nereid.cli.Output;
import io.nereid.client.Wallet;
import io.nereid.client.wallet.AsyncWallet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code nereid wallet compact}. */
@Command(description = "Shrinks the wallet's store. It keeps every receipt, and needs no server.")
@SuppressWarnings("NullAway.Init")
final class CompactCommand implements Callable<Integer> {
  private record Result(long storeBytes) {}

  @Mixin Output output;
  @Mixin WalletOptions options;

  @Override
  public Integer call() {
    try (Wallet wallet = options.open()) {
      long storeBytes = wallet.await(AsyncWallet::compactStore);
      output.printResult(
          new Result(storeBytes), "The store takes %.1f MB.".formatted(storeBytes / 1e6));
    }
    return 0;
  }
}
