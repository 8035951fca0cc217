import type { Channel } from '../client/channel.js';
import { type CallOptions, ignoreTimeout } from '../client/deadline.js';
import type { Credit } from '../client/entries.js';
import { InputError } from '../errors.js';
import { hashSplit } from '../protocol/split.js';
import { getInvoiceSplit, type Invoice } from './invoice.js';

const OPTIONAL_LOOKUP_TIMEOUT_MILLIS = 3000;

export type InvoiceState = {
  /** Second payments and wrong amounts under the invoice's reference. `refund` returns one. */
  readonly otherCredits: readonly Credit[];
} & (
  | { readonly status: 'open' }
  /** Unpaid so far. A payment that left its payer in time can still arrive, and is then `late`. */
  | { readonly status: 'expired' }
  | { readonly status: 'paid' | 'late'; readonly payment: Credit }
);

/** Reads the credits that carry the invoice's reference. The first one of its amount, or of its split, pays it. */
export async function getInvoiceState(
  channel: Channel,
  invoice: Invoice,
  options: CallOptions,
): Promise<InvoiceState> {
  const { merchant, reference, amount, expiresAt } = invoice;
  const split = getInvoiceSplit(invoice);
  const isPayment = (credit: Credit) =>
    split ? credit.split?.hash === hashSplit(split) : credit.amount === amount;
  if (merchant !== channel.address)
    throw new InputError(`its merchant is ${merchant}, not ${channel.address}`, 'invoice');
  const { zoneTime } = await channel.getView(options);
  const matches: Credit[] = [];
  for await (const credit of channel.credits.list({ ...options, reference })) matches.push(credit);
  // A timely payment with a receipt answers the question, also while the ledger is down.
  const deliveries = matches.some((credit) => isPayment(credit) && credit.time.getTime() <= expiresAt)
    ? await ignoreTimeout(
        channel.findDeliveries(reference, {
          ...options,
          timeoutMillis: Math.min(options.timeoutMillis ?? Infinity, OPTIONAL_LOOKUP_TIMEOUT_MILLIS),
        }),
      )
    : await channel.findDeliveries(reference, options);
  const credits = [...matches, ...(deliveries ?? [])]
    .sort((first, second) => Number(first.sequence - second.sequence))
    .map((credit) => ({ ...credit, isLate: credit.time.getTime() > expiresAt }));
  const payment = credits.find(isPayment);
  const otherCredits = credits.filter((credit) => credit !== payment);
  if (payment) return { status: payment.isLate ? 'late' : 'paid', payment, otherCredits };
  return { status: zoneTime >= expiresAt ? 'expired' : 'open', otherCredits };
}
