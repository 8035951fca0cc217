package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.cli.OutputFile;
import io.nereid.client.Amounts;
import io.nereid.client.Connection;
import io.nereid.client.Wallet;
import io.nereid.client.rpc.GrantClient;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.wallet.PaymentLookup;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.grant.ActiveGrant;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantEvidence;
import io.nereid.protocol.grant.GrantStatus;
import io.nereid.runtime.config.JsonFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the commands of mandates and of holds share. */
record PayeeGrants(Grant.Kind kind, WalletOptions options, Output output) {
  private record StatusReport(Hash grantId, Grant.Terms terms, GrantStatus status) {}

  private record EndReport(Hash grantId, Grant.Terms terms) {}

  /** Logs a grant with {@code issuer}, and writes its proof to {@code file}. */
  int issueGrant(Path file, Function<Wallet, GrantEvidence> issuer) throws IOException {
    OutputFile target = OutputFile.check("--output", file, OutputFile.Kind.MANDATE_OR_HOLD);
    GrantEvidence evidence;
    try (Wallet wallet = options.open()) {
      evidence = issuer.apply(wallet);
    }
    JsonFiles.write(target.path(), evidence);
    output.printResult(
        evidence, describeTerms(evidence.grants().terms()) + "\nGive the payee " + file + ".");
    return 0;
  }

  int printList() {
    List<ActiveGrant> grants = listGrants();
    Amounts amounts = options.readAmounts();
    String lines =
        grants.stream()
            .map(
                it ->
                    describeTerms(it.terms())
                        + "\n  left     "
                        + amounts.format(it.computeRemainder()))
            .collect(Collectors.joining("\n"));
    output.printResult(
        Map.of("grants", grants), lines.isEmpty() ? "No " + getKindName() + "s." : lines);
    return 0;
  }

  /** Takes no lock, like the other calls that need no store. */
  List<ActiveGrant> listGrants() {
    ReadCredentials credentials = options.unlock().toCredentials();
    try (Connection connection = options.connect()) {
      return connection
          .await(
              () -> connection.getNetwork().createReader(credentials).listGrants(options.timeout))
          .grants()
          .stream()
          .filter(it -> it.terms().kind() == kind)
          .toList();
    }
  }

  int endGrant(Grant.Terms terms) {
    SigningKey key = options.unlock().key();
    try (Connection connection = options.connect()) {
      connection.await(
          () -> new GrantClient(connection.getNetwork()).revokeGrant(terms, key, options.timeout));
    }
    output.printResult(new EndReport(terms.computeId(), terms), "Ended " + describeTerms(terms));
    return 0;
  }

  int drawPayment(DrawOptions draw, String amountText, Supplier<String> reference) {
    GrantChain grants = readEvidence(draw.file).grants();
    Amounts amounts = options.readAmounts();
    long amount = amounts.parse(amountText);
    try (Wallet wallet = options.open()) {
      PaymentResult result =
          kind == Grant.Kind.HOLD
              ? draw.getPayee(wallet).capture(grants, amount, reference.get())
              : draw.getPayee(wallet).charge(grants, amount, reference.get());
      return PaymentReport.fromResult(result, amounts).print(output, formatLookupCommand());
    }
  }

  /** Prints the payment of {@code reference} or, without one, the verified grant and its status. */
  int printStatus(DrawOptions draw, @Nullable String reference) {
    GrantEvidence evidence = readEvidence(draw.file);
    GrantChain grants = evidence.grants();
    Amounts amounts = options.readAmounts();
    if (reference != null) {
      PaymentLookup lookup =
          options.readWallet(options.timeout, it -> draw.getPayee(it).getCharge(grants, reference));
      return PaymentStatusCommand.printLookup(
          output, amounts, lookup, grants.requireRecipient(), reference, formatLookupCommand());
    }
    GrantStatus status =
        options.readWallet(options.timeout, it -> draw.getPayee(it).verifyGrant(evidence));
    boolean isActive = status.state() == GrantStatus.State.ACTIVE;
    output.printResult(
        new StatusReport(grants.terms().computeId(), grants.terms(), status),
        "%s\n  state    %s%s"
            .formatted(
                describeTerms(grants.terms()),
                Terminal.toLowerCase(status.state()),
                isActive ? ", with " + amounts.format(status.remainder()) + " left" : ""));
    return isActive ? 0 : 1;
  }

  GrantEvidence readEvidence(Path file) {
    GrantEvidence evidence = JsonFiles.read(file, GrantEvidence.class);
    Grant.Kind actual = evidence.grants().terms().kind();
    if (actual != kind) {
      throw new CommandException(
          "%s holds a %s, expected a %s"
              .formatted(file, Terminal.toLowerCase(actual), getKindName()));
    }
    return evidence;
  }

  private String describeTerms(Grant.Terms terms) {
    Amounts amounts = options.readAmounts();
    return "%s '%s' %s\n  from     %s\n  to       %s\n  pays     %s, until %s"
        .formatted(
            getKindName(),
            Terminal.sanitize(terms.label()),
            terms.computeId(),
            terms.channel(),
            terms.recipient(),
            LimitsText.format(amounts, terms.limits()),
            Instant.ofEpochMilli(terms.expiresAt()));
  }

  private String formatLookupCommand() {
    return "nereid wallet " + getKindName() + " status FILE -r REFERENCE";
  }

  private String getKindName() {
    return Terminal.toLowerCase(kind);
  }
}
