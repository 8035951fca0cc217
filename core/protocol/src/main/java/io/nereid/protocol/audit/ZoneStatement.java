package io.nereid.protocol.audit;

import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.LedgerHead;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One zone's part of an {@link AuditProof}.
 *
 * @param heads present if two watchtowers attest that the zone is down at {@code position}
 * @param absenceSigner the watchtower that found a sealed zone unavailable. It signs {@code exits}
 *     too, so that nobody without a key can replace a failing statement with this one.
 */
public record ZoneStatement(
    ZonePosition position,
    ExitAttestation exits,
    @Nullable List<HeadAttestation> heads,
    ExitAttestation.@Nullable Signer absenceSigner) {
  public ZoneStatement(ZonePosition position, ExitAttestation exits) {
    this(position, exits, null, null);
  }

  public ZoneStatement signAbsence(SigningKey key, int zone, LedgerHead ledger) {
    return new ZoneStatement(
        position,
        exits,
        heads,
        new ExitAttestation.Signer(
            key.getPublicKey(),
            key.sign(Domain.ABSENCE_ATTESTATION, exits.toMessage(zone, ledger))));
  }

  /** Returns whether a watchtower of any zone signed the absence, since this one's may be lost. */
  public boolean isAbsenceSigned(int zone, LedgerHead ledger, LedgerHead latestLedger) {
    ExitAttestation.Signer signer = absenceSigner;
    return signer != null
        && IntStream.range(0, ledger.getZoneCount())
            .anyMatch(other -> signer.findSlot(other, ledger, latestLedger).isPresent())
        && signer
            .key()
            .verify(Domain.ABSENCE_ATTESTATION, exits.toMessage(zone, ledger), signer.signature());
  }
}
