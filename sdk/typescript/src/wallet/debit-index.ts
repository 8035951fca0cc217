import type { Chain } from '../client/chain.js';
import type { Debit } from '../client/entries.js';
import { mapConcurrently } from '../concurrency.js';
import { requireEvidence } from '../errors.js';
import { searchDebit } from './debit-search.js';
import type { PaidKeys } from './paid-keys.js';
import { formatPaymentKey, type PaymentKey } from './references.js';

/** Bounds the memory of the references. A longer chain is searched by the zone. */
const MAX_INDEXED_SEQUENCE = 250_000n;
/** Scanning this many states costs about as much as one search (journal/typescript-performance.md). */
const STATES_PER_SEARCH = 10;
/** Fewer payments are searched at once, which costs no more round trips than a scan. */
export const MIN_SCAN_PAYMENT_COUNT = 4;

/** The references of a verified prefix of the state chain, in memory. It saves a busy wallet its searches. */
export class DebitIndex {
  readonly #sequenceByKey = new Map<string, bigint>();
  #indexedSequence = 0n;

  constructor(
    private readonly debits: Chain<Debit>,
    private readonly storedKeys: PaidKeys,
  ) {}

  /** Takes a verified debit, and ignores it unless it extends the prefix. */
  addDebit(debit: PaymentKey & { sequence: bigint }): void {
    if (debit.sequence !== this.#indexedSequence + 1n || debit.sequence > MAX_INDEXED_SEQUENCE) return;
    this.#indexedSequence = debit.sequence;
    // The first debit of a key is its payment. A grantee can sign a later one.
    const key = formatPaymentKey(debit);
    if (!this.#sequenceByKey.has(key)) this.#sequenceByKey.set(key, debit.sequence);
  }

  /** Returns, for each payment, its debit if one exists up to `headSequence`. */
  async findDebits(
    payments: readonly PaymentKey[],
    headSequence: bigint,
    signal: AbortSignal,
  ): Promise<(Debit | undefined)[]> {
    const isIndexable = headSequence < MAX_INDEXED_SEQUENCE;
    const gap = headSequence - this.#indexedSequence;
    const isScanCheaper =
      payments.length >= MIN_SCAN_PAYMENT_COUNT && gap > 0n && gap <= payments.length * STATES_PER_SEARCH;
    if (isIndexable && isScanCheaper) {
      for await (const debit of this.debits.list({ from: this.#indexedSequence + 1n, signal }))
        this.addDebit(debit);
    }
    return mapConcurrently(payments, async (payment) => {
      const from = this.#sequenceByKey.get(formatPaymentKey(payment));
      if (from !== undefined) {
        const [debit] = (await this.debits.getPage({ from, limit: 1, signal })).entries;
        requireEvidence(debit !== undefined, `the zone omits state ${from}`);
        return debit;
      }
      if (isIndexable && headSequence <= this.#indexedSequence) return undefined;
      if (this.storedKeys.excludes(payment, headSequence)) return undefined;
      const result = await searchDebit(this.debits, payment, { signal });
      requireEvidence(
        result.debit !== undefined || result.headSequence >= headSequence,
        `the zone searched states up to ${result.headSequence}, but signed state ${headSequence}`,
      );
      return result.debit;
    });
  }
}
