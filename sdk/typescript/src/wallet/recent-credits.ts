import type { CreditRecord } from '../protocol/channel-types.js';

/** The store is one document, which is rewritten whole. This many credits take about 30 MB of it. */
export const MAX_CREDIT_COUNT = 10_000;

const getSequence = ({ credit }: CreditRecord): bigint => credit.state.opening.creditSequence;

/** What an exit from a lost zone needs: the newest credit that the zone's books cover, and the later ones. */
export class RecentCredits {
  /** In sequence order. */
  records: readonly CreditRecord[] = [];
  /** The height of the zone's books in the newest ledger head that the wallet has seen. */
  booksHeight = 0n;

  addRecords(added: readonly CreditRecord[]): void {
    const distinct = new Map([...this.records, ...added].map((record) => [getSequence(record), record]));
    this.records = [...distinct.values()].sort((first, second) =>
      Number(getSequence(first) - getSequence(second)),
    );
    this.#discardUnneeded();
  }

  raiseBooksHeight(height: bigint): void {
    if (height <= this.booksHeight) return;
    this.booksHeight = height;
    this.#discardUnneeded();
  }

  splitAtBooks(): { covered?: CreditRecord; later: CreditRecord[] } {
    const later = this.records.filter((record) => !this.#isCovered(record));
    return { covered: this.records[this.records.length - later.length - 1], later };
  }

  /** Returns the newest range of credits that an exit may need and that are not stored. */
  findLastGap(): { from: bigint; to: bigint } | undefined {
    if (this.records.length >= MAX_CREDIT_COUNT) return undefined;
    for (let index = this.records.length - 1; index >= 0; index--) {
      const [previous, record] = [this.records[index - 1], this.records[index] as CreditRecord];
      const gap = { from: (previous ? getSequence(previous) : 0n) + 1n, to: getSequence(record) - 1n };
      if (gap.from <= gap.to && !this.#isCovered(record)) return gap;
    }
    return undefined;
  }

  #isCovered({ credit }: CreditRecord): boolean {
    return credit.inclusion.block.header.height <= this.booksHeight;
  }

  #discardUnneeded(): void {
    const { covered, later } = this.splitAtBooks();
    this.records = [...(covered ? [covered] : []), ...later.slice(-MAX_CREDIT_COUNT)];
  }
}
