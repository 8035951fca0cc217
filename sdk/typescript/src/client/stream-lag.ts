/** Longer than an election and a gateway's catch-up after it. */
const MAX_LAG_MILLIS = 5000;

/**
 * Tells when a stream delivers its entries much later than streams have before. It compares only differences
 * of two clocks, so the device's may be wrong. `now` is a monotonic time in milliseconds.
 */
export class StreamLag {
  /** The least difference so far between an entry's arrival and its block's time. */
  #minOffset = Infinity;
  #openTime = 0;

  recordOpening(now: number): void {
    this.#openTime = now;
  }

  /** Returns true if the entry is late, and was signed while its stream was open. */
  recordArrival(blockTime: Date, now: number): boolean {
    this.#minOffset = Math.min(this.#minOffset, now - blockTime.getTime());
    const expectedTime = blockTime.getTime() + this.#minOffset;
    const isLate = expectedTime >= this.#openTime && now - expectedTime > MAX_LAG_MILLIS;
    // If the clocks have drifted apart instead, this is the only change of gateway.
    if (isLate) this.#minOffset = Infinity;
    return isLate;
  }
}
