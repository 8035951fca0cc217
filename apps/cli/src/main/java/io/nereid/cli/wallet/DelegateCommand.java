package io.nereid.cli.wallet;

import io.nereid.cli.Output;
import io.nereid.cli.OutputFile;
import io.nereid.protocol.api.Delegation;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.PublicKey;
import io.nereid.runtime.config.JsonFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid wallet delegate}. */
@Command(
    description =
        "Lets another wallet read this channel, but not spend from it.  'revoke' ends it.")
@SuppressWarnings("NullAway.Init")
final class DelegateCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin WalletOptions options;

  @Parameters(paramLabel = "ADDRESS", description = "The address of the reader's wallet.")
  String delegate;

  @Option(
      names = "--expires-in",
      paramLabel = "DURATION",
      defaultValue = "30d",
      description = "Default: ${DEFAULT-VALUE}.")
  Duration lifetime;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      required = true,
      description = "The file for the reader's --delegation.")
  Path file;

  @Override
  public Integer call() throws IOException {
    OutputFile delegationOutput = OutputFile.check("--output", file, OutputFile.Kind.DELEGATION);
    PublicKey key = Address.parse(delegate).key();
    Instant expiresAt = Instant.now().plus(lifetime).truncatedTo(ChronoUnit.MILLIS);
    Delegation delegation = options.unlock().signDelegation(key, expiresAt);
    JsonFiles.write(delegationOutput.path(), delegation);
    output.printResult(delegation, "Wrote " + file + ", valid until " + expiresAt + ".");
    return 0;
  }
}
