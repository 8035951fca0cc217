import type { Chain } from '../client/chain.js';
import type { Debit } from '../client/entries.js';
import { mapConcurrently } from '../concurrency.js';
import { searchDebit } from './debit-search.js';
import type { PaymentCall } from './payment-call.js';

/** How long a round runs before the waiting calls are looked up beside it. */
const STALL_MILLIS = 2000;
const MAX_SEARCHES_PER_CHECK = 512;

export interface RepeatFinderContext {
  /** The state chain of the wallet's own channel. */
  readonly debits: Chain<Debit>;
  /** Returns the unsettled calls that may be waiting for another zone. */
  readonly listWaitingCalls: () => Iterable<PaymentCall>;
  /** Returns a signal that aborts once the wallet has no unsettled call. */
  readonly getSignal: () => AbortSignal;
  readonly onDebit: (call: PaymentCall, debit: Debit) => void;
}

/**
 * Completes repeated payments while a silent zone blocks every plan, since the wallet's own zone alone proves
 * its debits. The lack of a debit proves nothing, and leaves the call to the planner.
 */
export class RepeatFinder {
  readonly #searchedCalls = new WeakSet<PaymentCall>();
  #isSearching = false;

  constructor(private readonly context: RepeatFinderContext) {}

  /** Returns the result of `plan`, and searches for as long as that is overdue. */
  async searchDuring<T>(plan: Promise<T>): Promise<T> {
    const timer = setInterval(() => void this.#searchWaitingCalls(), STALL_MILLIS);
    try {
      return await plan;
    } finally {
      clearInterval(timer);
    }
  }

  async #searchWaitingCalls(): Promise<void> {
    if (this.#isSearching) return;
    this.#isSearching = true;
    const calls = [...this.context.listWaitingCalls()].filter((call) => !this.#searchedCalls.has(call));
    await mapConcurrently(calls.slice(0, MAX_SEARCHES_PER_CHECK), (call) =>
      // The next check repeats a failed search, and the planner's own search reports the error.
      this.#searchCall(call).catch(() => undefined),
    );
    this.#isSearching = false;
  }

  async #searchCall(call: PaymentCall): Promise<void> {
    const { recipient, givenReference: reference } = call.request;
    if (reference !== undefined && !call.isSettled && call.ownAttempts.length === 0) {
      const { debits, getSignal, onDebit } = this.context;
      const { debit } = await searchDebit(debits, { recipient, reference }, { signal: getSignal() });
      if (debit) onDebit(call, debit);
    }
    this.#searchedCalls.add(call);
  }
}
