package io.nereid.cli.wallet;

import io.nereid.client.ChannelViewer;
import io.nereid.client.Connection;
import io.nereid.client.Signer;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.protocol.api.Delegation;
import io.nereid.runtime.config.JsonFiles;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a command that only reads a channel, and so takes no lock on the wallet. */
final class ReadOptions {
  @Option(
      names = "--delegation",
      paramLabel = "FILE",
      description = "Read the channel that delegated to this wallet.")
  @Nullable Path delegationFile;

  ReadCredentials createCredentials(WalletOptions wallet) {
    Signer signer = wallet.unlock();
    return delegationFile == null
        ? signer.toCredentials()
        : ReadCredentials.ofDelegate(
            JsonFiles.read(delegationFile, Delegation.class), signer.key());
  }

  ChannelViewer createViewer(WalletOptions wallet, Connection connection) {
    ReadCredentials credentials = createCredentials(wallet);
    return new ChannelViewer(connection, credentials, wallet.timeout)
        .withCreditStore(
            wallet.getDirectory().getReceivedCredits(credentials.channel(), connection)
                ::saveCredits);
  }
}
