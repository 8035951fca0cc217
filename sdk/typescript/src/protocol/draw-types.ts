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

/** No state before `terms` pays the reference. Only the zone can decrypt the opening. */
const UnpaidDraw = struct({
  terms: Transfer,
  encryptedOpening: byteString,
  blockTime: u64,
  proof: struct({ generation: u32, signature }),
});
export type UnpaidDraw = ValueOf<typeof UnpaidDraw>;

/** The message that the zone signs for an `UnpaidDraw`. */
export const UnpaidDrawTerms = struct({ transferId: hash, blockTime: u64, nonce: hash });

export const PreparedDraw = union('status', { paid: struct({ outcome: Outcome }), unpaid: UnpaidDraw });
export type PreparedDraw = ValueOf<typeof PreparedDraw>;

export const Draw = struct({ transfer: SignedTransfer, encryptedOpening: byteString });
export type Draw = ValueOf<typeof Draw>;

/** The message that the grantee signs for a `GrantQuery`. */
export const GrantQueryTerms = struct({ grantId: hash });
export const GrantQuery = struct({ grants: GrantChain, signature });

/** No signature covers it. The figures of the period are 0 unless the grant is active. */
export const GrantStatusView = struct({
  state: enumeration(['not_logged', 'active', 'expired', 'exited', 'ended', 'zone_sealed']),
  periodStart: u64,
  spent: u64,
  remainder: u64,
  blockTime: u64,
});
export type GrantStatusView = ValueOf<typeof GrantStatusView>;
