package io.nereid.cli.wallet;

import io.nereid.cli.Output;
import io.nereid.client.WalletDirectory;
import io.nereid.client.store.KeyFile;
import io.nereid.protocol.core.Address;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid wallet address}. */
@Command(description = "Prints the address at which the wallet receives payments.")
@SuppressWarnings("NullAway.Init")
final class AddressCommand implements Callable<Integer> {
  private record Result(Address address, int zone, Address ledgerAccount, boolean encrypted) {}

  @Mixin Output output;
  @Mixin WalletOptions options;

  @Option(
      names = "--ledger-account",
      description = "Print the key's ledger account, which withdrawals and exits pay.")
  boolean ledgerAccount;

  @Override
  public Integer call() {
    printAddress(output, options.getDirectory(), ledgerAccount);
    return 0;
  }

  static void printAddress(Output output, WalletDirectory directory, boolean ledgerAccount) {
    KeyFile keyFile = directory.readKeyFile();
    Address address = directory.readAddress();
    Address account = Address.ofLedgerAccount(address.key());
    output.printResult(
        new Result(address, address.zone(), account, keyFile.encryptedSeed() != null),
        (ledgerAccount ? account : address).toString());
  }
}
