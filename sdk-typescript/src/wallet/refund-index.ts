import type { Chain } from '../client/chain.js';
import type { CallOptions } from '../client/deadline.js';
import type { Debit } from '../client/entries.js';
import type { Address } from '../encoding/address.js';
import type { Hex } from '../encoding/primitives.js';
import { requireEvidence } from '../errors.js';

export const REFUND_PREFIX = 'refund:';
const REFUND_PATTERN = /^refund:([0-9a-f]{64}):/;

export const formatRefundReference = (paymentId: Hex, key: string): string =>
  `${REFUND_PREFIX}${paymentId}:${key}`;

/** The refunded total of each payment, from a verified scan of the state chain. */
export class RefundIndex {
  readonly #totals = new Map<string, bigint>();
  #scannedSequence = 0n;
  #scan: Promise<void> | undefined;

  constructor(private readonly debits: Chain<Debit>) {}

  getRefundedTotal(paymentId: Hex, payer: Address): bigint {
    return this.#totals.get(paymentId + payer) ?? 0n;
  }

  /** Scans towards the zone's head until `signal` aborts. `scanThrough` resumes a failed scan and reports its error. */
  async prefetch(signal: AbortSignal): Promise<void> {
    if (signal.aborted) return;
    this.#scan ??= this.#scanChain({ signal })
      .catch(() => undefined)
      .finally(() => (this.#scan = undefined));
    await Promise.race([this.#scan, new Promise((resolve) => signal.addEventListener('abort', resolve))]);
  }

  /** Scans at least up to `sequence`, so that no refund at or below it is missed. */
  async scanThrough(sequence: bigint, signal: AbortSignal): Promise<void> {
    if (this.#scannedSequence < sequence) await this.#scanChain({ signal });
    requireEvidence(
      this.#scannedSequence >= sequence,
      `the zone lists states up to ${this.#scannedSequence}, but signed state ${sequence}`,
    );
  }

  async #scanChain(options: CallOptions): Promise<void> {
    for await (const debit of this.debits.list({ ...options, from: this.#scannedSequence + 1n })) {
      // Two scans can overlap.
      if (debit.sequence <= this.#scannedSequence) continue;
      this.#scannedSequence = debit.sequence;
      const paymentId = REFUND_PATTERN.exec(debit.reference)?.[1];
      if (paymentId !== undefined) {
        this.#totals.set(
          paymentId + debit.recipient,
          this.getRefundedTotal(paymentId, debit.recipient) + debit.amount,
        );
      }
    }
  }
}
