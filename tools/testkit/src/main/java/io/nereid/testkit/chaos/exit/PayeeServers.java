package io.nereid.testkit.chaos.exit;

import io.nereid.client.BlockingPayee;
import io.nereid.client.Wallet;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.DrawClient;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.wallet.AbandonReason;
import io.nereid.client.wallet.HoldOptions;
import io.nereid.client.wallet.MandateOptions;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.grant.Draw;
import io.nereid.protocol.grant.DrawRequest;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantStatus;
import io.nereid.protocol.grant.Limits;
import io.nereid.protocol.grant.PreparedDraw;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Two servers with one grantee's key and a store each, which draw for {@code shop}. */
final class PayeeServers implements AutoCloseable {
  private static final Duration LIFETIME = Duration.ofHours(1);

  private final ChaosRun run;
  private final Address shop;
  private final SigningKey key;
  private final List<Wallet> wallets = new ArrayList<>();

  PayeeServers(ChaosRun run, Address shop) {
    this.run = run;
    this.shop = shop;
    this.key = SigningKey.generate(run.getRandom());
    // A wallet's directory is named after its address, so the zones differ.
    for (int zone = 0; zone < 2; zone++) {
      wallets.add(Wallets.openWallet(Wallets.createWallet(run, zone, key)));
    }
  }

  BlockingPayee getPayee() {
    return wallets.getFirst().getPayee().withRecipient(shop);
  }

  GrantChain createMandate(Wallet payer, Limits limits, String label) {
    return payer
        .createMandate(new MandateOptions(shop, key.getPublicKey(), limits, LIFETIME, label))
        .grants();
  }

  GrantChain placeHold(Wallet payer, long total, String label) {
    return payer
        .placeHold(new HoldOptions(shop, key.getPublicKey(), total, LIFETIME, label))
        .grants();
  }

  /**
   * Returns tasks that draw {@code amount} under {@code grant}, by index. All use the same
   * references: one for each server, and one that submits two preparations of each.
   */
  List<IntPredicate> listDrawers(GrantChain grant, long amount) {
    List<IntPredicate> drawers = new ArrayList<>();
    for (Wallet wallet : wallets) {
      drawers.add(
          index ->
              drawPayment(
                          wallet.getPayee().withRecipient(shop),
                          grant,
                          amount,
                          formatReference(grant, index))
                      .debit()
                  != null);
    }
    drawers.add(index -> drawTwice(grant, amount, formatReference(grant, index)));
    return drawers;
  }

  /** Requires that {@code grant}, which has just ended, has {@code expected} and pays no more. */
  void requireEnded(GrantChain grant, GrantStatus.State expected) {
    GrantStatus status = getPayee().getGrantStatus(grant);
    PaymentResult result = drawPayment(getPayee(), grant, 1, "after the end");
    run.require(
        status.state() == expected
            && (expected == GrantStatus.State.ZONE_SEALED
                ? result.status() == PaymentResult.Status.NOT_SENT
                : result.reason() == AbandonReason.GRANT_ENDED),
        "GrantEnd",
        "%s has %s and drew %s, expected %s".formatted(grant.terms(), status, result, expected));
  }

  @Override
  public void close() {
    wallets.forEach(Wallet::close);
  }

  private static PaymentResult drawPayment(
      BlockingPayee payee, GrantChain grant, long amount, String reference) {
    return grant.terms().kind() == Grant.Kind.HOLD
        ? payee.capture(grant, amount, reference)
        : payee.charge(grant, amount, reference);
  }

  private static String formatReference(GrantChain grant, int index) {
    return "draw/" + grant.terms().number() + "/" + index;
  }

  /** The checker sees each debit, so this reports only whether the reference is paid. */
  private boolean drawTwice(GrantChain grant, long amount, String reference) {
    DrawRequest request = DrawRequest.sign(grant, amount, reference, Hash.ZERO, key);
    try {
      List<PreparedDraw> answers = List.of(prepareDraw(request), prepareDraw(request));
      for (PreparedDraw answer : answers) {
        if (answer instanceof PreparedDraw.Unpaid unpaid) {
          Draw draw =
              new Draw(SignedTransfer.sign(unpaid.terms(), key, grant), unpaid.encryptedOpening());
          run.getClients().call(it -> new DrawClient(it).submitDraw(draw, createDeadline(it)));
        }
      }
      return answers.getLast() instanceof PreparedDraw.Paid;
    } catch (ApiException e) {
      return false;
    }
  }

  private PreparedDraw prepareDraw(DrawRequest request) {
    return run.getClients().call(it -> new DrawClient(it).prepareDraw(request, createDeadline(it)));
  }

  private static Deadline createDeadline(NetworkClient network) {
    return Deadline.after(network.getLoop(), Waits.RECOVERY_TIMEOUT);
  }
}
