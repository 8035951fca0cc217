package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.client.WalletDirectory;
import io.nereid.client.merchant.WebhookEndpoint;
import io.nereid.crypto.Ed25519;
import io.nereid.merchant.MerchantConfig;
import io.nereid.merchant.MerchantServer;
import io.nereid.merchant.store.Database;
import io.nereid.runtime.config.SecretFiles;
import io.nereid.runtime.netty.ServerTls;
import io.nereid.runtime.tls.ForeignPem;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid merchant serve}. */
@Command(
    name = "serve",
    description =
        "Serves invoices, refunds and payouts over REST, and sends webhooks, until interrupted.")
@SuppressWarnings("NullAway.Init")
final class MerchantServeCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin WalletOptions options;
  @Mixin MerchantDatabaseOption databaseOption;
  @Mixin WebhookSecretOption secret;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      defaultValue = "127.0.0.1",
      description = "Any but loopback needs TLS. Default: ${DEFAULT-VALUE}.")
  String host;

  @Option(
      names = "--port",
      paramLabel = "P",
      defaultValue = "7390",
      description = "0 picks a free port. Default: ${DEFAULT-VALUE}.")
  int port;

  @Option(
      names = "--tls-certificate",
      paramLabel = "FILE",
      description = "A certificate chain in PEM.")
  @Nullable Path certificateFile;

  @Option(names = "--tls-key", paramLabel = "FILE", description = "Its private key in PEM.")
  @Nullable Path keyFile;

  @Option(
      names = "--webhook-url",
      paramLabel = "URL",
      description = "The shop's endpoint. Without it, poll /v1/events.")
  @Nullable URI webhookUrl;

  @Option(
      names = "--webhook-concurrency",
      paramLabel = "N",
      defaultValue = "16",
      description = "Requests in flight, up to 256. Default: ${DEFAULT-VALUE}.")
  int concurrency;

  @Option(
      names = "--webhook-batch-size",
      paramLabel = "N",
      defaultValue = "1",
      description =
          "Events in a request, up to 1000. Above 1 (default), the body is {\"events\": [...]}.")
  int batchSize;

  @Option(
      names = "--auto-refund",
      paramLabel = "KIND",
      split = ",",
      description =
          "Return these payments of an invoice: late, duplicate, wrong_amount. Default: none.")
  List<MerchantConfig.AutoRefund> autoRefunds = new ArrayList<>();

  @Option(
      names = "--event-retention",
      paramLabel = "DURATION",
      defaultValue = "30d",
      description =
          "How long events are kept; undelivered webhooks stay. Default: ${DEFAULT-VALUE}.")
  Duration eventRetention;

  @Override
  public Integer call() throws IOException {
    Ed25519.startBatchWarmUp();
    ServerTls tls = loadTls();
    WalletDirectory wallet = options.getDirectory();
    MerchantConfig config =
        new MerchantConfig(
            wallet,
            options.unlock(),
            createEndpoint(wallet),
            Set.copyOf(autoRefunds),
            eventRetention);
    try (Database database = databaseOption.open(wallet);
        MerchantServer server =
            new MerchantServer(config, database, new InetSocketAddress(host, port), tls)) {
      Runtime.getRuntime().addShutdownHook(new Thread(server::close, "merchant-shutdown"));
      output.printEvent(
          Map.of("url", server.getUrl()),
          "Merchant API: " + server.getUrl() + " Press Ctrl-C to stop.");
      throw new IllegalStateException("the merchant server stopped", server.waitForFailure());
    }
  }

  private @Nullable WebhookEndpoint createEndpoint(WalletDirectory wallet) {
    if (webhookUrl == null) {
      return null;
    }
    // A standby with a secret of its own would be noticed only after a takeover.
    if (databaseOption.url != null && !Files.exists(secret.getFile(wallet))) {
      throw new CommandException(
          "the servers of one --database must share a webhook secret; copy it to %1$s, or create the first with: (umask 077; echo whsec_$(openssl rand -base64 32) > %1$s)"
              .formatted(secret.getFile(wallet)));
    }
    return new WebhookEndpoint(
        webhookUrl, secret.loadOrCreate(wallet, output), concurrency, batchSize);
  }

  private @Nullable ServerTls loadTls() throws IOException {
    if (certificateFile == null && keyFile == null) {
      return null;
    }
    if (certificateFile == null || keyFile == null) {
      throw new CommandException("--tls-certificate and --tls-key need each other");
    }
    List<X509Certificate> chain = ForeignPem.parseChain(Files.readAllBytes(certificateFile));
    return ServerTls.ofChain(
        chain, ForeignPem.parseKeyOf(chain.getFirst(), SecretFiles.read(keyFile)));
  }
}
