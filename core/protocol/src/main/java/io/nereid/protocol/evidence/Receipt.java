package io.nereid.protocol.evidence;

import io.nereid.protocol.channel.Transfer;

/** Proof that a payment is final. Payer and payee share it; it shows neither one's totals. */
public record Receipt(DebitEvidence debit, Countersignature credit) {
  public Transfer terms() {
    return debit.terms();
  }
}
