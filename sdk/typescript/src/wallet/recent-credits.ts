import type { Hex } from '../encoding/primitives.js';
import type { CreditRecord } from '../protocol/channel-types.js';

/** About 3 MB of the store. */
export const SEGMENT_CREDIT_COUNT = 1000;

/** Consecutive credits, with the zone's block height of the first. */
interface CreditRange {
  readonly from: bigint;
  readonly to: bigint;
  readonly firstHeight: bigint;
}

/** Credits that are in the store's segment `index`, and not in memory. */
export interface CreditSegment extends CreditRange {
  readonly index: number;
  readonly contentHash: Hex;
}

const getSequence = ({ credit }: CreditRecord): bigint => credit.state.opening.creditSequence;
const getHeight = ({ credit }: CreditRecord): bigint => credit.inclusion.block.header.height;

export const createRange = (first: CreditRecord, last = first): CreditRange => ({
  from: getSequence(first),
  to: getSequence(last),
  firstHeight: getHeight(first),
});

/** What an exit from a lost zone needs: the newest credit that the zone's books cover, and the later ones. */
export class RecentCredits {
  /** Those in memory, in sequence order. The newest credit is always among them. */
  records: readonly CreditRecord[] = [];
  segments: readonly CreditSegment[] = [];
  /** The height of the zone's books in the newest ledger head that the wallet has seen. */
  booksHeight = 0n;

  addRecords(added: readonly CreditRecord[]): void {
    const distinct = new Map([...this.records, ...added].map((record) => [getSequence(record), record]));
    this.records = [...distinct]
      .filter(([sequence]) => !this.segments.some(({ from, to }) => from <= sequence && sequence <= to))
      .sort(([first], [second]) => Number(first - second))
      .map(([, record]) => record);
    this.#discardUnneeded();
  }

  /** Replaces the records that `segment` holds. */
  addSegment(segment: CreditSegment): void {
    this.segments = [...this.segments, segment];
    this.addRecords([]);
  }

  raiseBooksHeight(height: bigint): void {
    if (height <= this.booksHeight) return;
    this.booksHeight = height;
    this.#discardUnneeded();
  }

  countCredits(): number {
    return this.records.length + this.segments.length * SEGMENT_CREDIT_COUNT;
  }

  /** Splits the records in memory. */
  splitAtBooks(): { covered?: CreditRecord; later: CreditRecord[] } {
    const later = this.records.filter((record) => getHeight(record) > this.booksHeight);
    return { covered: this.records[this.records.length - later.length - 1], later };
  }

  /** Returns the newest range that starts with a covered credit. */
  findCoveredRange(): CreditRange | undefined {
    return this.#listRanges().find(({ firstHeight }) => firstHeight <= this.booksHeight);
  }

  /** Returns the newest range of credits that an exit may need and that are not stored. */
  findLastGap(): { from: bigint; to: bigint } | undefined {
    const ranges = this.#listRanges();
    for (const [index, { from, firstHeight }] of ranges.entries()) {
      const gap = { from: (ranges[index + 1]?.to ?? 0n) + 1n, to: from - 1n };
      if (gap.from <= gap.to && firstHeight > this.booksHeight) return gap;
    }
    return undefined;
  }

  /** Returns the oldest consecutive records that fill a segment, without the newest credit. */
  findFullRun(): CreditRecord[] | undefined {
    const start = this.records.slice(0, -SEGMENT_CREDIT_COUNT).findIndex((first, index) => {
      const last = this.records[index + SEGMENT_CREDIT_COUNT - 1] as CreditRecord;
      return getSequence(last) - getSequence(first) === BigInt(SEGMENT_CREDIT_COUNT - 1);
    });
    return start < 0 ? undefined : this.records.slice(start, start + SEGMENT_CREDIT_COUNT);
  }

  /** Newest first. */
  #listRanges(): CreditRange[] {
    return [...this.segments, ...this.records.map((record) => createRange(record))].sort((first, second) =>
      Number(second.from - first.from),
    );
  }

  #discardUnneeded(): void {
    const start = this.findCoveredRange()?.from ?? 0n;
    this.records = this.records.filter((record) => getSequence(record) >= start);
    this.segments = this.segments.filter(({ from }) => from >= start);
  }
}
