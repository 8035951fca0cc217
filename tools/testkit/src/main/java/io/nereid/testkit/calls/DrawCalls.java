package io.nereid.testkit.calls;

import io.nereid.client.BlockingPayee;
import io.nereid.client.Wallet;
import io.nereid.client.wallet.HoldOptions;
import io.nereid.client.wallet.MandateOptions;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.Limits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** Mandates and holds, through HTTP, the Java SDK and the CLI. The payee is in another zone. */
record DrawCalls(CallFixture fixture, CallTimer timer, CliCalls cli, HttpCalls http) {
  private static final int GRANT_COUNT = 15;
  private static final int SAMPLE_COUNT = 101;
  private static final Duration LIFETIME = Duration.ofDays(1);
  private static final long LIMIT = 1_000;

  /** {@code paymentCount} is the length of the state chain of {@code payer}, which has no grant. */
  void timeDraws(CallFixture.Account payer, int paymentCount, Address recipient) {
    CallFixture.Account grantee = fixture.createAccount("grantee-" + paymentCount, 0);
    PublicKey key = grantee.getAddress().key();
    List<GrantChain> mandates = new ArrayList<>();
    List<GrantChain> holds = new ArrayList<>();
    try (Wallet wallet = payer.openWallet();
        Wallet granteeWallet = grantee.openWallet()) {
      BlockingPayee payee = granteeWallet.getPayee().withRecipient(recipient);
      Limits limits = new Limits(1, LIMIT, 0);
      timeSdkCall(
          "create a mandate",
          paymentCount,
          GRANT_COUNT,
          index ->
              mandates.add(
                  wallet
                      .createMandate(
                          new MandateOptions(recipient, key, limits, LIFETIME, "m" + index))
                      .grants()));
      timeSdkCall(
          "place a hold",
          paymentCount,
          GRANT_COUNT,
          index ->
              holds.add(
                  wallet
                      .placeHold(new HoldOptions(recipient, key, LIMIT, LIFETIME, "h" + index))
                      .grants()));
      GrantChain mandate = mandates.getFirst();
      IntConsumer charge =
          index -> CallFixture.requireFinal(payee.charge(mandate, 1, "charge-" + index));
      timeSdkCall("charge", paymentCount, SAMPLE_COUNT, charge);
      timeSdkCall("repeat a charge", paymentCount, SAMPLE_COUNT, charge);
      timeSdkCall(
          "capture",
          paymentCount,
          SAMPLE_COUNT,
          index ->
              CallFixture.requireFinal(payee.capture(holds.getFirst(), 1, "capture-" + index)));
      timeSdkCall(
          "grant status",
          paymentCount,
          SAMPLE_COUNT,
          _ ->
              CallTimer.requireEqual("spent", payee.getGrantStatus(mandate).spent(), SAMPLE_COUNT));
      http.timeDraws(mandate, grantee.signer().key(), paymentCount);
      timeSdkCall(
          "end a mandate",
          paymentCount,
          GRANT_COUNT,
          index -> wallet.endMandate(mandates.get(index).terms()));
      timeSdkCall(
          "void a hold", paymentCount, GRANT_COUNT, index -> payee.voidHold(holds.get(index)));
    }
    timeCommands(payer, grantee, paymentCount, recipient);
  }

  private void timeCommands(
      CallFixture.Account payer, CallFixture.Account grantee, int paymentCount, Address recipient) {
    IntFunction<Path> mandate = index -> fixture.directory.resolve("mandate-" + index + ".json");
    IntFunction<Path> hold = index -> fixture.directory.resolve("hold-" + index + ".json");
    Address signer = grantee.getAddress();
    timeCommand(
        "create a mandate",
        paymentCount,
        payer,
        index ->
            List.of(
                "mandate",
                "create",
                recipient,
                "--grantee",
                signer,
                "--period-limit",
                1,
                "--label",
                index,
                "-o",
                mandate.apply(index)));
    timeCommand(
        "place a hold",
        paymentCount,
        payer,
        index ->
            List.of(
                "hold",
                "place",
                recipient,
                2,
                "--grantee",
                signer,
                "--label",
                index,
                "-o",
                hold.apply(index)));
    IntFunction<List<Object>> charge =
        index ->
            List.of(
                "mandate",
                "charge",
                mandate.apply(index),
                1,
                "-r",
                "charge-cli-" + index,
                "--recipient",
                recipient);
    timeCommand("charge", paymentCount, grantee, charge);
    timeCommand("repeat a charge", paymentCount, grantee, charge);
    timeCommand(
        "capture",
        paymentCount,
        grantee,
        index ->
            List.of(
                "hold",
                "capture",
                hold.apply(index),
                1,
                "-r",
                "capture-cli-" + index,
                "--recipient",
                recipient));
    timeCommand(
        "grant status",
        paymentCount,
        grantee,
        index -> List.of("hold", "status", hold.apply(index), "--recipient", recipient));
    timeCommand(
        "end a mandate",
        paymentCount,
        payer,
        index -> List.of("mandate", "end", mandate.apply(index)));
    timeCommand(
        "void a hold", paymentCount, grantee, index -> List.of("hold", "void", hold.apply(index)));
  }

  private void timeCommand(
      String call, int size, CallFixture.Account wallet, IntFunction<List<Object>> arguments) {
    cli.timeCall(
        call,
        size,
        CliCalls.SAMPLE_COUNT,
        index ->
            cli.runCommand(
                Stream.of(
                        List.of("wallet"),
                        arguments.apply(index),
                        List.of("-w", wallet.directory()))
                    .flatMap(List::stream)
                    .toArray()));
  }

  private void timeSdkCall(String call, int size, int sampleCount, IntConsumer operation) {
    timer.timeCall(call, Timing.Interface.SDK, size, sampleCount, operation);
  }
}
