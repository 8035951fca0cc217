package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.client.Amounts;
import io.nereid.client.Connection;
import io.nereid.client.WalletDirectory;
import io.nereid.client.merchant.IssuedInvoices;
import io.nereid.client.merchant.WebhookEndpoint;
import io.nereid.client.merchant.WebhookEvent;
import io.nereid.client.merchant.WebhookForwarder;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.store.ReceivedCredits;
import java.net.URI;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid listen}. */
@Command(
    name = "listen",
    description =
        "Posts each incoming payment to a URL as a signed webhook, in order, until interrupted.")
@SuppressWarnings("NullAway.Init")
public final class ListenCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin WalletOptions options;
  @Mixin ReadOptions read;
  @Mixin WebhookSecretOption secret;

  @Option(
      names = "--url",
      paramLabel = "URL",
      required = true,
      description = "The merchant's endpoint.")
  URI url;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      defaultValue = "default",
      description = "Each name has its own cursor. Default: ${DEFAULT-VALUE}.")
  String name;

  @Option(
      names = "--from",
      paramLabel = "SEQUENCE",
      description = "Move the cursor here first. Default: resume, or start at 1.")
  @Nullable Long fromSequence;

  @Option(
      names = "--replay",
      paramLabel = "FIRST[-LAST]",
      description = "Post these credits again and stop, leaving the cursor as it is.")
  @Nullable String replay;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      defaultValue = "1",
      description =
          "Requests in flight, up to 256. Above 1 (default), events may arrive out of order.")
  int concurrency;

  @Option(
      names = "--batch-size",
      paramLabel = "N",
      defaultValue = "1",
      description =
          "Events in a request, up to 1000. Above 1 (default), the body is {\"events\": [...]}.")
  int batchSize;

  @Option(
      names = "--max-rejections",
      paramLabel = "N",
      description =
          "After so many, later events pass an event. 0 makes them wait. Default: ${DEFAULT-VALUE}.")
  int maxRejections = WebhookForwarder.DEFAULT_MAX_REJECTIONS;

  @Override
  public Integer call() {
    if (!name.matches("[A-Za-z0-9_-]{1,64}")) {
      throw new CommandException(
          "--name is '" + name + "', expected 1 to 64 letters, digits, '-' or '_'");
    }
    if (replay != null && (fromSequence != null || !replay.matches("\\d{1,18}(-\\d{1,18})?"))) {
      throw new CommandException(
          "--replay is '" + replay + "', expected a range such as 7 or 7-12, without --from");
    }
    ReadCredentials credentials = read.createCredentials(options);
    WebhookEndpoint endpoint =
        new WebhookEndpoint(
            url, secret.loadOrCreate(options.getDirectory(), output), concurrency, batchSize);

    IssuedInvoices invoices = options.getDirectory().getIssuedInvoices();
    try (WalletDirectory.Lock lock =
            replay == null
                ? options.getDirectory().lock("listen-" + name + "-" + credentials.channel())
                : null;
        Connection connection = options.connect()) {
      ReceivedCredits receivedCredits =
          options.getDirectory().getReceivedCredits(credentials.channel(), connection);
      connection.await(
          () -> {
            WebhookForwarder forwarder =
                new WebhookForwarder(
                        connection.getNetwork(),
                        credentials,
                        connection.getExternalHttpClient(),
                        endpoint,
                        receivedCredits::saveCredits,
                        new Reporter())
                    .markLateCredits(invoices::isLate)
                    .markLateDeliveries(invoices::isDeliveryLate)
                    .limitRejections(maxRejections);
            if (lock != null) {
              return forwarder.run(lock.disk(), fromSequence);
            }
            String[] range = Objects.requireNonNull(replay).split("-", -1);
            return forwarder.replay(
                Long.parseLong(range[0]), Long.parseLong(range[range.length - 1]));
          });
    }
    return 0;
  }

  private final class Reporter implements WebhookForwarder.Listener {
    private final Amounts amounts = options.readAmounts();

    @Override
    public void onDelivered(WebhookEvent event) {
      output.printEvent(event.data(), HistoryCommand.formatEntry(event.data(), amounts));
    }

    @Override
    public void onRetry(String failure) {
      output.printProgress(failure);
    }
  }
}
