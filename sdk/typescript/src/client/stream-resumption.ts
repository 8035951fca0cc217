import { sleep } from './deadline.js';

const FIRST_DELAY_MILLIS = 2000;
const LATER_DELAY_MILLIS = 5000;
/** After this, a page finds out whether the zone is sealed or the gateways have moved. */
const MAX_OUTAGE_MILLIS = 15_000;

/**
 * Paces the reopening of a gateway's broken stream. All of that gateway's merchants reconnect at once, and
 * pages would double their handshakes and take them to the payers' listener (journal/gateways.md).
 */
export class StreamResumption {
  #isOpen = false;
  #lossTime = -Infinity;

  /** Whether the next attempt opens the stream without reading a page first. */
  get isResuming(): boolean {
    return performance.now() - this.#lossTime < MAX_OUTAGE_MILLIS;
  }

  acceptAnswer(): void {
    this.#isOpen = true;
    this.#lossTime = -Infinity;
  }

  /** Waits for a random time if `error` ended an open stream, or an attempt to resume one. */
  async delayAttempt(error: Error, signal: AbortSignal | undefined): Promise<void> {
    const maxDelayMillis = this.#isOpen ? FIRST_DELAY_MILLIS : LATER_DELAY_MILLIS;
    if (this.#isOpen) this.#lossTime = performance.now();
    this.#isOpen = false;
    if (this.isResuming) await sleep(Math.random() * maxDelayMillis, signal, error);
  }
}
