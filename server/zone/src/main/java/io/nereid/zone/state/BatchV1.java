package io.nereid.zone.state;

import io.nereid.protocol.api.Submission;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The frozen layout of a {@link Batch} in the logs of the first release. */
public record BatchV1(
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
    List<Batch.Refusal> refusals) {
  public Batch toBatch() {
    return new Batch(
        ExecutionRules.V1.getVersion(),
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
        List.of(),
        List.of());
  }
}
