/** The local clock, corrected by what nodes report. It dates read tokens, invoices and delegations. */
export class NetworkClock {
  #offsetMillis = 0;

  getTime(): number {
    return Date.now() + this.#offsetMillis;
  }

  /** Takes a node's clock, as in its rejection of a token. */
  setTime(time: bigint): void {
    this.#offsetMillis = Number(time) - Date.now();
  }

  /** Takes a time that has passed, such as a view's `zone_time`, which lags while a zone signs no block. */
  advanceTo(time: bigint): void {
    if (time > this.getTime()) this.setTime(time);
  }
}
