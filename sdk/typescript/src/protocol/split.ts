// One payment to several recipients, which the sender's zone signs all or none of (docs/protocol.md).
import { type Address, address, LEDGER_ZONE, parseAddress } from '../encoding/address.js';
import { checkField, list, struct, type ValueOf } from '../encoding/codec.js';
import { type Hex, positiveU64 } from '../encoding/primitives.js';
import { InputError } from '../errors.js';
import { Receipt, referenceText, type SplitMember, type Transfer } from './channel-types.js';
import { hashMessage, Tag } from './messages.js';

export const MAX_SPLIT_PARTS = 16;

export const SplitPart = struct({ recipient: address, amount: positiveU64 });
export type SplitPart = ValueOf<typeof SplitPart>;

export const Split = struct({ reference: referenceText, parts: list(SplitPart) });
export type Split = ValueOf<typeof Split>;

/** The receipt of any one part. It proves that the sender's zone has debited every part. */
export const SplitReceipt = struct({ split: Split, receipt: Receipt });
export type SplitReceipt = ValueOf<typeof SplitReceipt>;

export type MemberTerms = Pick<Transfer, 'recipient' | 'amount' | 'reference' | 'split'>;

export const hashSplit = (split: Split): Hex => hashMessage(Tag.SPLIT, Split, split);

export const formatMemberReference = ({ hash, index }: SplitMember): string => `split:${hash}:${index}`;

export const sumParts = (parts: readonly SplitPart[]): bigint =>
  parts.reduce((total, { amount }) => total + amount, 0n);

/** Returns the split of `amount` whose first part gives `recipient` what `shares` leave. */
export function createSplit(
  { recipient, amount, reference }: { recipient: Address; amount: bigint; reference: string },
  shares: readonly SplitPart[],
): Split {
  checkField('shares', list(SplitPart), shares);
  if (shares.length < 1 || shares.length >= MAX_SPLIT_PARTS)
    throw new InputError(`expected 1 to ${MAX_SPLIT_PARTS - 1} shares, got ${shares.length}`, 'shares');
  const remainder = amount - sumParts(shares);
  if (remainder <= 0n)
    throw new InputError(`their sum ${sumParts(shares)} is not below the amount ${amount}`, 'shares');
  const parts = [{ recipient, amount: remainder }, ...shares].map((part, index) => {
    const field = index === 0 ? 'recipient' : `shares.${index - 1}.recipient`;
    const parsed = parseAddress(part.recipient);
    if (parsed.zone === LEDGER_ZONE)
      throw new InputError(`${parsed.address} is a ledger account, but a split pays only channels`, field);
    if (index > 0 && parsed.address === parseAddress(recipient).address)
      throw new InputError(`${parsed.address} is the payee, who gets what the shares leave`, field);
    return { recipient: parsed.address, amount: part.amount };
  });
  return { reference, parts };
}

/** Returns what the split determines of each of its transfers. */
export function listMemberTerms(split: Split): MemberTerms[] {
  const hash = hashSplit(split);
  return split.parts.map((part, index) => {
    const member = { index, count: split.parts.length, hash };
    return {
      ...part,
      reference: index === 0 ? split.reference : formatMemberReference(member),
      split: member,
    };
  });
}

/** Returns whether `terms` names `split`, and has the recipient, amount and reference of its part. */
export function isMemberOf(split: Split, terms: MemberTerms): boolean {
  const expected = terms.split && listMemberTerms(split)[terms.split.index];
  return (
    expected !== undefined &&
    expected.split?.hash === terms.split?.hash &&
    expected.split?.count === terms.split?.count &&
    expected.recipient === terms.recipient &&
    expected.amount === terms.amount &&
    expected.reference === terms.reference
  );
}
