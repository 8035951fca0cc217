package io.nereid.cli.wallet;

import io.nereid.cli.Output;
import io.nereid.client.Connection;
import io.nereid.client.rpc.GrantClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.grant.ActiveGrant;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code nereid wallet revoke}. It takes no lock, so it works beside a merchant server. */
@Command(
    name = "revoke",
    description = "Ends the payments, reads and streams of a device or a delegate, for good.")
@SuppressWarnings("NullAway.Init")
final class RevokeCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin WalletOptions options;

  @Parameters(
      paramLabel = "ADDRESS",
      description = "The address of its wallet, or its key from 'device list'.")
  String delegate;

  @Override
  public Integer call() {
    PublicKey key =
        delegate.matches("\\p{XDigit}{64}")
            ? PublicKey.parse(delegate)
            : Address.parse(delegate).key();
    Revocation revocation = options.unlock().signRevocation(key);
    ReadCredentials owner = options.unlock().toCredentials();
    List<ActiveGrant> grants;
    try (Connection connection = options.connect()) {
      grants =
          connection.await(
              () ->
                  new GrantClient(connection.getNetwork())
                      .revokeDevice(owner, key, options.timeout));
    }
    output.printResult(
        revocation,
        "Revoked "
            + delegate
            + (grants.isEmpty() ? ", which had no grant to pay" : ", which can pay no more")
            + ". A new device or delegation needs another key.");
    return 0;
  }
}
