package io.nereid.cli.wallet;

import io.nereid.cli.Output;
import io.nereid.client.Connection;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.PublicKey;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code nereid wallet revoke}. It takes no lock, so it works beside a merchant server. */
@Command(description = "Ends a delegate's reads and streams of this channel, for good.")
@SuppressWarnings("NullAway.Init")
final class RevokeCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin WalletOptions options;

  @Parameters(paramLabel = "ADDRESS", description = "The address of the reader's wallet.")
  String delegate;

  @Override
  public Integer call() {
    PublicKey key = Address.parse(delegate).key();
    Revocation revocation = options.unlock().signRevocation(key);
    try (Connection connection = options.connect()) {
      connection.await(() -> connection.getNetwork().revokeReadAccess(revocation, options.timeout));
    }
    output.printResult(revocation, "Revoked " + delegate + ". A new delegation needs another key.");
    return 0;
  }
}
