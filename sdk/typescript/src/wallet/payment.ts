import { Deadline, type CallOptions } from '../client/deadline.js';
import type { Address } from '../encoding/address.js';
import type { Hex } from '../encoding/primitives.js';
import { TimeoutError } from '../errors.js';
import type {
  DebitEvidence,
  Receipt,
  Refusal,
  RefusalReason,
  StateRecord,
  Transfer,
} from '../protocol/channel-types.js';

export interface PaymentTerms {
  readonly recipient: Address;
  readonly amount: bigint;
  readonly reference: string;
}

interface Debited {
  /** The transfer's id. */
  readonly id: Hex;
  readonly debit: DebitEvidence;
  /** True if an earlier call made the payment, and this one moved no money. */
  readonly duplicate: boolean;
}

type PaymentOutcome =
  /** Both zones signed. */
  | (Debited & { readonly status: 'final'; readonly receipt: Receipt })
  /** The money left irrevocably. It arrives once the recipient's zone is reachable. */
  | (Debited & { readonly status: 'pending' })
  /** The money left for a ledger account, which the ledger will pay. */
  | (Debited & { readonly status: 'withdrawal' })
  /** The recipient's zone was sealed first, and the money came back. */
  | (Debited & { readonly status: 'reclaimed' })
  /** No money moved, and none will. `evidence` is present if the zone signed a refusal. */
  | {
      readonly status: 'abandoned';
      readonly reason: RefusalReason | 'invoice_expired' | 'refund_exceeds_payment' | 'rejected';
      readonly evidence?: { readonly transfer: Transfer; readonly refusal: Refusal };
      readonly cause?: Error;
    }
  /** The money may have moved, or still may. Call again with the same `reference`. */
  | { readonly status: 'unknown'; readonly cause: unknown };

export type PaymentResult = PaymentTerms & PaymentOutcome;

export interface PaymentConstraints {
  /** The reference was generated for this call, so no earlier transfer has it. */
  readonly isNewReference?: boolean;
  /** The invoice's expiry, which bounds the transfer's. */
  readonly expiresAt?: bigint;
  /** The refunded payment, whose amount bounds the sum of its refunds. */
  readonly refundOf?: { readonly id: Hex; readonly amount: bigint };
}

/** One call to pay, from its start until it has a result or its deadline passes. */
export class PaymentCall {
  readonly result: Promise<PaymentResult>;
  isSettled = false;
  /** Whether a signed transfer of this call may take effect. */
  isInFlight = false;
  #pendingOutcome: PaymentOutcome | undefined;
  #resolve!: (result: PaymentResult) => void;
  #reject!: (error: unknown) => void;
  readonly #deadline: Deadline;

  constructor(
    readonly terms: PaymentTerms,
    readonly constraints: PaymentConstraints,
    { timeoutMillis, signal }: CallOptions & { timeoutMillis: number },
    private readonly onSettled: (call: PaymentCall) => void,
    getLastFailure: () => Error | undefined,
  ) {
    this.result = new Promise((resolve, reject) => {
      this.#resolve = resolve;
      this.#reject = reject;
    });
    this.#deadline = new Deadline(timeoutMillis, signal);
    const onDeadline = () => {
      const cause = getLastFailure();
      this.interrupt(new TimeoutError(`timed out or aborted${cause ? `: ${cause.message}` : ''}`, { cause }));
    };
    if (this.#deadline.signal.aborted) onDeadline();
    this.#deadline.signal.addEventListener('abort', onDeadline);
  }

  /** Takes a verified record. A pending one becomes the result only if nothing better follows. */
  acceptRecord(id: Hex, { state: { debit }, status, credit }: StateRecord, duplicate: boolean): void {
    if (status === 'pending') this.#pendingOutcome = { status, id, debit, duplicate };
    else if (status !== 'final') this.settle({ status, id, debit, duplicate });
    else if (credit) this.settle({ status, id, debit, duplicate, receipt: { debit, credit } });
  }

  /** Ends the call with what is known so far. */
  interrupt(cause: unknown): void {
    this.settle(this.#pendingOutcome ?? { status: 'unknown', cause });
  }

  settle(outcome: PaymentOutcome): void {
    if (this.#finish()) this.#resolve({ ...this.terms, ...outcome });
  }

  /** Throws `error` to the caller, unless money may have moved: then the result says so. */
  fail(error: unknown): void {
    if (this.isInFlight || this.#pendingOutcome) this.interrupt(error);
    else if (this.#finish()) this.#reject(error);
  }

  #finish(): boolean {
    if (this.isSettled) return false;
    this.isSettled = true;
    this.#deadline.dispose();
    this.onSettled(this);
    return true;
  }
}
