import { type Invoice, type Nereid, type PaymentResult, TimeoutError } from '@nereid/sdk';
import { openReader } from './accounts.js';
import type { PaymentTracker } from './payment-tracker.js';

/** Pays `invoice`. A zone lets two wallets pay one invoice, so this browser's shop is asked about its own. */
export function payInvoice(
  client: Nereid,
  shopper: PaymentTracker,
  invoice: Invoice,
): Promise<PaymentResult | undefined> {
  const terms = { recipient: invoice.merchant, amount: invoice.amount, reference: invoice.reference };
  return shopper.trackPayment(terms, async (options) => {
    const shop = await openReader(client, 'shop');
    try {
      const state =
        shop?.address === invoice.merchant ? await shop.getInvoiceState(invoice, options) : undefined;
      if (state && 'payment' in state && state.payment.sender !== shopper.wallet.address)
        throw new Error('Someone else has already paid this invoice. No money moved.');
    } catch (cause) {
      if (cause instanceof TimeoutError) return { ...terms, status: 'not_sent', cause };
      throw cause;
    } finally {
      await shop?.close();
    }
    return shopper.wallet.payInvoice(invoice.uri, options);
  });
}
