import type { CreditRecord } from '../protocol/channel-types.js';

/** One claim's worth of receipts. The store is rewritten whole, so it must stay small. */
const MAX_CREDIT_COUNT = 64;

const getSequence = ({ credit }: CreditRecord): bigint => credit.state.opening.creditSequence;

/** Splits ascending `credits` at the height of their zone's newest books on the ledger. */
export function splitAtBooks(
  credits: readonly CreditRecord[],
  booksHeight: bigint,
): { covered?: CreditRecord; later: CreditRecord[] } {
  const later = credits.filter(({ credit }) => credit.inclusion.block.header.height > booksHeight);
  return { covered: credits[credits.length - later.length - 1], later };
}

/** Returns what an exit from a lost zone needs: the newest credit that the books cover, and the later ones. */
export function retainCredits(credits: readonly CreditRecord[], booksHeight: bigint): CreditRecord[] {
  const distinct = [...new Map(credits.map((record) => [getSequence(record), record])).values()];
  distinct.sort((first, second) => Number(getSequence(first) - getSequence(second)));
  const { covered, later } = splitAtBooks(distinct, booksHeight);
  return [...(covered ? [covered] : []), ...later].slice(-MAX_CREDIT_COUNT);
}
