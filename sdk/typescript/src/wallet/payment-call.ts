import { type CallOptions, Deadline } from '../client/deadline.js';
import type { Hex } from '../encoding/primitives.js';
import { StoreError, TimeoutError } from '../errors.js';
import type { StateRecord, Transfer } from '../protocol/channel-types.js';
import { computeTransferId } from '../protocol/hashes.js';
import { listMemberTerms, type MemberTerms, type Split } from '../protocol/split.js';
import type { Attempt, Attempts } from './attempts.js';
import {
  type DebitedPayment,
  describeRecord,
  type PaymentOutcome,
  type PaymentResult,
  type PaymentTerms,
} from './payment.js';
import { formatPaymentKey } from './references.js';
import { describeSplit } from './split-payment.js';

export interface PaymentRequest extends PaymentTerms {
  /** The reference as the caller wrote it. Absent if it is random, so that no earlier transfer has it. */
  readonly givenReference?: string;
  /** The invoice's expiry, which bounds the transfer's unless a cancellation covers it. */
  readonly expiresAt?: bigint;
  /** The refunded payment, whose amount bounds the sum of its refunds. */
  readonly refundOf?: { readonly id: Hex; readonly amount: bigint };
  /** Divides `amount` among several recipients. */
  readonly split?: Split;
}

export interface CallContext {
  readonly attempts: Attempts;
  readonly onSettled: (call: PaymentCall) => void;
  readonly findConflict: (call: PaymentCall, earlier: Transfer) => Error | undefined;
  readonly getLastFailure: () => Error | undefined;
}

/** One call to pay, from its start until it has a result or its deadline passes. */
export class PaymentCall {
  readonly result: Promise<PaymentResult>;
  readonly key: string;
  /** What the request determines of its transfer, or of each transfer of its split. */
  readonly members: readonly MemberTerms[];
  /** The transfers that this call signed. */
  readonly ownAttempts: Attempt[] = [];
  isSettled = false;
  /** Whether its verdict waits for `cancelEarlierTransfers`, or has had its answer. */
  cancellation: 'needed' | 'answered' | undefined;
  /** Kept because a resolved attempt leaves the wallet's list, possibly before this call has read its debit. */
  readonly #earlierAttempts: readonly Attempt[];
  /** By index, the outcomes of the split's transfers. */
  #parts: [DebitedPayment, ...(DebitedPayment | undefined)[]] | undefined;
  #knownOutcome: PaymentOutcome | undefined;
  #resolve!: (result: PaymentResult) => void;
  #reject!: (error: unknown) => void;
  readonly #deadline: Deadline;

  constructor(
    readonly request: PaymentRequest,
    { timeoutMillis, signal }: CallOptions & { timeoutMillis: number },
    private readonly context: CallContext,
  ) {
    const { recipient, amount, reference, split } = request;
    this.key = formatPaymentKey(request);
    this.members = split ? listMemberTerms(split) : [{ recipient, amount, reference }];
    this.#earlierAttempts = context.attempts.listSent(this.key);
    this.result = new Promise((resolve, reject) => {
      this.#resolve = resolve;
      this.#reject = reject;
    });
    this.#deadline = new Deadline(timeoutMillis, signal);
    const onDeadline = () => {
      const cause = context.getLastFailure();
      this.interrupt(new TimeoutError(`timed out or aborted${cause ? `: ${cause.message}` : ''}`, { cause }));
    };
    if (this.#deadline.signal.aborted) onDeadline();
    this.#deadline.signal.addEventListener('abort', onDeadline);
  }

  /**
   * Takes a verified and stored record. A pending one becomes the result only if nothing better follows.
   * The first transfer of a split precedes the others.
   */
  acceptRecord(record: StateRecord, id: Hex = computeTransferId(record.state.debit.transfer.terms)): void {
    const duplicate = !this.ownAttempts.some((attempt) => attempt.isTransferOf(record));
    let outcome = describeRecord(record, duplicate, id);
    if (this.request.split) {
      const parts = (this.#parts ??= [outcome]);
      const index = record.state.debit.transfer.terms.split?.index ?? 0;
      // A poll that began before a part became final may end after it.
      if ((parts[index]?.status ?? 'pending') === 'pending') parts[index] = outcome;
      outcome = describeSplit(this.request.split, parts);
    }
    if (outcome.status === 'pending') this.expectOutcome(outcome);
    else this.settle(outcome);
  }

  /** Sets the result of an interruption. */
  expectOutcome(outcome: PaymentOutcome): void {
    this.#knownOutcome = outcome;
  }

  /** Ends the call with what is known so far. */
  interrupt(cause: unknown): void {
    // `unknown` would attribute this call's amount to the earlier transfer.
    const [earlier] = this.#knownOutcome ? [] : this.context.attempts.listSent(this.key);
    const conflict = earlier && this.context.findConflict(this, earlier.terms);
    if (conflict) this.reject(conflict);
    else this.settle(this.#knownOutcome ?? { status: this.mayBePaid() ? 'unknown' : 'not_sent', cause });
  }

  settle(outcome: PaymentOutcome): void {
    const { recipient, amount, reference } = this.request;
    if (this.#finish()) this.#resolve({ recipient, amount, reference, ...outcome });
  }

  /** Throws `error` to the caller, unless a status describes the case. */
  fail(error: unknown): void {
    if (error instanceof StoreError || this.#knownOutcome || this.mayBePaid()) this.interrupt(error);
    else this.reject(error);
  }

  reject(error: unknown): void {
    if (this.#finish()) this.#reject(error);
  }

  /** Whether a transfer of this wallet has paid the reference, or still may. */
  mayBePaid(): boolean {
    return [...this.ownAttempts, ...this.#earlierAttempts, ...this.context.attempts.listSent(this.key)].some(
      ({ state }) => state === 'sent' || state === 'debited',
    );
  }

  #finish(): boolean {
    if (this.isSettled) return false;
    this.isSettled = true;
    this.#deadline.dispose();
    this.context.onSettled(this);
    return true;
  }
}
