import { sha256 } from '@noble/hashes/sha2.js';
import { hexToBytes } from '@noble/hashes/utils.js';
import { type Address, address } from '../encoding/address.js';
import { encodeHex } from '../encoding/bytes.js';
import { encode, FORMAT_VERSION, struct } from '../encoding/codec.js';
import { hash, type Hex, int128, u64 } from '../encoding/primitives.js';
import { requireEqual, requireEvidence } from '../errors.js';
import {
  Books,
  CreditState,
  EXTENDED_VERSION,
  type Inclusion,
  isExtended,
  RefusalReason,
  StateOpening,
  type TitleProof,
  Transfer,
  transferExtensionFields,
  transferPrefixFields,
  transferSuffixFields,
} from './channel-types.js';
import { Genesis } from './ledger-types.js';
import { hashBytes, hashMessage, Tag } from './messages.js';

const TITLE_NODE_VERSION = 2;

const stateFields = { ...transferPrefixFields, ...transferSuffixFields, opening: StateOpening };
const State = struct(stateFields);
const ExtendedState = struct({ ...stateFields, ...transferExtensionFields });
const InitialState = struct({ networkId: hash, channel: address });
const DebitLeaf = struct({ id: hash, linkSequence: u64 });
const CreditLeaf = struct({ id: hash, creditStateHash: hash });
const RefusalLeaf = struct({ id: hash, reason: RefusalReason });
const TitleLeaf = struct({ channel: address, title: int128, salt: hash });
const TitleNode = struct({ left: hash, right: hash });

export const computeNetworkId = (genesis: Genesis): Hex => hashMessage(Tag.GENESIS, Genesis, genesis);

export const computeTransferId = (transfer: Transfer): Hex => hashBytes(encode(Transfer, transfer));

export const hashState = (transfer: Omit<Transfer, 'nextStateHash'>, opening: StateOpening): Hex =>
  isExtended(transfer)
    ? hashBytes(encode(ExtendedState, { ...transfer, opening }, [Tag.STATE, EXTENDED_VERSION]))
    : hashMessage(Tag.STATE, State, { ...transfer, opening });

export const hashInitialState = (networkId: Hex, channel: Address): Hex =>
  hashMessage(Tag.INITIAL_STATE, InitialState, { networkId, channel });

export const hashCreditState = (state: CreditState): Hex => hashMessage(Tag.CREDIT_STATE, CreditState, state);

export const hashBooks = (books: Books): Hex => hashMessage(Tag.BOOKS, Books, books);

export const hashDebitLeaf = (id: Hex, linkSequence: bigint): Hex =>
  hashMessage(Tag.DEBIT_LEAF, DebitLeaf, { id, linkSequence });

export const hashCreditLeaf = (id: Hex, creditStateHash: Hex): Hex =>
  hashMessage(Tag.CREDIT_LEAF, CreditLeaf, { id, creditStateHash });

export const hashRefusalLeaf = (id: Hex, reason: RefusalReason): Hex =>
  hashMessage(Tag.REFUSAL_LEAF, RefusalLeaf, { id, reason });

const merkleNodeMessage = new Uint8Array(66);
merkleNodeMessage.set([Tag.MERKLE_NODE, FORMAT_VERSION]);

export const ZERO_HASH: Hex = '00'.repeat(32);

function hashMerkleNode(left: Uint8Array, right: Uint8Array): Uint8Array {
  merkleNodeMessage.set(left, 2);
  merkleNodeMessage.set(right, 34);
  return sha256(merkleNodeMessage);
}

/** Returns the root of the tree of all `leaves`. */
export function computeTreeRoot(leaves: readonly Hex[]): Hex {
  let level: Uint8Array[] = leaves.map((leaf) => hexToBytes(leaf));
  while (level.length > 1) {
    level = level.flatMap((left, index, nodes) => {
      const right = nodes[index + 1];
      return index % 2 === 1 ? [] : [right ? hashMerkleNode(left, right) : left];
    });
  }
  return level[0] ? encodeHex(level[0]) : ZERO_HASH;
}

/** Returns the root that `leaf` and the inclusion's path yield. */
export function computeMerkleRoot(leaf: Hex, { block, index, path }: Inclusion): Hex {
  let width = block.header.entryCount;
  requireEvidence(
    Number.isInteger(index) && index >= 0 && index < width,
    `index ${index} is not below entry_count ${width}`,
  );
  let node: Uint8Array = hexToBytes(leaf);
  let siblingCount = 0;
  for (; width > 1; index >>>= 1, width = (width + 1) >>> 1) {
    if ((index ^ 1) >= width) continue;
    const sibling = path[siblingCount++];
    requireEvidence(sibling?.length === 64, 'the Merkle path lacks a hash');
    const other = hexToBytes(sibling);
    node = (index & 1) === 1 ? hashMerkleNode(other, node) : hashMerkleNode(node, other);
  }
  requireEqual('the length of the Merkle path', path.length, siblingCount);
  return encodeHex(node);
}

/** Returns the root of the tree that the proof's title and path yield. */
export function computeTitlesRoot(proof: TitleProof): Hex {
  requireEvidence(proof.title >= 0n, `title ${proof.title} is negative`);
  let node = hashMessage(Tag.TITLE_LEAF, TitleLeaf, proof);
  let index = proof.index;
  for (const sibling of proof.path) {
    const children = (index & 1) === 1 ? { left: sibling, right: node } : { left: node, right: sibling };
    node = hashBytes(encode(TitleNode, children, [Tag.TITLE_NODE, TITLE_NODE_VERSION]));
    index >>>= 1;
  }
  requireEvidence(index === 0, `index ${proof.index} does not fit a path of ${proof.path.length} nodes`);
  return node;
}
