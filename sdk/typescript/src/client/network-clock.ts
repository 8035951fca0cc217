import { struct } from '../encoding/codec.js';
import { u64 } from '../encoding/primitives.js';
import { runWithDeadline } from './deadline.js';
import type { NodeGroup } from './node-group.js';

const READ_TIMEOUT_MILLIS = 3000;
const MAX_SAMPLE_AGE_MILLIS = 60_000;
const NodeTime = struct({ timeMicros: u64 });

/** The local clock, corrected by what nodes report. It dates read tokens, invoices and delegations. */
export class NetworkClock {
  #offsetMillis = 0;
  #lastRead: { localTime: number; completion: Promise<void> } | undefined;

  constructor(private readonly getNodes: () => NodeGroup) {}

  getTime(): number {
    return Date.now() + this.#offsetMillis;
  }

  /** Like `getTime`, after asking a node at most once a minute. Offline, it keeps the last correction. */
  async readTime(): Promise<number> {
    const localTime = Date.now();
    if (!this.#lastRead || Math.abs(localTime - this.#lastRead.localTime) > MAX_SAMPLE_AGE_MILLIS) {
      const completion = runWithDeadline({}, READ_TIMEOUT_MILLIS, async (signal) => {
        const { timeMicros } = await this.getNodes().fetchJson(NodeTime, { path: '/v1/time', signal });
        this.setTime(timeMicros / 1000n);
      });
      this.#lastRead = { localTime, completion: completion.catch(() => undefined) };
    }
    await this.#lastRead.completion;
    return this.getTime();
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
