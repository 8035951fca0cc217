package io.nereid.client.wallet;

import io.nereid.protocol.core.Backports;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.ledger.Claim;
import java.util.List;
import java.util.function.Function;

/** Packs proofs of payments into as few ledger claims as possible. */
final class PaymentClaims {
  private PaymentClaims() {}

  static List<Claim> packDebits(List<DebitEvidence> debits) {
    return pack(debits, part -> new Claim.Payments(part, List.of()));
  }

  static List<Claim> packReceipts(List<Receipt> receipts) {
    return pack(receipts, part -> new Claim.Payments(List.of(), part));
  }

  private static <T> List<Claim> pack(List<T> proofs, Function<List<T>, Claim> factory) {
    return Backports.partition(proofs, Claim.Payments.MAX_PAYMENTS).stream().map(factory).toList();
  }
}
