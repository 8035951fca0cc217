import { rejectValue } from '../encoding/codec.js';
import { MAX_U64 } from '../encoding/primitives.js';
import { describeValue, InputError } from '../errors.js';
import type { Currency } from '../protocol/ledger-types.js';

const MAX_TEXT_LENGTH = 64;

/** Digits, optionally in groups of three with one separator, then an optional fraction. */
const AMOUNT_PATTERN =
  /^(?<whole>\d*|[1-9]\d{0,2}(?<separator>[,.' \u00a0\u202f\u2019])\d{3}(?:\k<separator>\d{3})*)(?:(?<mark>[.,])(?<fraction>\d+))?$/;

/** Converts `12.50`, `12,50`, `1,234.50` or `1 234,50` to minor units. It never rounds or guesses. */
export function parseAmount(text: string, { code, decimals }: Currency): bigint {
  const createError = (problem: string) => new InputError(`${describeValue(text)} ${problem}`, 'amount');
  if (typeof text !== 'string') throw createError('is not a string');
  const trimmed = removeCurrencyCode(text.trim(), code);
  const match = trimmed !== '' && trimmed.length <= MAX_TEXT_LENGTH ? AMOUNT_PATTERN.exec(trimmed) : null;
  const { whole, separator, mark, fraction = '' } = match?.groups ?? {};
  if (whole === undefined || (mark !== undefined && mark === separator)) {
    throw createError('is not a non-negative decimal number such as 12.50');
  }
  // With three or more decimals, "1.250" is what formatAmount writes.
  if (/^[1-9]\d{0,2}[.,]\d{3}$/.test(trimmed) && !(mark === '.' && decimals >= 3)) {
    throw createError('is ambiguous: its separator could mark thousands or decimals');
  }
  if (/[1-9]/.test(fraction.slice(decimals)))
    throw createError(`has more than the ${decimals} decimals of ${code}`);
  const amount = BigInt(whole.replace(/\D/g, '') + fraction.slice(0, decimals).padEnd(decimals, '0'));
  if (amount > MAX_U64)
    throw createError(`exceeds the maximum of ${formatAmount(MAX_U64, { code, decimals })}`);
  return amount;
}

function removeCurrencyCode(text: string, code: string): string {
  return text.toUpperCase().endsWith(code.toUpperCase()) ? text.slice(0, -code.length).trimEnd() : text;
}

/** Converts minor units to a decimal with a point and no grouping, such as `-1234.50`. */
export function formatAmount(amount: bigint, { decimals }: Currency): string {
  if (typeof amount !== 'bigint') rejectValue('amount to be a bigint', amount);
  const digits = (amount < 0n ? -amount : amount).toString().padStart(decimals + 1, '0');
  const fraction = decimals === 0 ? '' : `.${digits.slice(-decimals)}`;
  return `${amount < 0n ? '-' : ''}${digits.slice(0, digits.length - decimals)}${fraction}`;
}

export const formatMoney = (amount: bigint, currency: Currency): string =>
  `${formatAmount(amount, currency)} ${currency.code}`;
