package io.nereid.merchant.leader;

import io.nereid.client.References;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.wallet.AsyncWallet;
import io.nereid.client.wallet.PaymentLookup;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.merchant.store.OutgoingPayment;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneDisputes;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the outcomes of queued payments once the channel's zone is sealed and can sign none. Owned
 * by the wallet's event loop.
 *
 * @param watchtowers a reader whose answers reflect every final transfer
 */
record SealedPayments(AsyncWallet wallet, ChannelReader watchtowers, ZoneMonitor zone) {
  static final String REASON = "zone_sealed";

  /** Returns {@code payment} with its new status. */
  CompletableFuture<OutgoingPayment> resolvePayment(OutgoingPayment payment) {
    return wallet
        .getPayment(payment.recipient(), payment.reference(), PaymentExecutor.TIMEOUT)
        .exceptionally(_ -> new PaymentLookup(PaymentResult.Status.UNKNOWN, REASON, null, null))
        .thenCompose(
            lookup ->
                lookup.debit() == null
                    ? proveUnpaid(payment)
                        .thenApply(
                            isUnpaid ->
                                payment.withOutcome(
                                    isUnpaid ? OutgoingPayment.Status.FAILED : payment.status(),
                                    REASON,
                                    payment.transferId()))
                    : CompletableFuture.completedFuture(
                        applyDebit(payment, lookup.status(), lookup.debit())));
  }

  private static OutgoingPayment applyDebit(
      OutgoingPayment payment, PaymentResult.Status status, DebitEvidence debit) {
    return debit.terms().amount() == payment.amount()
        ? PaymentExecutor.applyDebit(payment, status, debit)
        : payment.withOutcome(OutgoingPayment.Status.FAILED, "reference_conflict", null);
  }

  /**
   * Only attested books end the chain: after the fallback, a payee may still prove a later debit.
   */
  private CompletableFuture<Boolean> proveUnpaid(OutgoingPayment payment) {
    LedgerHead head = zone.findFrozenHead();
    ZoneDisputes disputes = head == null ? null : head.getDisputes(wallet.getAddress().zone());
    if (disputes == null || disputes.frozenAt() == disputes.fallbackAt()) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Boolean> isUnpaid = CompletableFuture.completedFuture(true);
    for (String spelling : References.listSpellings(payment.reference())) {
      isUnpaid =
          isUnpaid.thenCombine(
              watchtowers.findPayment(payment.recipient(), spelling, 1, PaymentExecutor.TIMEOUT),
              (isAbsent, page) -> isAbsent && page.records().isEmpty());
    }
    return isUnpaid.exceptionally(_ -> false);
  }
}
