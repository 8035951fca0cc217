package io.nereid.cli.wallet;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.PublicKey;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Whom a new mandate or hold pays, and where its proof goes. */
@SuppressWarnings("NullAway.Init")
final class PayeeOptions {
  @Parameters(index = "0", paramLabel = "ADDRESS", description = "The payee's address.")
  private String recipient;

  @Option(
      names = "--label",
      paramLabel = "TEXT",
      required = true,
      description = "Its name, which the payee sees. While it lasts, a repeat creates no other.")
  String label;

  @Option(
      names = "--grantee",
      paramLabel = "ADDRESS",
      description = "The wallet that draws for the payee. Default: the payee's own.")
  private @Nullable String grantee;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      required = true,
      description = "The file for the payee. It holds no secret.")
  Path file;

  Address parseRecipient() {
    return Address.parse(recipient);
  }

  PublicKey parseGrantee() {
    return Address.parse(grantee == null ? recipient : grantee).key();
  }
}
