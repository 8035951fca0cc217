// The messages that a client signs: transfers, deposits, read tokens, delegations and revocations.
import { randomBytes } from '@noble/hashes/utils.js';
import { address } from '../encoding/address.js';
import { encodeHex } from '../encoding/bytes.js';
import { encode, encodeVersioned, optional, struct, type ValueOf } from '../encoding/codec.js';
import { hash, type Hex, publicKey, signature, u64 } from '../encoding/primitives.js';
import { type Submission, type Totals, Transfer } from './channel-types.js';
import type { SigningKey } from './ed25519.js';
import type { GrantChain } from './grant-types.js';
import { hashState } from './hashes.js';
import { DepositOrder } from './ledger-types.js';
import { encodeMessage, hashMessage, Tag } from './messages.js';

export const ReadRequest = struct({ networkId: hash, channel: address, expiresAt: u64 });
export const DelegationTerms = struct({
  networkId: hash,
  channel: address,
  delegate: publicKey,
  expiresAt: u64,
});

/** An owner's permission for another key to read, but not spend from, a channel. */
export const Delegation = struct({ terms: DelegationTerms, signature });
export type Delegation = ValueOf<typeof Delegation>;

const RevocationTerms = struct({ networkId: hash, channel: address, delegate: publicKey });

/** An owner's order that voids every delegation of a channel to one key. */
export const Revocation = struct({ terms: RevocationTerms, signature });
export type Revocation = ValueOf<typeof Revocation>;

const ReadAuthorization = struct({ request: ReadRequest, signature, delegation: optional(Delegation) });

export interface UnsignedSubmission {
  readonly terms: Transfer;
  readonly opening: Submission['opening'];
}

export const generateRandomHex = (byteCount: number): Hex => encodeHex(randomBytes(byteCount));

/** Computes the next state's hash, on which a successor can be built before this is signed. */
export function buildTransfer(
  terms: Omit<Transfer, 'nextStateHash'>,
  totals: Totals,
  salt = generateRandomHex(32),
): UnsignedSubmission {
  const opening = { totals, salt };
  return { terms: { ...terms, nextStateHash: hashState(terms, opening) }, opening };
}

export async function signTransfer(
  key: SigningKey,
  { terms, opening }: UnsignedSubmission,
  grants?: GrantChain,
): Promise<Submission> {
  return {
    transfer: { terms, signature: await key.sign(encode(Transfer, terms)), ...(grants && { grants }) },
    opening,
  };
}

export const computeDepositId = (order: DepositOrder): Hex =>
  hashMessage(Tag.DEPOSIT_ORDER, DepositOrder, order);

const DatedOrder = struct({ orderId: hash, signedAt: u64 });

/** Signs an order so that the ledger admits it only shortly after block `signedAt`, and never after a rejection. */
export const signDatedOrder = (key: SigningKey, orderId: Hex, signedAt: bigint): Promise<Hex> =>
  key.sign(encodeMessage(Tag.DATED_ORDER, DatedOrder, { orderId, signedAt }));

export async function signDelegation(key: SigningKey, terms: Delegation['terms']): Promise<Delegation> {
  return { terms, signature: await key.sign(encodeMessage(Tag.DELEGATION, DelegationTerms, terms)) };
}

export async function signRevocation(key: SigningKey, terms: Revocation['terms']): Promise<Revocation> {
  return { terms, signature: await key.sign(encodeMessage(Tag.REVOCATION, RevocationTerms, terms)) };
}

/** Returns the value of the `Authorization` header. */
export async function signReadRequest(
  key: SigningKey,
  request: ValueOf<typeof ReadRequest>,
  delegation?: Delegation,
): Promise<string> {
  const signature = await key.sign(encodeMessage(Tag.READ_REQUEST, ReadRequest, request));
  return `Nereid ${encodeHex(encodeVersioned(ReadAuthorization, { request, signature, delegation }))}`;
}

const ServiceTokenTerms = struct({ networkId: hash, key: publicKey, expiresAt: u64 });
const ServiceToken = struct({ terms: ServiceTokenTerms, signature });

/** Returns the value of the `Authorization` header of a compliance key or a feed key. */
export async function signServiceToken(key: SigningKey, networkId: Hex, expiresAt: bigint): Promise<string> {
  const terms = { networkId, key: key.publicKey, expiresAt };
  const signature = await key.sign(encodeMessage(Tag.SERVICE_TOKEN, ServiceTokenTerms, terms));
  return `Nereid-Service ${encodeHex(encodeVersioned(ServiceToken, { terms, signature }))}`;
}
