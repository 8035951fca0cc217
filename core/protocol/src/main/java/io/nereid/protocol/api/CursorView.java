package io.nereid.protocol.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.nereid.protocol.block.LinkTotals;
import io.nereid.protocol.core.Int128;
import java.util.List;

/**
 * The ledger's cursors of one zone at block {@code height}.
 *
 * @param nextWithdrawalSequence the lowest withdrawal that the ledger has not accepted
 * @param links by peer zone
 */
public record CursorView(int zone, long height, long nextWithdrawalSequence, List<Link> links) {
  /**
   * The cursors of the links to and from one peer.
   *
   * @param totals what the zone has signed as sent to the peer and as received from it
   * @param peerReceivedCount what the peer's books show as received from the zone
   * @param provenCount the transfers to the peer up to this one are in its books or were filed
   * @param peerNettedCount the transfers from the peer up to this one have become its debt
   * @param unsettled what the zone owes to the peer, but its slice and bond cannot cover yet
   */
  public record Link(
      LinkTotals totals,
      long peerReceivedCount,
      long provenCount,
      long peerNettedCount,
      Int128 unsettled) {
    /** A field of {@code /v1} since the first release. The ledger now delivers instead. */
    @JsonProperty("reclaimable")
    public boolean reclaimable() {
      return false;
    }

    /** A field of {@code /v1} since the first release: the first transfer that is not proven. */
    @JsonProperty("next_reclaim_sequence")
    public long nextReclaimSequence() {
      return provenCount + 1;
    }
  }
}
