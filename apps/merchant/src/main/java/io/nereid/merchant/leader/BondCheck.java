package io.nereid.merchant.leader;

import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.wallet.AbandonReason;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.LedgerHead;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Tells a refusal that the next netting ends from one that it does not. */
final class BondCheck {
  private BondCheck() {}

  /** Returns true if {@code senderZone} refused an amount that no netting can make room for. */
  static CompletableFuture<Boolean> exceedsBond(
      NetworkClient network, int senderZone, PaymentResult result) {
    Predicate<LedgerHead> isAboveBond =
        head ->
            head.hasZone(senderZone)
                && Int128.of(result.payment().amount()).compareTo(head.getZone(senderZone).bond())
                    > 0;
    // A bond only rises, so an old head can show that the amount fits.
    return result.reason() == AbandonReason.NET_DEBIT_CAP
            && network.getVerifier().findHead().map(isAboveBond::test).orElse(true)
        ? network
            .fetchHeadFromZone(senderZone, PaymentExecutor.TIMEOUT)
            .thenApply(isAboveBond::test)
        : CompletableFuture.completedFuture(false);
  }
}
