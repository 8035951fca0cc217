import { struct } from '../encoding/codec.js';
import { u64 } from '../encoding/primitives.js';
import { type CallOptions, runWithDeadline, sleep } from './deadline.js';
import type { NodeGroup } from './node-group.js';

const READ_TIMEOUT_MILLIS = 3000;
const HEDGE_DELAY_MILLIS = 1000;
const MAX_HEDGED_NODES = 4;
const MAX_SAMPLE_AGE_MILLIS = 60_000;
/** From a failed read's start, so that offline only some calls wait. */
const MAX_FAILURE_AGE_MILLIS = 2 * READ_TIMEOUT_MILLIS;
/** Clocks that differ by less agree. */
const MAX_SKEW_MILLIS = 10_000;
const NodeTime = struct({ timeMicros: u64 });

/** The local clock, corrected by what nodes report. It dates read tokens, invoices and delegations. */
export class NetworkClock {
  #offsetMillis = 0;
  /** The correction on which two clocks agreed. One node's rejection of a token does not change it. */
  #agreedOffsetMillis: number | undefined;
  #lastRead: { localTime: number; completion: Promise<void>; hasFailed: boolean } | undefined;

  constructor(
    private readonly getNodes: () => NodeGroup,
    private readonly fetchLedgerTime: (options: CallOptions) => Promise<bigint>,
  ) {}

  getTime(): number {
    return Date.now() + this.#offsetMillis;
  }

  /** Like `getTime`, after asking a node unless one has answered in the last minute. Offline, it keeps the last correction. */
  async readTime(): Promise<number> {
    const localTime = Date.now();
    const maxAgeMillis = this.#lastRead?.hasFailed ? MAX_FAILURE_AGE_MILLIS : MAX_SAMPLE_AGE_MILLIS;
    if (!this.#lastRead || Math.abs(localTime - this.#lastRead.localTime) > maxAgeMillis) {
      const completion: Promise<void> = this.#measureOffset().catch(() => void (read.hasFailed = true));
      const read = { localTime, completion, hasFailed: false };
      this.#lastRead = read;
    }
    await this.#lastRead.completion;
    return Date.now() + (this.#agreedOffsetMillis ?? this.#offsetMillis);
  }

  /** If a node and the local clock disagree, either may be wrong, and the ledger's newest block decides. */
  async #measureOffset(): Promise<void> {
    const { timeMicros } = await runWithDeadline({}, READ_TIMEOUT_MILLIS, (signal) =>
      this.#fetchNodeTime(signal),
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

  /** A request leaves a silent node only after `READ_TIMEOUT_MILLIS`, so others are asked too. */
  #fetchNodeTime(signal: AbortSignal): Promise<{ timeMicros: bigint }> {
    const nodes = this.getNodes();
    const requestTime = (group: NodeGroup) => group.fetchJson(NodeTime, { path: '/v1/time', signal });
    const time = requestTime(nodes);
    const hedgedTime = sleep(HEDGE_DELAY_MILLIS, signal, 'a node is silent').then(() => {
      const groups = nodes.split().slice(0, MAX_HEDGED_NODES);
      return Promise.race(groups.map((group) => requestTime(group).catch(() => time)));
    });
    return Promise.race([time, hedgedTime]);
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
