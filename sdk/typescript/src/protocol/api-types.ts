// The bodies of the HTTP API that are not evidence, as docs/schemas.json lists them.
import { address } from '../encoding/address.js';
import { enumeration, list, optional, struct, union, type ValueOf } from '../encoding/codec.js';
import { bool, hash, int128, text, u32, u64 } from '../encoding/primitives.js';
import { CreditRecord, DebitEvidence, Receipt, Refusal, StateRecord, Totals } from './channel-types.js';

export const ErrorCode = enumeration([
  'malformed',
  'request_too_large',
  'wrong_network',
  'wrong_zone',
  'bad_signature',
  'invalid_recipient',
  'expiry_too_far',
  'unknown_channel',
  'unknown_prior_state',
  'unauthorized',
  'not_found',
  'not_leader',
  'overloaded',
  'unavailable',
  'transfer_refused',
  'claim_rejected',
  'unknown_grant',
  'grant_ended',
  'sequence_taken',
  'order_rejected',
  'not_enabled',
  'incomplete_split',
]);
export type ErrorCode = ValueOf<typeof ErrorCode>;

export const ErrorBody = struct({
  code: ErrorCode,
  message: text,
  outcomeKnown: bool,
  retryAfterMillis: u32,
  leaderUrl: optional(text),
  zoneTime: optional(u64),
});
export type ErrorBody = ValueOf<typeof ErrorBody>;

export const Outcome = union('status', {
  final: struct({ receipt: Receipt }),
  pending: struct({ debit: DebitEvidence }),
  withdrawal: struct({ debit: DebitEvidence }),
  reclaimed: struct({ debit: DebitEvidence }),
  refused: Refusal,
  conflict: struct({ winner: DebitEvidence }),
  error: struct({ error: ErrorBody }),
  delivered: struct({ debit: DebitEvidence }),
});
export type Outcome = ValueOf<typeof Outcome>;

export const IndexedOutcome = struct({ index: u32, outcome: Outcome });

export const ChannelView = struct({
  channel: address,
  sequence: u64,
  stateHash: hash,
  creditSequence: u64,
  creditHash: hash,
  totals: Totals,
  balance: int128,
  exiting: bool,
  blockHeight: u64,
  zoneTime: u64,
});
export type ChannelView = ValueOf<typeof ChannelView>;

// Pages are read in binary, where field names do not matter, so both chains use `records`.
export const StatePage = struct({ records: list(StateRecord), headSequence: u64 });
export const CreditPage = struct({ records: list(CreditRecord), headSequence: u64 });

export const ClaimResult = struct({
  status: enumeration(['queued', 'done', 'rejected', 'queue_full', 'expired']),
  message: text,
});
export const AccountView = struct({ balance: int128 });
export const DepositView = struct({ id: hash, includedAt: u64 });
export const WithdrawalView = struct({ includedAt: u64, paid: bool });
