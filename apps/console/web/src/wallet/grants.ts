import type { ActiveGrant, Currency, GrantList, GrantTerms, Limits, Wallet } from '@nereid/sdk';
import { formatMoney } from '../format.js';
import { type Polled, usePoll } from '../hooks.js';
import { describeWalletError } from './messages.js';
import { READ_OPTIONS } from './use-account.js';

export const DAY_MILLIS = 86_400_000;

export const useGrants = (wallet: Wallet): Polled<GrantList> =>
  usePoll(() => wallet.listGrants(READ_OPTIONS), 1000, undefined, describeWalletError);

export const selectGrants = (list: GrantList | undefined, ...kinds: GrantTerms['kind'][]): ActiveGrant[] =>
  list?.grants.filter(({ terms }) => kinds.includes(terms.kind)) ?? [];

export const sumHolds = (list: GrantList | undefined): bigint =>
  selectGrants(list, 'hold').reduce(
    (total, { terms, usage }) => total + terms.limits.periodLimit - usage.spent,
    0n,
  );

export function describePeriod(periodMillis: bigint | number): string {
  const days = Number(periodMillis) / DAY_MILLIS;
  if (days === 0) return 'in total';
  if (Number.isInteger(days)) return days === 1 ? 'a day' : `every ${days} days`;
  // A rounded period would understate the limit.
  return Number(periodMillis) % 60_000 === 0
    ? `every ${Number(periodMillis) / 60_000} min`
    : `every ${Number(periodMillis) / 1000} s`;
}

export function describeLimits(
  { paymentLimit, periodLimit, periodMillis }: Limits,
  currency: Currency,
): string {
  const perPayment = paymentLimit < periodLimit ? `, ${formatMoney(paymentLimit, currency)} at once` : '';
  return `${formatMoney(periodLimit, currency)} ${describePeriod(periodMillis)}${perPayment}`;
}
