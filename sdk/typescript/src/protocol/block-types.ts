// A zone's blocks, as the feed serves them and docs/formats.txt lists them.
import { address } from '../encoding/address.js';
import {
  type Codec,
  encode,
  FORMAT_VERSION,
  list,
  optional,
  rejectValue,
  struct,
  union,
  type ValueOf,
} from '../encoding/codec.js';
import { bool, hash, type Hex, int128, u32, u64 } from '../encoding/primitives.js';
import { requireEqual } from '../errors.js';
import {
  Books,
  CreditOpening,
  RefusalReason,
  SignedHeader,
  SignedTransfer,
  StateOpening,
  SumNode,
} from './channel-types.js';
import { findTransferSigner } from './grant-rules.js';
import { GrantChain, GrantRevocation, PolicyOrder } from './grant-types.js';
import {
  computeTransferId,
  hashCreditLeaf,
  hashCreditState,
  hashDebitLeaf,
  hashRefusalLeaf,
  hashState,
} from './hashes.js';
import { hashBytes, Tag } from './messages.js';
import { Revocation } from './signing.js';

const Multiproof = struct({ indices: list(u32), siblings: list(hash) });

const Credited = struct({
  channel: address,
  sourceId: hash,
  amount: u64,
  reclaimed: optional(struct({ recipientZone: u32, linkSequence: u64 })),
});

const LedgerEvent = union('type', {
  credited: Credited,
  exit_updated: struct({
    channel: address,
    debitTotal: int128,
    creditTotal: int128,
    openedSequence: u64,
    provenSequence: u64,
  }),
  exit_paid: struct({ channel: address, amount: int128, paidTotal: int128, depositTotal: int128 }),
  books_settled: struct({ zone: u32, height: u64 }),
  withdrawal_accepted: struct({ zone: u32, linkSequence: u64 }),
  link_closed: struct({ zone: u32, senderZone: u32 }),
  delivered: struct({ zone: u32, recipientZone: u32, linkSequence: u64 }),
  payment_delivered: struct({ channel: address, transferId: hash, amount: u64, asDeposit: bool }),
});

/** One change to a zone's state. */
export const BlockEntry = union(
  'type',
  {
    debit: struct({ transfer: SignedTransfer, opening: StateOpening, linkSequence: u64 }),
    credit: struct({ transfer: SignedTransfer, linkSequence: u64, opening: CreditOpening }),
    ledger_credit: struct({ event: Credited, opening: CreditOpening }),
    refusal: struct({ transferId: hash, expiresAt: u64, reason: RefusalReason }),
    arrival: struct({ source: SignedHeader, proof: Multiproof }),
    confirmation: struct({
      segment: struct({
        block: SignedHeader,
        proof: Multiproof,
        firstLinkSequence: u64,
        credits: list(struct({ transferId: hash, creditStateHash: hash })),
      }),
    }),
    ledger_notice: struct({ event: LedgerEvent }),
    checkpoint: struct({ nextEpoch: u64, titlesRoot: SumNode, books: Books }),
    state_digest: struct({ rulesVersion: u32, digest: hash }),
    delegate_revoked: struct({ revocation: Revocation }),
    granted: struct({ grants: GrantChain }),
    grant_revoked: struct({ revocation: GrantRevocation }),
    policy_set: struct({ order: PolicyOrder }),
  },
  {
    debit: 1,
    credit: 2,
    ledger_credit: 3,
    refusal: 4,
    arrival: 5,
    confirmation: 6,
    ledger_notice: 7,
    checkpoint: 8,
    state_digest: 16,
    delegate_revoked: 17,
    granted: 18,
    grant_revoked: 19,
    policy_set: 20,
  },
);
export type BlockEntry = ValueOf<typeof BlockEntry>;

/** In binary, a same-zone credit is this byte and its opening. Its transfer is that of the debit before it. */
const SHORT_CREDIT_VARIANT = 0;

const BlockEntries: Codec<readonly BlockEntry[]> = {
  ...list(BlockEntry),
  read(reader) {
    const entries: BlockEntry[] = [];
    for (let count = reader.readUint32(); count > 0; count--) {
      if (reader.peekByte() !== SHORT_CREDIT_VARIANT) {
        entries.push(BlockEntry.read(reader));
        continue;
      }
      reader.readByte();
      const previous = entries.at(-1);
      if (previous?.type !== 'debit') rejectValue('a debit before a short credit', previous?.type);
      const opening = CreditOpening.read(reader);
      entries.push({ type: 'credit', transfer: previous.transfer, linkSequence: 0n, opening });
    }
    return entries;
  },
};

export const FeedPage = struct({
  blocks: list(struct({ signedHeader: SignedHeader, entries: BlockEntries })),
});
export type FeedPage = ValueOf<typeof FeedPage>;

/** Returns the Merkle leaf of `entry`, after checking the opening and the grants that it covers only by hash. */
export function hashEntryLeaf(entry: BlockEntry): Hex {
  switch (entry.type) {
    case 'debit': {
      const { terms } = entry.transfer;
      findTransferSigner(entry.transfer);
      requireEqual('next_state_hash', terms.nextStateHash, hashState(terms, entry.opening));
      return hashDebitLeaf(computeTransferId(terms), entry.linkSequence);
    }
    case 'credit': {
      const { recipient: channel, amount } = entry.transfer.terms;
      findTransferSigner(entry.transfer);
      const sourceId = computeTransferId(entry.transfer.terms);
      return hashCreditLeaf(sourceId, hashCreditState({ channel, sourceId, amount, opening: entry.opening }));
    }
    case 'ledger_credit':
      return hashCreditLeaf(
        entry.event.sourceId,
        hashCreditState({ ...entry.event, opening: entry.opening }),
      );
    case 'refusal':
      return hashRefusalLeaf(entry.transferId, entry.reason);
    default:
      return hashBytes(encode(BlockEntry, entry, [Tag.ENTRY_LEAF, FORMAT_VERSION]));
  }
}
