// The watchtowers' signatures in an audit proof.
import type { Hex } from '../encoding/primitives.js';
import { requireEvidence } from '../errors.js';
import { verifySignature } from './ed25519.js';
import { type AuditProof, DisputeSummary, ExitAttestation, LedgerHeader } from './ledger-types.js';
import { encodeMessage, hashMessage, Tag } from './messages.js';

/** Requires a watchtower's signature of each zone's comparison of its payouts. The heads must be verified. */
export async function verifyExitAttestations(proof: AuditProof, ledgerKey: Hex): Promise<void> {
  const { epoch, ledger, latestLedger } = proof;
  const heads = [ledger, latestLedger];
  await Promise.all(heads.map((head) => verifyDisputes(head, ledgerKey)));
  await Promise.all(
    proof.zones.map(async ({ position, exits }, zone) => {
      const message = `exits of zone ${zone} is not signed by one of its watchtowers for epoch ${epoch}`;
      const { signer } = exits;
      if (!signer) {
        const hasPayouts = ledger.summary.zones[zone]?.exitPayoutsPaid !== 0n;
        requireEvidence(position.type === 'unavailable' || !hasPayouts || !latestLedger.disputes, message);
        return;
      }
      const slots = heads.flatMap((head) => head.disputes?.summary.zones[zone]?.slots ?? []);
      const attestation = { networkId: ledger.signedHeader.header.networkId, zone, epoch, ...exits };
      const signed = encodeMessage(Tag.EXIT_ATTESTATION, ExitAttestation, attestation);
      requireEvidence(
        slots.some(({ key }) => key === signer.key) &&
          (await verifySignature(signer.key, signed, signer.signature)),
        message,
      );
    }),
  );
}

async function verifyDisputes(
  { signedHeader: { header }, disputes }: AuditProof['ledger'],
  ledgerKey: Hex,
): Promise<void> {
  if (!disputes) return;
  const message = encodeMessage(Tag.DISPUTE_SUMMARY, DisputeSummary, disputes.summary);
  requireEvidence(
    disputes.summary.headerHash === hashMessage(Tag.LEDGER_HEADER, LedgerHeader, header) &&
      (await verifySignature(ledgerKey, message, disputes.signature)),
    `disputes is not signed for ledger block ${header.height}`,
  );
}
