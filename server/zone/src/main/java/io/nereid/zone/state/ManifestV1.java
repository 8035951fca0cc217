package io.nereid.zone.state;

import io.nereid.protocol.block.Books;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The frozen layout of a {@link StateSnapshot.Manifest} of the first release. */
record ManifestV1(
    ChainHead head,
    long entryCount,
    long debitCount,
    int channelCount,
    Books books,
    List<Link> links,
    List<OutflowWindow.Minimum> outflowMinima,
    Hash titleSeed,
    Int128 netDebitCap,
    @Nullable SignedLedgerHeader epochHeader,
    int unreleasedBlockCount) {
  record Link(long confirmedCount, long reclaimedCount) {}

  StateSnapshot.Manifest toManifest() {
    List<ZoneState.LinkProgress> progress =
        links.stream()
            .map(
                link ->
                    new ZoneState.LinkProgress(link.confirmedCount, link.reclaimedCount, 0, false))
            .toList();
    return new StateSnapshot.Manifest(
        ExecutionRules.V1.getVersion(),
        new ZoneState.Summary(
            head, entryCount, debitCount, channelCount, books, progress, outflowMinima),
        titleSeed,
        netDebitCap,
        epochHeader,
        unreleasedBlockCount,
        0);
  }
}
