package io.nereid.cli.wallet;

import io.nereid.client.BlockingPayee;
import io.nereid.client.Wallet;
import io.nereid.protocol.core.Address;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The mandate or hold of a payee's command, and whom it must pay. */
@SuppressWarnings("NullAway.Init")
final class DrawOptions {
  @Parameters(index = "0", paramLabel = "FILE", description = "The file that the payer has sent.")
  Path file;

  @Option(
      names = "--recipient",
      paramLabel = "ADDRESS",
      description = "The channel that it must pay. Default: this wallet's.")
  private @Nullable String recipient;

  BlockingPayee getPayee(Wallet wallet) {
    BlockingPayee payee = wallet.getPayee();
    return recipient == null ? payee : payee.withRecipient(Address.parse(recipient));
  }
}
