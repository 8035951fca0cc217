package io.nereid.protocol.api;

import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Receipt;
import java.util.List;

/**
 * A transfer that the ledger may deliver. A credit or a ledger event with its id proves its terms.
 *
 * @param signedAt the time of the block of the payer's zone, in Unix milliseconds
 */
public record IncomingTransfer(Transfer terms, long signedAt) {
  /** The answer to {@code GET /v1/incoming-transfers/{address}}. */
  public record Matches(List<IncomingTransfer> transfers, List<Receipt> receipts) {}

  public static IncomingTransfer of(DebitEvidence debit) {
    return new IncomingTransfer(debit.terms(), debit.inclusion().header().time());
  }

  public Hash computeId() {
    return terms.computeId();
  }
}
