import type { Chain, Credit, Debit } from '@nereid/sdk';
import { READ_OPTIONS } from './use-account.js';

const entriesByChain = new WeakMap<object, (Credit | Debit)[]>();

/** Returns all of `chain`, oldest first. It reads only the entries that are new or were pending. */
export async function readChain<E extends Credit | Debit>(chain: Chain<E>): Promise<readonly E[]> {
  const known = (entriesByChain.get(chain) ?? []) as E[];
  const firstUnsettled = known.findIndex((entry: Credit | Debit) =>
    'status' in entry ? entry.status === 'pending' : entry.isDeliveryUnknown,
  );
  const entries = known.slice(0, firstUnsettled < 0 ? undefined : firstUnsettled);
  for await (const entry of chain.list({ ...READ_OPTIONS, from: BigInt(entries.length + 1) }))
    entries.push(entry);
  entriesByChain.set(chain, entries);
  return entries;
}

/** Returns the id of the payment that `reference` refunds, if it is that of a refund. */
export const findRefundedId = (reference = '') => /^refund:([0-9a-f]{64}):/.exec(reference)?.[1];

export const sumAmounts = (entries: readonly { amount: bigint }[]) =>
  entries.reduce((total, { amount }) => total + amount, 0n);
