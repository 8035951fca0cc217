// The amounts or splits of the shop's invoices, by reference. Only they tell a duplicate from a second purchase.
import {
  type Credit,
  getInvoiceSplit,
  hashSplit,
  type Invoice,
  type InvoiceParams,
  type Nereid,
  type Wallet,
} from '@nereid/sdk';
import { getStorageKey } from './accounts.js';

const getAmountKey = (client: Nereid, shop: Wallet, reference: string) =>
  getStorageKey(client, `${shop.address}:amount:${reference}`);

export async function createShopInvoice(
  client: Nereid,
  shop: Wallet,
  params: InvoiceParams,
): Promise<Invoice> {
  const invoice = await shop.createInvoice(params);
  const split = getInvoiceSplit(invoice);
  localStorage.setItem(
    getAmountKey(client, shop, invoice.reference),
    split ? hashSplit(split) : String(invoice.amount),
  );
  return invoice;
}

export function isInvoicePayment(
  client: Nereid,
  shop: Wallet,
  { reference = '', amount, split }: Credit,
): boolean {
  const expected = localStorage.getItem(getAmountKey(client, shop, reference));
  return expected === String(amount) || expected === split?.hash;
}
