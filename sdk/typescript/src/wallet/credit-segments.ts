import { list, parseJson, struct } from '../encoding/codec.js';
import { hash, type Hex, u32, u64 } from '../encoding/primitives.js';
import { CreditRecord } from '../protocol/channel-types.js';
import { hashBytes } from '../protocol/messages.js';
import { createRange, type CreditSegment, RecentCredits } from './recent-credits.js';
import type { WalletStore } from './store.js';

export const StoredSegment = struct({ index: u32, from: u64, to: u64, firstHeight: u64, contentHash: hash });
const SegmentContent = struct({ credits: list(CreditRecord) });

const hashContent = (content: string): Hex => hashBytes(new TextEncoder().encode(content));

/**
 * Moves credits to the store's segments, so that neither the document nor the memory grows with their number.
 * A segment is written before the document that lists it, and deleted after one that does not. Calls must not overlap.
 */
export class CreditSegments {
  /** The indices that the stored document may list. */
  readonly #usedIndices = new Set<number>();

  constructor(
    private readonly store: WalletStore,
    private readonly credits: RecentCredits,
  ) {}

  /** Call it once the document is loaded. */
  reserveIndices(): void {
    for (const { index } of this.credits.segments) this.#usedIndices.add(index);
  }

  /** It reuses the lowest index, which overwrites a segment that a crash has left unlisted. */
  async saveFullRuns(): Promise<void> {
    for (let run; this.store.segments && (run = this.credits.findFullRun());) {
      let index = 0;
      while (this.#usedIndices.has(index)) index++;
      const content = JSON.stringify(SegmentContent.toJson({ credits: run }));
      await this.store.segments.save(index, content);
      this.#usedIndices.add(index);
      this.credits.addSegment({
        index,
        contentHash: hashContent(content),
        ...createRange(run[0] as CreditRecord, run.at(-1)),
      });
    }
  }

  /** `listed` are the segments of the document that has just been saved. */
  async deleteUnlisted(listed: RecentCredits['segments']): Promise<void> {
    for (const index of this.#usedIndices) {
      if (listed.some((segment) => segment.index === index)) continue;
      await this.store.segments?.delete(index);
      this.#usedIndices.delete(index);
    }
  }

  /** Turns each missing or damaged segment into a gap, which a server can fill. */
  async removeUnusable(): Promise<void> {
    for (const segment of this.credits.segments) await this.#loadSegment(segment);
  }

  /** Returns a copy of the credits with all of them in memory, except those of unusable segments. */
  async loadCredits(): Promise<RecentCredits> {
    const { records, segments, booksHeight } = this.credits;
    const parts = [records];
    for (const segment of segments) parts.push(await this.#loadSegment(segment));
    const copy = new RecentCredits();
    copy.raiseBooksHeight(booksHeight);
    copy.addRecords(parts.flat());
    return copy;
  }

  async #loadSegment(segment: CreditSegment): Promise<readonly CreditRecord[]> {
    const content = await this.store.segments?.load(segment.index);
    if (content !== undefined && hashContent(content) === segment.contentHash)
      return parseJson(SegmentContent, content).credits;
    this.credits.segments = this.credits.segments.filter((other) => other !== segment);
    // A damaged segment may be the last copy of its other credits, so only a new one replaces it.
    this.#usedIndices.delete(segment.index);
    return [];
  }
}
