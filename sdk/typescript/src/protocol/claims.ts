// The claims that a wallet files on the ledger, and the ledger's view of an exit. They travel as JSON.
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

export const Claim = union('type', {
  expiring: struct({ signedAt: u64, claim: OrderClaim }),
  challenge: struct({ channel: address, credit: CreditEvidence }),
  payments: struct({ debits: list(DebitEvidence), receipts: list(Receipt) }),
});
export type Claim = ValueOf<typeof Claim>;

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
