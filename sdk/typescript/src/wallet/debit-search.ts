import type { Chain } from '../client/chain.js';
import type { CallOptions } from '../client/deadline.js';
import type { Debit } from '../client/entries.js';
import { listSpellings, type PaymentKey } from './references.js';

export interface SearchResult {
  readonly debit?: Debit;
  /** Without `debit`, no state up to this sequence pays the key. */
  readonly headSequence: bigint;
}

/** Asks a node for the first debit that paid `reference` to `recipient`, under each spelling of the reference. */
export async function searchDebit(
  debits: Chain<Debit>,
  { recipient, reference }: PaymentKey,
  options: CallOptions,
): Promise<SearchResult> {
  const results = await Promise.all(
    listSpellings(reference).map(async (spelling): Promise<SearchResult> => {
      for (let from = 1n; ;) {
        const page = await debits.getPage({
          ...options,
          from,
          limit: 16,
          recipient,
          reference: spelling,
          match: 'canonical',
        });
        if (page.entries.length > 0 || page.next === undefined)
          return { debit: page.entries[0], headSequence: page.headSequence };
        from = page.next;
      }
    }),
  );
  const matches = results.filter(({ debit }) => debit);
  const getSequence = ({ debit, headSequence }: SearchResult) => debit?.sequence ?? headSequence;
  return (matches.length > 0 ? matches : results).reduce((lowest, result) =>
    getSequence(result) < getSequence(lowest) ? result : lowest,
  );
}
