package io.nereid.zone.state;

import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The frozen layout of a {@link ZoneBatch} in the logs of the second and third releases. */
public record BatchV2(
    int zone,
    int generation,
    int rulesVersion,
    long time,
    Hash seed,
    long releasedHeight,
    Int128 netDebitCap,
    @Nullable SignedLedgerHeader epochHeader,
    Batch.@Nullable LedgerUpdate ledgerUpdate,
    List<Integer> downLinks,
    List<DebitSegment> arrivals,
    List<CreditSegment> confirmations,
    List<Submission> submissions,
    List<Batch.Refusal> refusals,
    List<Revocation> revocations) {
  public ZoneBatch toZoneBatch() {
    return new ZoneBatch(
        zone,
        generation,
        new Batch(
            rulesVersion,
            time,
            seed,
            releasedHeight,
            netDebitCap,
            epochHeader,
            ledgerUpdate,
            downLinks,
            arrivals,
            confirmations,
            submissions,
            refusals,
            revocations,
            List.of()));
  }
}
