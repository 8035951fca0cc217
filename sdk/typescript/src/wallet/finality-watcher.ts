import { type Chain, MAX_PAGE_SIZE } from '../client/chain.js';
import { runWithDeadline, sleep } from '../client/deadline.js';
import type { Debit } from '../client/entries.js';
import { TimeoutError, ZoneSealedError } from '../errors.js';
import type { StateRecord, Transfer } from '../protocol/channel-types.js';
import { WATCHTOWER_TIMEOUT_MILLIS } from './key-channels.js';
import type { PaymentCall } from './payment-call.js';
import { listPaymentSequences, requireSamePayment } from './split-payment.js';

const POLL_INTERVAL_MILLIS = 100;

interface Watch {
  readonly call: PaymentCall;
  readonly sequence: bigint;
  /** The payment's first transfer. */
  readonly terms: Transfer;
}

/** Completes pending payments. They share one poll of the state chain, and block nothing. */
export class FinalityWatcher {
  #watches: Watch[] = [];
  #isPolling = false;

  /**
   * `watchtowerDebits` answers for a sealed zone. `getSignal` returns a signal that aborts once the wallet
   * has no unsettled call.
   */
  constructor(
    private readonly debits: Chain<Debit>,
    private readonly watchtowerDebits: Chain<Debit>,
    private readonly getSignal: () => AbortSignal,
  ) {}

  watchRecord(call: PaymentCall, record: StateRecord): void {
    const { terms } = record.state.debit.transfer;
    for (const sequence of listPaymentSequences(terms)) this.#watches.push({ call, terms, sequence });
    if (!this.#isPolling) void this.#pollUntilSettled();
  }

  async #pollUntilSettled(): Promise<void> {
    this.#isPolling = true;
    while ((this.#watches = this.#watches.filter(({ call }) => !call.isSettled)).length > 0) {
      const signal = this.getSignal();
      const watches = [...this.#watches].sort((first, second) => Number(first.sequence - second.sequence));
      try {
        await sleep(POLL_INTERVAL_MILLIS, signal, 'the payment is pending');
        await this.#pollOnce(this.debits, watches, signal);
      } catch (error) {
        if (error instanceof ZoneSealedError) {
          await runWithDeadline({ signal }, WATCHTOWER_TIMEOUT_MILLIS, (readSignal) =>
            this.#pollOnce(this.watchtowerDebits, watches, readSignal),
          ).catch(() => undefined);
        }
        if (!(error instanceof TimeoutError)) for (const { call } of watches) call.interrupt(error);
      }
    }
    this.#isPolling = false;
  }

  async #pollOnce(debits: Chain<Debit>, watches: readonly Watch[], signal: AbortSignal): Promise<void> {
    const lastSequence = watches.at(-1)?.sequence ?? 0n;
    let from = 0n;
    let entries: readonly Debit[] = [];
    for (const { call, terms, sequence } of watches) {
      if (sequence >= from + BigInt(entries.length)) {
        from = sequence;
        const limit = Math.min(Number(lastSequence - from) + 1, MAX_PAGE_SIZE);
        ({ entries } = await debits.getPage({ from, limit, signal }));
      }
      const debit = entries[Number(sequence - from)];
      if (!debit) continue;
      requireSamePayment(terms, debit);
      call.acceptRecord(debit.record, debit.id);
    }
  }
}
