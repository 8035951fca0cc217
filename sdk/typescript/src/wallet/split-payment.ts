// The outcome of a split, which combines those of its transfers.
import type { Chain } from '../client/chain.js';
import type { CallOptions } from '../client/deadline.js';
import type { Debit } from '../client/entries.js';
import { requireEvidence } from '../errors.js';
import type { Transfer } from '../protocol/channel-types.js';
import { type Split, sumParts } from '../protocol/split.js';
import type { DebitedPayment } from './payment.js';

/** Returns the sequences of the payment whose first transfer is `first`. */
export const listPaymentSequences = ({ sequence, split }: Transfer): bigint[] =>
  Array.from({ length: split?.index === 0 ? split.count : 1 }, (_, index) => sequence + BigInt(index));

/** Reads every transfer of the split that `first` begins. */
export async function readMembers(
  debits: Chain<Debit>,
  first: Transfer,
  options: CallOptions,
): Promise<Debit[]> {
  const count = listPaymentSequences(first).length;
  const members: Debit[] = [];
  while (members.length < count) {
    const from = first.sequence + BigInt(members.length);
    const { entries } = await debits.getPage({ ...options, from, limit: count - members.length });
    requireEvidence(entries.length > 0, `the zone omits state ${from}`);
    members.push(...entries);
  }
  members.forEach((member) => requireSamePayment(first, member));
  return members;
}

/** Checks that `debit` is `first`, or the member of its split that its sequence implies. */
export function requireSamePayment(first: Transfer, { sequence, stateHash, split }: Debit): void {
  requireEvidence(
    sequence === first.sequence
      ? stateHash === first.nextStateHash
      : split?.hash === first.split?.hash && split?.index === Number(sequence - first.sequence),
    `state ${sequence} is not a transfer of the payment at state ${first.sequence}`,
  );
}

/** `members` has the outcome of each part that is known so far, by index, and always the first. */
export function describeSplit(
  split: Split,
  members: readonly [DebitedPayment, ...(DebitedPayment | undefined)[]],
): DebitedPayment {
  const [first] = members;
  const parts = members.filter((member) => member !== undefined);
  const { recipient, reference, id, debit, duplicate } = first;
  const payment = { recipient, amount: sumParts(split.parts), reference, id, debit, duplicate, split, parts };
  const pendingParts = parts.filter((part) => part.status === 'pending');
  if (parts.length < split.parts.length || pendingParts.length > 0) {
    const isFinalityUnknown = pendingParts.every((part) => part.isFinalityUnknown);
    return { ...payment, status: 'pending', isFinalityUnknown };
  }
  return first.status === 'final' && parts.every(({ status }) => status === 'final')
    ? { ...payment, status: 'final', receipt: first.receipt }
    : { ...payment, status: 'delivered' };
}
