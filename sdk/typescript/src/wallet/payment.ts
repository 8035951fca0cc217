// The statuses of docs/payments.md.
import type { Debit } from '../client/entries.js';
import type { Hex } from '../encoding/primitives.js';
import type {
  DebitEvidence,
  PaymentEvidence,
  Receipt,
  Refusal,
  RefusalReason,
  StateRecord,
  Transfer,
} from '../protocol/channel-types.js';
import { computeTransferId } from '../protocol/hashes.js';
import type { Split } from '../protocol/split.js';
import type { PaymentKey } from './references.js';

export interface PaymentTerms extends PaymentKey {
  readonly amount: bigint;
}

interface Debited {
  /** The transfer's id. */
  readonly id: Hex;
  readonly debit: DebitEvidence;
  /** True if an earlier call made the payment, and this one moved no money. */
  readonly duplicate: boolean;
  /** Present for a split. `amount` is then its total, and `id`, `debit` and `receipt` are its first part's. */
  readonly split?: Split;
  /** The outcome of each part of `split`. While it is `pending`, some may be missing. */
  readonly parts?: readonly DebitedPayment[];
}

type DebitedOutcome =
  /** Both zones signed. */
  | (Debited & { readonly status: 'final'; readonly receipt: Receipt })
  /** The money left irrevocably, and belongs to the recipient. Its arrival is not confirmed. */
  | (Debited & {
      readonly status: 'pending';
      /** True if it may already be final. False if it was not when the call began. */
      readonly isFinalityUnknown: boolean;
    })
  /** The money left for a ledger account, which the ledger will pay. */
  | (Debited & { readonly status: 'withdrawal' })
  /** Paid, with no receipt: the recipient's zone was sealed, so the ledger pays the recipient. */
  | (Debited & { readonly status: 'delivered' })
  /** An earlier release returned the money, because the recipient's zone was sealed. */
  | (Debited & { readonly status: 'reclaimed' });

export type DebitedPayment = PaymentTerms & DebitedOutcome;

export type AbandonReason =
  | RefusalReason
  | 'grant_ended'
  | 'invoice_expired'
  | 'refund_exceeds_payment'
  | 'recipient_zone_sealed'
  | 'other_channel_open'
  | 'rejected';

/**
 * The reference was not paid when the zone answered, and no transfer of this store can pay it. One that
 * another device has in flight still can.
 */
export interface Abandoned {
  readonly status: 'abandoned';
  readonly reason: AbandonReason;
  /** Present if the zone signed a refusal. */
  readonly evidence?: { readonly transfer: Transfer; readonly refusal: Refusal };
  readonly cause?: Error;
}

/** The money may have moved, or still may. `getPayment` finds out without paying. */
interface Unknown {
  readonly status: 'unknown';
  readonly cause: unknown;
}

/** Nobody had paid the reference when the zone answered, and this store has no transfer for it. */
interface NotFound {
  readonly status: 'not_found';
}

export type PaymentOutcome =
  | DebitedOutcome
  | Abandoned
  | Unknown
  /** This call paid nothing and never will. An earlier call or another device may have paid. */
  | {
      readonly status: 'not_sent';
      /** This channel has not paid and never will, but a silent zone may hold the key's payment. */
      readonly reason?: 'channel_exiting';
      readonly cause: unknown;
    };

/** The result of a call that pays. */
export type PaymentResult = PaymentTerms & PaymentOutcome;

/** The result of `getPayment`. Only a signed payment has an amount. */
export type PaymentStatus = DebitedPayment | (PaymentKey & (NotFound | Unknown));

export interface UnresolvedPayment extends PaymentTerms {
  readonly status: 'unknown' | 'pending';
}

/** Describes the payment of a verified `record`. */
export const describeRecord = (record: StateRecord, duplicate: boolean, id?: Hex): DebitedPayment =>
  describePayment({ ...record, debit: record.state.debit }, duplicate, id);

export function describePayment(
  { debit, status, credit }: PaymentEvidence,
  duplicate: boolean,
  id = computeTransferId(debit.transfer.terms),
): DebitedPayment {
  const { recipient, amount, reference } = debit.transfer.terms;
  const payment = { recipient, amount, reference, id, debit, duplicate };
  if (credit) return { ...payment, status: 'final', receipt: { debit, credit } };
  if (status === 'final' || status === 'pending')
    return { ...payment, status: 'pending', isFinalityUnknown: true };
  return { ...payment, status };
}

/** Describes an earlier payment that a node has just returned. */
export function describeDebit({ record, id, isFinalityUnknown = true }: Debit): DebitedPayment {
  const payment = describeRecord(record, true, id);
  return payment.status === 'pending' ? { ...payment, isFinalityUnknown } : payment;
}
