// A payee's requests under its mandate or hold, and the zone's answers (docs/protocol.md).
import { enumeration, struct, union, type ValueOf } from '../encoding/codec.js';
import { byteString, hash, positiveU64, signature, u32, u64 } from '../encoding/primitives.js';
import { Outcome } from './api-types.js';
import { referenceText, SignedTransfer, Transfer } from './channel-types.js';
import { GrantChain } from './grant-types.js';

const requestFields = { amount: positiveU64, reference: referenceText, nonce: hash };

/** The message that the grantee signs for a `DrawRequest`. */
export const DrawRequestTerms = struct({ grantId: hash, ...requestFields });
export const DrawRequest = struct({ grants: GrantChain, ...requestFields, signature });
export type DrawRequest = ValueOf<typeof DrawRequest>;

/** The signature of the zone's key of `generation`. */
const AnswerProof = struct({ generation: u32, signature });
export type AnswerProof = ValueOf<typeof AnswerProof>;

/** No state before `terms` pays the reference. Only the zone can decrypt the opening. */
const UnpaidDraw = struct({
  terms: Transfer,
  encryptedOpening: byteString,
  blockTime: u64,
  proof: AnswerProof,
});
export type UnpaidDraw = ValueOf<typeof UnpaidDraw>;

/** The message that the zone signs for an `UnpaidDraw`. */
export const UnpaidDrawTerms = struct({ transferId: hash, blockTime: u64, nonce: hash });

/** The grant has ended for good, and the grantee has neither signed nor received a payment of the reference. */
const EndedDraw = struct({ blockTime: u64, proof: AnswerProof });
export type EndedDraw = ValueOf<typeof EndedDraw>;

/** The message that the zone signs for an `EndedDraw`. */
export const EndedDrawTerms = struct({
  grantId: hash,
  reference: referenceText,
  blockTime: u64,
  nonce: hash,
});

export const PreparedDraw = union('status', {
  paid: struct({ outcome: Outcome }),
  unpaid: UnpaidDraw,
  ended: EndedDraw,
});
export type PreparedDraw = ValueOf<typeof PreparedDraw>;

export const Draw = struct({ transfer: SignedTransfer, encryptedOpening: byteString });
export type Draw = ValueOf<typeof Draw>;

/** The message that the grantee signs for a `GrantQuery`. */
export const GrantQueryTerms = struct({ grantId: hash, nonce: hash });
export const GrantQuery = struct({ grants: GrantChain, nonce: hash, signature });
export type GrantQuery = ValueOf<typeof GrantQuery>;

/** The figures of the period are 0 unless the grant is active. */
export const GrantStatusView = struct({
  state: enumeration(['not_logged', 'active', 'expired', 'exited', 'ended', 'zone_sealed']),
  periodStart: u64,
  spent: u64,
  remainder: u64,
  blockTime: u64,
});
export type GrantStatusView = ValueOf<typeof GrantStatusView>;

export const SignedGrantStatus = struct({ status: GrantStatusView, proof: AnswerProof });
export type SignedGrantStatus = ValueOf<typeof SignedGrantStatus>;

/** The message that the zone signs for a `SignedGrantStatus`. */
export const GrantStatusTerms = struct({ grantId: hash, status: GrantStatusView, nonce: hash });
