import { sha256 } from '@noble/hashes/sha2.js';
import { type Bytes, encodeHex } from '../encoding/bytes.js';
import { type Codec, encode, FORMAT_VERSION } from '../encoding/codec.js';
import type { Hex } from '../encoding/primitives.js';

/** The first byte of everything that is hashed or signed. */
export const Tag = {
  GENESIS: 0x01,
  TRANSFER: 0x02,
  STATE: 0x03,
  INITIAL_STATE: 0x04,
  CREDIT_STATE: 0x05,
  HOME_KEY: 0x09,
  SPLIT: 0x0b,
  GRANT: 0x0c,
  GRANT_REVOCATION: 0x0d,
  POLICY_ORDER: 0x0e,

  BLOCK_HEADER: 0x10,
  BOOKS: 0x11,
  DEBIT_LEAF: 0x12,
  CREDIT_LEAF: 0x13,
  REFUSAL_LEAF: 0x14,
  ENTRY_LEAF: 0x15,
  MERKLE_NODE: 0x16,
  TITLE_LEAF: 0x17,
  TITLE_NODE: 0x18,
  LEDGER_HEADER: 0x20,
  LEDGER_SUMMARY: 0x21,
  DEPOSIT_ORDER: 0x25,
  EXIT_ORDER: 0x26,
  READ_REQUEST: 0x30,
  DELEGATION: 0x31,
  INVOICE: 0x32,
  REVOCATION: 0x33,
  SEARCH: 0x34,
  DRAW_REQUEST: 0x35,
  PREPARED_DRAW: 0x36,
  GRANT_QUERY: 0x37,
  ENDED_DRAW: 0x38,
  GRANT_STATUS: 0x39,
  DISPUTE_SUMMARY: 0x40,
  EXIT_ATTESTATION: 0x43,
  HEAD_ATTESTATION: 0x44,
  ABSENCE_ATTESTATION: 0x45,
  DATED_ORDER: 0x51,
  TOPOLOGY: 0x70,
  SERVICE_TOKEN: 0x72,
} as const;
export type Tag = (typeof Tag)[keyof typeof Tag];

export function encodeMessage<T>(tag: Tag, codec: Codec<T>, value: T): Bytes {
  return encode(codec, value, [tag, FORMAT_VERSION]);
}

export function hashBytes(bytes: Uint8Array): Hex {
  return encodeHex(sha256(bytes));
}

export function hashMessage<T>(tag: Tag, codec: Codec<T>, value: T): Hex {
  return hashBytes(encodeMessage(tag, codec, value));
}
