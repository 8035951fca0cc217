package io.nereid.cli.wallet;

import io.nereid.cli.Output;
import io.nereid.client.WalletDirectory;
import io.nereid.client.merchant.WebhookSecret;
import io.nereid.runtime.config.SecretFiles;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that locates the secret that signs webhooks. */
final class WebhookSecretOption {
  @Option(
      names = "--secret-file",
      paramLabel = "FILE",
      description =
          "The webhooks' signing secret, created if absent. Default: webhook.secret in the wallet.")
  @Nullable Path file;

  Path getFile(WalletDirectory wallet) {
    return file != null ? file : wallet.path().resolve("webhook.secret");
  }

  WebhookSecret loadOrCreate(WalletDirectory wallet, Output output) {
    Path path = getFile(wallet);
    if (!Files.exists(path)) {
      SecretFiles.write(
          path,
          (WebhookSecret.generate(new SecureRandom()).encode() + "\n")
              .getBytes(StandardCharsets.UTF_8));
    }
    output.printProgress("Signing with the secret in " + path + ".");
    return WebhookSecret.parse(new String(SecretFiles.read(path), StandardCharsets.UTF_8));
  }
}
