package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.client.wallet.MandateOptions;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.grant.ActiveGrant;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.Limits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid wallet mandate}. */
@Command(
    description = "Lets a payee charge a channel within limits, while its payer is offline.",
    subcommands = {
      MandateCommand.Create.class,
      MandateCommand.ListMandates.class,
      MandateCommand.End.class,
      MandateCommand.Charge.class,
      MandateCommand.Status.class
    })
final class MandateCommand {
  @SuppressWarnings("NullAway.Init")
  abstract static class Subcommand implements Callable<Integer> {
    @Mixin Output output;
    @Mixin WalletOptions options;

    PayeeGrants getGrants() {
      return new PayeeGrants(Grant.Kind.MANDATE, options, output);
    }
  }

  @Command(name = "create", description = "Authorizes a payee to charge this channel.")
  @SuppressWarnings("NullAway.Init")
  static final class Create extends Subcommand {
    @Mixin PayeeOptions payee;

    @Option(
        names = "--payment-limit",
        paramLabel = "AMOUNT",
        description = "The largest charge. Default: the period's limit.")
    @Nullable String paymentLimit;

    @Option(
        names = "--period-limit",
        paramLabel = "AMOUNT",
        required = true,
        description = "The most that it pays in one period.")
    String periodLimit;

    @Option(
        names = "--period",
        paramLabel = "DURATION",
        defaultValue = "30d",
        description = "Counted from now. Default: ${DEFAULT-VALUE}.")
    Duration period;

    @Option(
        names = "--expires-in",
        paramLabel = "DURATION",
        defaultValue = "365d",
        description = "Default: ${DEFAULT-VALUE}.")
    Duration lifetime;

    @Override
    public Integer call() throws IOException {
      Limits limits = LimitsText.parse(options.readAmounts(), paymentLimit, periodLimit, period);
      MandateOptions mandate =
          new MandateOptions(
              payee.parseRecipient(), payee.parseGrantee(), limits, lifetime, payee.label);
      return getGrants().issueGrant(payee.file, wallet -> wallet.createMandate(mandate));
    }
  }

  @Command(
      name = "list",
      description = "Lists the mandates on this channel, with the rest of each one's period.")
  @SuppressWarnings("NullAway.Init")
  static final class ListMandates extends Subcommand {

    @Override
    public Integer call() {
      return getGrants().printList();
    }
  }

  @Command(name = "end", description = "Ends a mandate for good, as its payer or its payee.")
  @SuppressWarnings("NullAway.Init")
  static final class End extends Subcommand {
    @Parameters(paramLabel = "MANDATE", description = "Its id from 'mandate list', or its file.")
    String mandate;

    @Override
    public Integer call() {
      PayeeGrants grants = getGrants();
      if (!mandate.matches("\\p{XDigit}{64}")) {
        return grants.endGrant(grants.readEvidence(Path.of(mandate)).grants().terms());
      }
      Hash id = Hash.parse(mandate);
      return grants.endGrant(
          grants.listGrants().stream()
              .map(ActiveGrant::terms)
              .filter(it -> it.computeId().equals(id))
              .findFirst()
              .orElseThrow(
                  () ->
                      new CommandException(
                          "the zone lists no mandate " + id + " on this channel")));
    }
  }

  @Command(
      name = "charge",
      exitCodeOnExecutionException = PaymentReport.ERROR_EXIT_CODE,
      description = "As the payee, charges the payer once per reference.")
  @SuppressWarnings("NullAway.Init")
  static final class Charge extends Subcommand {
    @Mixin DrawOptions draw;

    @Parameters(index = "1", paramLabel = "AMOUNT", description = "Such as 12.50.")
    String amount;

    @Option(
        names = {"-r", "--reference"},
        paramLabel = "TEXT",
        required = true,
        description = "Such as the billed month. A repeat charges nothing.")
    String reference;

    @Override
    public Integer call() {
      return getGrants().drawPayment(draw, amount, () -> reference);
    }
  }

  @Command(
      name = "status",
      exitCodeOnExecutionException = PaymentReport.ERROR_EXIT_CODE,
      description =
          "As the payee, verifies it and shows its state, or what became of a charge. It draws nothing.")
  @SuppressWarnings("NullAway.Init")
  static final class Status extends Subcommand {
    @Mixin DrawOptions draw;

    @Option(
        names = {"-r", "--reference"},
        paramLabel = "TEXT",
        description = "The charge's reference.")
    @Nullable String reference;

    @Override
    public Integer call() {
      return getGrants().printStatus(draw, reference);
    }
  }
}
