// The claims that a wallet files on the ledger, and the ledger's view of an exit.
import { address } from '../encoding/address.js';
import { list, optional, struct, union, type ValueOf } from '../encoding/codec.js';
import { hash, int128, signature, text, u64 } from '../encoding/primitives.js';
import { CreditEvidence, DebitEvidence, Receipt, StateEvidence } from './channel-types.js';
import { DepositClaim } from './ledger-types.js';

export const ExitOrder = struct({ networkId: hash, channel: address });

const OrderClaim = union('type', {
  deposit: DepositClaim,
  exit: struct({
    order: ExitOrder,
    signature,
    state: optional(StateEvidence),
    credit: optional(CreditEvidence),
  }),
});
export type OrderClaim = ValueOf<typeof OrderClaim>;

/** It travels as JSON. */
export const Claim = union('type', { expiring: struct({ signedAt: u64, claim: OrderClaim }) });
export type Claim = ValueOf<typeof Claim>;

export const MAX_CLAIM_PAYMENT_COUNT = 64;

/** A claim that needs no signature. It travels in binary, since 64 receipts in JSON exceed a ledger's limit. */
export const Proof = union(
  'type',
  {
    withdrawal: struct({ debit: DebitEvidence }),
    challenge: struct({
      channel: address,
      state: optional(StateEvidence),
      credit: optional(CreditEvidence),
      unopened: optional(DebitEvidence),
    }),
    payments: struct({ debits: list(DebitEvidence), receipts: list(Receipt) }),
  },
  { withdrawal: 3, challenge: 5, payments: 15 },
);
export type Proof = ValueOf<typeof Proof>;

export const ExitView = struct({
  channel: address,
  /** One of the phases of docs/disputes.md. It begins as `queued` and ends as `paid`. */
  phase: text,
  includedAt: u64,
  blocksUntilDue: optional(u64),
  paidTotal: int128,
  waitingTotal: int128,
});
export type ExitView = ValueOf<typeof ExitView>;
