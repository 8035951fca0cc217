// The evidence file of docs/payments.md.
import { verifyEvidence } from '../client/channel.js';
import { address } from '../encoding/address.js';
import { list, optional, parseJson, struct } from '../encoding/codec.js';
import { hash, u32 } from '../encoding/primitives.js';
import { InputError, prefixField } from '../errors.js';
import { ChannelEvidence, CreditRecord, StateRecord } from '../protocol/channel-types.js';
import type { Verifier } from '../protocol/verifier.js';
import { SEGMENT_CREDIT_COUNT } from './recent-credits.js';
import type { WalletState } from './wallet-state.js';

/** Version 1 has no `debits`. */
const VERSION = 2;
const EvidenceFile = struct({
  version: u32,
  networkId: hash,
  address,
  evidence: ChannelEvidence,
  credits: optional(list(CreditRecord)),
  debits: optional(list(StateRecord)),
});

/** Only a file with debits has version 2, so that no earlier release can ignore them. */
export async function formatEvidenceFile(state: WalletState): Promise<string> {
  const { records } = await state.loadCredits();
  const { networkId, address, evidence } = state;
  const credits = records.filter((record) => record !== evidence.credit);
  const file = { version: 1, networkId, address, evidence, credits };
  const debits = state.listPendingRecords();
  return JSON.stringify(
    EvidenceFile.toJson(debits.length > 0 ? { ...file, version: VERSION, debits } : file),
    null,
    // Indentation would nearly double a file that must fit in one string.
    credits.length < SEGMENT_CREDIT_COUNT ? 2 : 0,
  );
}

export function parseEvidenceFile(content: string) {
  try {
    const file = parseJson(EvidenceFile, content);
    if (file.version < 1 || file.version > VERSION)
      throw new InputError(`expected 1 to ${VERSION}, got ${file.version}`, 'version');
    return file;
  } catch (error) {
    throw prefixField(error, 'evidence');
  }
}

/** Verifies the whole file, and then stores what is newer than the wallet's own evidence. */
export async function importEvidenceFile(
  content: string,
  state: WalletState,
  verifier: Verifier,
): Promise<void> {
  const file = parseEvidenceFile(content);
  for (const name of ['networkId', 'address'] as const) {
    if (file[name] !== state[name])
      throw new InputError(`expected ${state[name]}, got ${file[name]}`, `evidence.${name}`);
  }
  const parts = await Promise.all(
    [
      ...(file.credits ?? []).map((credit) => ({ credit })),
      ...(file.debits ?? []).map((record) => ({ state: record })),
      file.evidence,
    ].map((evidence) => verifyEvidence(verifier, state.address, evidence)),
  );
  state.addPendingRecords(file.debits ?? []);
  await state.acceptEntries(
    parts.flatMap(({ debits }) => debits),
    parts.flatMap(({ credits }) => credits),
  );
}
