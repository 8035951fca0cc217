// The amounts of the shop's invoices, by reference. Only they tell a duplicate from a second purchase.
import type { Invoice, Nereid, Wallet } from '@nereid/sdk';
import { getStorageKey } from './accounts.js';

const getAmountKey = (client: Nereid, shop: Wallet, reference: string) =>
  getStorageKey(client, `${shop.address}:amount:${reference}`);

export async function createShopInvoice(
  client: Nereid,
  shop: Wallet,
  params: { amount: bigint; reference: string; description: string },
): Promise<Invoice> {
  const invoice = await shop.createInvoice(params);
  localStorage.setItem(getAmountKey(client, shop, invoice.reference), String(invoice.amount));
  return invoice;
}

export function findInvoiceAmount(client: Nereid, shop: Wallet, reference: string): bigint | undefined {
  const text = localStorage.getItem(getAmountKey(client, shop, reference));
  return text === null ? undefined : BigInt(text);
}
