import { struct } from '../encoding/codec.js';
import { u64 } from '../encoding/primitives.js';
import { type CallOptions, runWithDeadline } from './deadline.js';
import type { NodeGroup } from './node-group.js';

const READ_TIMEOUT_MILLIS = 3000;
const MAX_SAMPLE_AGE_MILLIS = 60_000;
/** Clocks that differ by less agree. */
const MAX_SKEW_MILLIS = 10_000;
const NodeTime = struct({ timeMicros: u64 });

/** The local clock, corrected by what nodes report. It dates read tokens, invoices and delegations. */
export class NetworkClock {
  #offsetMillis = 0;
  /** The correction on which two clocks agreed. One node's rejection of a token does not change it. */
  #agreedOffsetMillis: number | undefined;
  #lastRead: { localTime: number; completion: Promise<void> } | undefined;

  constructor(
    private readonly getNodes: () => NodeGroup,
    private readonly fetchLedgerTime: (options: CallOptions) => Promise<bigint>,
  ) {}

  getTime(): number {
    return Date.now() + this.#offsetMillis;
  }

  /** Like `getTime`, after asking a node at most once a minute. Offline, it keeps the last correction. */
  async readTime(): Promise<number> {
    const localTime = Date.now();
    if (!this.#lastRead || Math.abs(localTime - this.#lastRead.localTime) > MAX_SAMPLE_AGE_MILLIS) {
      this.#lastRead = { localTime, completion: this.#measureOffset().catch(() => undefined) };
    }
    await this.#lastRead.completion;
    return Date.now() + (this.#agreedOffsetMillis ?? this.#offsetMillis);
  }

  /** If a node and the local clock disagree, either may be wrong, and the ledger's newest block decides. */
  async #measureOffset(): Promise<void> {
    const { timeMicros } = await runWithDeadline({}, READ_TIMEOUT_MILLIS, (signal) =>
      this.getNodes().fetchJson(NodeTime, { path: '/v1/time', signal }),
    );
    const nodeOffset = Number(timeMicros / 1000n) - Date.now();
    const ledgerOffset =
      Math.abs(nodeOffset) <= MAX_SKEW_MILLIS
        ? nodeOffset
        : await this.fetchLedgerTime({ timeoutMillis: READ_TIMEOUT_MILLIS }).then(
            (time) => Number(time) - Date.now(),
            () => nodeOffset,
          );
    this.#agreedOffsetMillis = Math.abs(ledgerOffset - nodeOffset) <= Math.abs(ledgerOffset) ? nodeOffset : 0;
    this.#offsetMillis = this.#agreedOffsetMillis;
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
