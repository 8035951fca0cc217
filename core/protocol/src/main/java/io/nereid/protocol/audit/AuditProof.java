package io.nereid.protocol.audit;

import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CheckpointEvidence;
import io.nereid.protocol.ledger.LedgerHead;
import java.util.List;

/**
 * Every zone's signed books at the end of one epoch, with the ledger block of that height. It is
 * the body of {@code GET /v1/audit}, and {@link AuditVerifier} checks it.
 *
 * @param ageBlocks how many blocks {@code latestLedger} is above {@code epoch}
 * @param missing why the server has no newer cut; or lacks a zone; advisory and unsigned
 * @param ledger the ledger block {@code epoch}
 * @param latestLedger the server's newest ledger block. It supplies the zones' keys, because a
 *     rebuilt zone closes the epochs of its outage with a key that was registered after them.
 * @param zones by zone
 */
public record AuditProof(
    int version,
    long epoch,
    long ageBlocks,
    List<String> missing,
    LedgerHead ledger,
    LedgerHead latestLedger,
    List<ZoneStatement> zones) {
  public static final int VERSION = 1;

  public AuditProof {
    Ranges.require("version", version, VERSION, VERSION);
  }

  /** Requires that a title proof's or a title list's {@code checkpoint} is the one in this cut. */
  public void requireCheckpoint(CheckpointEvidence checkpoint) {
    ZonePosition position = new ZonePosition.Checkpoint(checkpoint);
    VerificationException.require(
        zones.stream().anyMatch(zone -> zone.position().equals(position)),
        "block %d of zone %d is not a checkpoint of the cut of epoch %d",
        checkpoint.block().header().height(),
        checkpoint.block().header().zone(),
        epoch);
  }

  public static AuditProof of(
      LedgerHead ledger, LedgerHead latestLedger, List<ZoneStatement> zones, List<String> missing) {
    long epoch = ledger.getHeight();
    return new AuditProof(
        VERSION, epoch, latestLedger.getHeight() - epoch, missing, ledger, latestLedger, zones);
  }
}
