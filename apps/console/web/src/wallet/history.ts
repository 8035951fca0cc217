import type { Chain, Credit, Debit } from '@nereid/sdk';
import { READ_OPTIONS } from './use-account.js';

/** Returns the last `count` entries of `chain`, or of those with `reference`, newest first. */
export async function readNewest<E extends Credit | Debit>(
  chain: Chain<E>,
  count: number,
  reference?: string,
): Promise<E[]> {
  const { headSequence } = await chain.getPage({ ...READ_OPTIONS, limit: 1 });
  const from = reference === undefined && headSequence > count ? headSequence - BigInt(count - 1) : 1n;
  const entries: E[] = [];
  for await (const entry of chain.list({ ...READ_OPTIONS, from, reference })) entries.push(entry);
  return entries.reverse().slice(0, count);
}
