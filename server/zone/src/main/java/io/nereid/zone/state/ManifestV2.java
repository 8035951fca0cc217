package io.nereid.zone.state;

import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import org.jspecify.annotations.Nullable;

/** The frozen layout of a {@link StateSnapshot.Manifest} of the second and third releases. */
record ManifestV2(
    int rulesVersion,
    ZoneState.Summary summary,
    Hash titleSeed,
    Int128 netDebitCap,
    @Nullable SignedLedgerHeader epochHeader,
    int unreleasedBlockCount) {
  StateSnapshot.Manifest toManifest() {
    return new StateSnapshot.Manifest(
        rulesVersion, summary, titleSeed, netDebitCap, epochHeader, unreleasedBlockCount, 0);
  }
}
