package io.nereid.cli;

import io.nereid.cli.wallet.Terminal;
import io.nereid.client.Amounts;
import io.nereid.client.Connection;
import io.nereid.cluster.operator.SupportClient;
import io.nereid.cluster.operator.SupportReport;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.api.SupportLookup;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.KeyFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid support}. */
@Command(
    name = "support",
    description =
        "Finds a payment, its channels and their exits. Exits with 1 if nothing matches, or a server did not answer.")
@SuppressWarnings("NullAway.Init")
final class SupportCommand implements Callable<Integer> {
  @Mixin Output output;
  @Mixin ClusterOption cluster;

  @Parameters(paramLabel = "ID_OR_ADDRESS", description = "A transfer id, or a channel's address.")
  String subject;

  @Option(
      names = {"-r", "--reference"},
      paramLabel = "TEXT",
      description = "Only the address's payments with this reference.")
  @Nullable String reference;

  @Option(
      names = "--page",
      paramLabel = "CURSOR",
      description = "The address's older payments, from the cursor that a search has printed.")
  @Nullable String page;

  @Option(
      names = "--key",
      paramLabel = "FILE",
      required = true,
      defaultValue = "${env:NEREID_SUPPORT_KEY}",
      description = "The file of 'operator grant-support'. Default: NEREID_SUPPORT_KEY.")
  Path keyFile;

  @Option(
      names = "--timeout",
      defaultValue = "10s",
      description = "For each request. Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Override
  public Integer call() {
    SupportLookup.Query query = SupportClient.parseQuery(subject, reference, page);
    SigningKey key = KeyFiles.read(keyFile);
    ClientConfig config = cluster.loadConfig();
    try (Connection connection = Connection.open(config)) {
      SupportReport report =
          connection.await(
              () -> new SupportClient(connection.getNetwork(), key, timeout).search(query));
      boolean hasMatch = report.hasMatch(reference != null);
      Amounts amounts = new Amounts(config.genesis().currency());
      List<String> lines = new ArrayList<>();
      if (!hasMatch && report.warnings().isEmpty()) {
        lines.add("Nothing matches.");
      }
      SupportReport.Refusal refusal = report.refusal();
      if (refusal != null) {
        lines.add(
            "%s  zone %d refused the transfer with %s. No money moved."
                .formatted(refusal.time(), refusal.zone(), Terminal.toLowerCase(refusal.reason())));
      }
      report.payments().forEach(payment -> lines.add(formatPayment(payment, amounts)));
      if (report.nextPage() != null) {
        lines.add("For older payments, add --page " + report.nextPage());
      } else if (report.hasMore()) {
        lines.add("There may be further payments.");
      }
      report.channels().forEach(channel -> lines.add(formatChannel(channel, amounts)));
      report.warnings().forEach(warning -> lines.add("warning: " + warning));
      output.printResult(report, String.join("\n", lines));
      return hasMatch && report.warnings().isEmpty() ? 0 : 1;
    }
  }

  private static String formatPayment(SupportReport.Payment payment, Amounts amounts) {
    return "%s  %s  %s  %s\n  id   %s\n  from %s\n  to   %s"
        .formatted(
            payment.time(),
            Terminal.toLowerCase(payment.status())
                + (payment.finalityUnknown() == null ? "" : ", or already final"),
            amounts.format(payment.amount()),
            Terminal.sanitize(payment.reference()),
            payment.id(),
            Objects.toString(payment.sender(), "the ledger"),
            payment.recipient());
  }

  private static String formatChannel(SupportReport.Channel channel, Amounts amounts) {
    ExitView exit = channel.exit();
    return "Channel %s in zone %d\n  balance %s"
            .formatted(
                channel.address(),
                channel.address().zone(),
                channel.balance() == null ? "unknown" : amounts.format(channel.balance()))
        + (exit == null
            ? ""
            : "\n  exit    %s: %s paid of %s"
                .formatted(
                    Terminal.toLowerCase(exit.phase()),
                    amounts.format(exit.paidTotal()),
                    amounts.format(exit.balance())));
  }
}
