package io.nereid.cli.wallet;

import io.nereid.cli.Output;
import io.nereid.client.wallet.HoldOptions;
import io.nereid.protocol.grant.Grant;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid wallet hold}. */
@Command(
    description = "Reserves an amount, which its payee captures in parts or releases.",
    subcommands = {
      HoldCommand.Place.class,
      HoldCommand.ListHolds.class,
      HoldCommand.Capture.class,
      HoldCommand.VoidHold.class,
      HoldCommand.Status.class
    })
final class HoldCommand {
  @SuppressWarnings("NullAway.Init")
  abstract static class Subcommand implements Callable<Integer> {
    @Mixin Output output;
    @Mixin WalletOptions options;

    PayeeGrants getGrants() {
      return new PayeeGrants(Grant.Kind.HOLD, options, output);
    }
  }

  @Command(
      name = "place",
      description =
          "Reserves an amount, for at most 30 days. Only the payee can release it earlier.")
  @SuppressWarnings("NullAway.Init")
  static final class Place extends Subcommand {
    @Mixin PayeeOptions payee;

    @Parameters(index = "1", paramLabel = "AMOUNT", description = "Such as 12.50.")
    String amount;

    @Option(
        names = "--expires-in",
        paramLabel = "DURATION",
        defaultValue = "7d",
        description = "Default: ${DEFAULT-VALUE}.")
    Duration lifetime;

    @Override
    public Integer call() throws IOException {
      long total = options.readAmounts().parse(amount);
      HoldOptions hold =
          new HoldOptions(
              payee.parseRecipient(), payee.parseGrantee(), total, lifetime, payee.label);
      return getGrants().issueGrant(payee.file, wallet -> wallet.placeHold(hold));
    }
  }

  @Command(
      name = "list",
      description = "Lists the holds on this channel, with what each still reserves.")
  @SuppressWarnings("NullAway.Init")
  static final class ListHolds extends Subcommand {

    @Override
    public Integer call() {
      return getGrants().printList();
    }
  }

  @Command(
      name = "capture",
      exitCodeOnExecutionException = PaymentReport.ERROR_EXIT_CODE,
      description = "As the payee, takes a part of a hold, once per reference.")
  @SuppressWarnings("NullAway.Init")
  static final class Capture extends Subcommand {
    @Mixin ReferenceOption reference;

    @Mixin DrawOptions draw;

    @Parameters(index = "1", paramLabel = "AMOUNT", description = "Such as 12.50.")
    String amount;

    @Override
    public Integer call() {
      return getGrants().drawPayment(draw, amount, () -> reference.getOrGenerate(output));
    }
  }

  @Command(name = "void", description = "As the payee, releases the rest of a hold.")
  @SuppressWarnings("NullAway.Init")
  static final class VoidHold extends Subcommand {
    @Parameters(paramLabel = "FILE", description = "The file that the payer has sent.")
    Path file;

    @Override
    public Integer call() {
      return getGrants().endGrant(getGrants().readEvidence(file).grants().terms());
    }
  }

  @Command(
      name = "status",
      exitCodeOnExecutionException = PaymentReport.ERROR_EXIT_CODE,
      description =
          "As the payee, verifies it and shows its state, or what became of a capture. It draws nothing.")
  @SuppressWarnings("NullAway.Init")
  static final class Status extends Subcommand {
    @Mixin DrawOptions draw;

    @Option(
        names = {"-r", "--reference"},
        paramLabel = "TEXT",
        description = "The capture's reference.")
    @Nullable String reference;

    @Override
    public Integer call() {
      return getGrants().printStatus(draw, reference);
    }
  }
}
