import { type Hex, type Invoice, type Nereid, type PaymentResult, TimeoutError } from '@nereid/sdk';
import { type Account, openReader } from './accounts.js';

/** Pays `invoice`. A zone lets two wallets pay one invoice, so this browser's shop is asked about its own. */
export function payInvoice(
  client: Nereid,
  { tracker: shopper, devices }: Account,
  invoice: Invoice,
  device: Hex | undefined,
): Promise<PaymentResult | undefined> {
  const terms = { recipient: invoice.merchant, amount: invoice.amount, reference: invoice.reference };
  return shopper.trackPayment({ ...terms, device }, async (options) => {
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
    return (await devices.openWallet(device)).payInvoice(invoice.uri, options);
  });
}
