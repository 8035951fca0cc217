// The watchtowers' signatures in an audit proof.
import type { Hex } from '../encoding/primitives.js';
import { requireEvidence } from '../errors.js';
import { verifySignature } from './ed25519.js';
import {
  type AuditProof,
  DisputeSummary,
  ExitAttestation,
  HeadAttestation,
  LedgerHeader,
  type ZoneStatement,
} from './ledger-types.js';
import { encodeMessage, hashMessage, Tag } from './messages.js';

/** Slots that must attest a zone without a checkpoint. Two have synced each released block. */
const HEAD_QUORUM = 2;

type Signer = NonNullable<ZoneStatement['absenceSigner']>;

/** Verifies the watchtowers' signatures in each zone's statement. The ledger's heads must be verified. */
export async function verifyAttestations(proof: AuditProof, ledgerKey: Hex): Promise<void> {
  await Promise.all([proof.ledger, proof.latestLedger].map((head) => verifyDisputes(head, ledgerKey)));
  await Promise.all(
    proof.zones.flatMap((statement, zone) =>
      [verifyExits, verifyAbsence, verifyHeads].map((verify) => verify(proof, statement, zone)),
    ),
  );
}

async function verifyExits(
  proof: AuditProof,
  { position, exits }: ZoneStatement,
  zone: number,
): Promise<void> {
  const { signer } = exits;
  const hasPayouts = proof.ledger.summary.zones[zone]?.exitPayoutsPaid !== 0n;
  const message = encodeMessage(Tag.EXIT_ATTESTATION, ExitAttestation, {
    ...getSubject(proof, zone),
    ...exits,
  });
  requireEvidence(
    signer
      ? findSlot(proof, zone, signer) !== undefined &&
          (await verifySignature(signer.key, message, signer.signature))
      : position.type === 'unavailable' || !hasPayouts || !proof.latestLedger.disputes,
    `exits of zone ${zone} is not signed by one of its watchtowers for epoch ${proof.epoch}`,
  );
}

/** A watchtower of any zone may sign, since this zone's may be lost. */
async function verifyAbsence(proof: AuditProof, statement: ZoneStatement, zone: number): Promise<void> {
  const { position, exits, absenceSigner: signer } = statement;
  if (!signer) return;
  const message = encodeMessage(Tag.ABSENCE_ATTESTATION, ExitAttestation, {
    ...getSubject(proof, zone),
    ...exits,
  });
  requireEvidence(
    position.type === 'unavailable' &&
      proof.zones.some((_, other) => findSlot(proof, other, signer) !== undefined) &&
      (await verifySignature(signer.key, message, signer.signature)),
    `absence_signer of zone ${zone} is not a watchtower's signature for epoch ${proof.epoch}`,
  );
}

async function verifyHeads(
  proof: AuditProof,
  { position, heads }: ZoneStatement,
  zone: number,
): Promise<void> {
  if (!heads) return;
  const lastHeight = position.type === 'latest_block' ? position.block.header.height : 0n;
  const slots = new Set<number>();
  for (const { height, signer } of heads.slice(0, HEAD_QUORUM)) {
    const message = encodeMessage(Tag.HEAD_ATTESTATION, HeadAttestation, {
      ...getSubject(proof, zone),
      height,
    });
    const slot = findSlot(proof, zone, signer);
    if (
      slot !== undefined &&
      height <= lastHeight &&
      (await verifySignature(signer.key, message, signer.signature))
    )
      slots.add(slot);
  }
  requireEvidence(
    (position.type === 'latest_block' || position.type === 'no_block') &&
      heads.length === HEAD_QUORUM &&
      slots.size === HEAD_QUORUM,
    `heads of zone ${zone} are not two of its slots' attestations of block ${lastHeight} for epoch ${proof.epoch}`,
  );
}

function getSubject({ ledger, epoch }: AuditProof, zone: number) {
  return { networkId: ledger.signedHeader.header.networkId, zone, epoch };
}

/** Returns the first slot of `zone` that the signer's key holds in either ledger block. */
function findSlot({ ledger, latestLedger }: AuditProof, zone: number, signer: Signer): number | undefined {
  const slots = [ledger, latestLedger]
    .map((head) => head.disputes?.summary.zones[zone]?.slots.findIndex(({ key }) => key === signer.key) ?? -1)
    .filter((slot) => slot >= 0);
  return slots.length === 0 ? undefined : Math.min(...slots);
}

export async function verifyDisputes(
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
