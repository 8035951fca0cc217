import type { Chain } from '../client/chain.js';
import type { Debit } from '../client/entries.js';
import type { Address } from '../encoding/address.js';
import type { Hex } from '../encoding/primitives.js';
import { requireEvidence } from '../errors.js';
import type { PaymentTerms } from './payment.js';

export const REFUND_PREFIX = 'refund:';
const REFUND_PATTERN = /^refund:([0-9a-f]{64}):/;

/** Bounds the memory of the references. A longer chain is searched by the zone. */
const MAX_INDEXED_SEQUENCE = 250_000n;
/** Scanning this many states costs about as much as one search (journal/typescript-performance.md). */
const STATES_PER_SEARCH = 10;
const MIN_SCAN_LENGTH = 1000;
const READ_CONCURRENCY = 16;

export const formatRefundReference = (paymentId: Hex, key: string): string =>
  `${REFUND_PREFIX}${paymentId}:${key}`;

/** The references and refunded totals of a verified prefix of the state chain, in memory. */
export class DebitIndex {
  readonly #sequenceByReference = new Map<string, bigint>();
  readonly #refundedTotals = new Map<string, bigint>();
  #indexedSequence = 0n;
  #prefetch: Promise<void> | undefined;

  constructor(private readonly debits: Chain<Debit>) {}

  /** Takes a verified debit, and ignores it unless it extends the prefix. */
  addDebit({ sequence, recipient, reference, amount }: PaymentTerms & { sequence: bigint }): void {
    if (sequence !== this.#indexedSequence + 1n) return;
    this.#indexedSequence = sequence;
    if (sequence > MAX_INDEXED_SEQUENCE) this.#sequenceByReference.clear();
    else this.#sequenceByReference.set(recipient + reference, sequence);
    const paymentId = REFUND_PATTERN.exec(reference)?.[1];
    if (paymentId !== undefined) {
      this.#refundedTotals.set(recipient + paymentId, this.getRefundedTotal(paymentId, recipient) + amount);
    }
  }

  /** Call `scanThrough` with the head's sequence first. */
  getRefundedTotal(paymentId: Hex, payer: Address): bigint {
    return this.#refundedTotals.get(payer + paymentId) ?? 0n;
  }

  /** Returns, for each payment, a debit with its recipient and reference if one exists up to `headSequence`. */
  async findDebits(
    payments: readonly PaymentTerms[],
    headSequence: bigint,
    signal: AbortSignal,
  ): Promise<(Debit | undefined)[]> {
    if (payments.length === 0) return [];
    const maxScanLength = Math.max(payments.length * STATES_PER_SEARCH, MIN_SCAN_LENGTH);
    if (headSequence <= MAX_INDEXED_SEQUENCE && headSequence - this.#indexedSequence <= maxScanLength) {
      await this.scanThrough(headSequence, signal);
    }
    const debits: (Debit | undefined)[] = [];
    const remaining = payments.entries();
    const findRemaining = async () => {
      for (const [index, terms] of remaining)
        debits[index] = await this.#findDebit(terms, headSequence, signal);
    };
    await Promise.all(Array.from({ length: READ_CONCURRENCY }, findRemaining));
    return debits;
  }

  /** Scans towards the zone's head until `signal` aborts. `scanThrough` resumes a failed scan and reports its error. */
  async prefetch(signal: AbortSignal): Promise<void> {
    if (signal.aborted) return;
    this.#prefetch ??= this.#scanChain(signal)
      .catch(() => undefined)
      .finally(() => (this.#prefetch = undefined));
    await Promise.race([this.#prefetch, new Promise((resolve) => signal.addEventListener('abort', resolve))]);
  }

  async scanThrough(sequence: bigint, signal: AbortSignal): Promise<void> {
    if (this.#indexedSequence < sequence) await this.#scanChain(signal);
    requireEvidence(
      this.#indexedSequence >= sequence,
      `the zone lists states up to ${this.#indexedSequence}, but signed state ${sequence}`,
    );
  }

  async #scanChain(signal: AbortSignal): Promise<void> {
    for await (const debit of this.debits.list({ from: this.#indexedSequence + 1n, signal }))
      this.addDebit(debit);
  }

  async #findDebit(
    { recipient, reference }: PaymentTerms,
    headSequence: bigint,
    signal: AbortSignal,
  ): Promise<Debit | undefined> {
    const sequence = this.#sequenceByReference.get(recipient + reference);
    const isComplete = headSequence <= this.#indexedSequence && this.#indexedSequence <= MAX_INDEXED_SEQUENCE;
    if (isComplete && sequence === undefined) return undefined;
    for await (const debit of this.debits.list({ from: sequence, reference, signal })) {
      if (debit.recipient === recipient) return debit;
    }
    requireEvidence(sequence === undefined, `the zone's search omits state ${String(sequence)}`);
    return undefined;
  }
}
