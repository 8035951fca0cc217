import { type Currency, formatAmount } from '@nereid/sdk';

const LOCALE = 'en-US';
const COUNT_FORMAT = new Intl.NumberFormat(LOCALE, { maximumFractionDigits: 0 });
const COMPACT_FORMAT = new Intl.NumberFormat(LOCALE, { notation: 'compact', maximumFractionDigits: 1 });
const TIME_FORMAT = new Intl.DateTimeFormat(LOCALE, { timeStyle: 'medium', hourCycle: 'h23' });
const DATE_FORMAT = new Intl.DateTimeFormat(LOCALE, { dateStyle: 'medium' });
const DATE_TIME_FORMAT = new Intl.DateTimeFormat(LOCALE, {
  dateStyle: 'medium',
  timeStyle: 'medium',
  hourCycle: 'h23',
});

/** The text of a cell that has no value. */
export const NO_VALUE = '–';

export const formatCount = (count: number | bigint | undefined) =>
  count === undefined ? NO_VALUE : COUNT_FORMAT.format(count);
export const formatCompact = (value: number) => COMPACT_FORMAT.format(value);
export const formatTime = (time: number | Date) => TIME_FORMAT.format(time);
export const formatDate = (time: number | Date) => DATE_FORMAT.format(time);
export const formatDateTime = (time: number | Date) => DATE_TIME_FORMAT.format(time);
export const formatPercent = (fraction: number | undefined) =>
  fraction === undefined ? NO_VALUE : `${(100 * fraction).toFixed(1)}%`;
export const formatMillis = (millis: number | undefined) =>
  millis === undefined ? NO_VALUE : `${millis < 10 ? millis.toFixed(1) : formatCount(millis)} ms`;
export const shortenAddress = (address: string) => `${address.slice(0, 12)}…${address.slice(-6)}`;
export const describeError = (error: unknown) => (error instanceof Error ? error.message : String(error));

/** Groups the digits of the exact decimal, without passing through a floating-point number. */
export function formatDecimal(amount: bigint, currency: Currency): string {
  return formatAmount(amount, currency).replace(/\d+/, (whole) => COUNT_FORMAT.format(BigInt(whole)));
}

/** Shortens only an amount of 1,000 units or more, so that a small one is never shown as 0. */
export function formatShortDecimal(amount: bigint, currency: Currency): string {
  const units = Number(amount) / 10 ** currency.decimals;
  return Math.abs(units) < 1000 ? formatDecimal(amount, currency) : formatCompact(units);
}

export const formatMoney = (amount: bigint, currency: Currency) =>
  `${formatDecimal(amount, currency)} ${currency.code}`;

export function formatBytes(bytes: number | undefined): string {
  if (bytes === undefined) return NO_VALUE;
  return bytes < 2 ** 30 ? `${formatCount(bytes / 2 ** 20)} MiB` : `${(bytes / 2 ** 30).toFixed(1)} GiB`;
}

export function formatDuration(seconds: number): string {
  const units = [
    ['d', 86_400],
    ['h', 3600],
    ['min', 60],
  ] as const;
  const [unit, unitSeconds] = units.find(([, length]) => Math.abs(seconds) >= 2 * length) ?? ['s', 1];
  return `${formatCount(seconds / unitSeconds)} ${unit}`;
}
