import type { Invoice, Nereid, PaymentResult } from '@nereid/sdk';
import { openAccount } from './accounts.js';
import type { PaymentTracker } from './payment-tracker.js';

/** Pays `invoice`. A zone lets two wallets pay one invoice, so this browser's shop is asked about its own. */
export function payInvoice(
  client: Nereid,
  shopper: PaymentTracker,
  invoice: Invoice,
): Promise<PaymentResult | undefined> {
  return shopper.trackPayment({ ...invoice, recipient: invoice.merchant }, async (options) => {
    const { wallet: shop } = await openAccount(client, 'shop');
    const state =
      shop.address === invoice.merchant ? await shop.getInvoiceState(invoice, options) : undefined;
    if (state && 'payment' in state && state.payment.sender !== shopper.wallet.address)
      throw new Error('Someone else has already paid this invoice. No money moved.');
    return shopper.wallet.payInvoice(invoice.uri, options);
  });
}
