import { randomUUID } from 'node:crypto';
import { readFile, rename, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { InputError, Receipt } from '@nereid/sdk';

const PRICES = new Map([
  ['teapot', '24.00'],
  ['teacup', '6.50'],
]);
const MAX_ITEM_COUNT = 10;

/**
 * @typedef {object} Order
 * @property {string} id The reference of its invoice.
 * @property {string[]} items
 * @property {string} total
 * @property {string} invoice The URI that the shopper pays.
 * @property {'unpaid' | 'paid'} status
 * @property {import('@nereid/sdk').Json} [receipt]
 */

/** Orders, and everything that the shop does with the SDK. */
export class Shop {
  /**
   * @param {import('@nereid/sdk').Nereid} nereid
   * @param {import('@nereid/sdk').Wallet} wallet
   * @param {string} orderDirectory
   * @param {string} webhookSecret
   */
  constructor(nereid, wallet, orderDirectory, webhookSecret) {
    this.nereid = nereid;
    this.wallet = wallet;
    this.orderDirectory = orderDirectory;
    this.webhookSecret = webhookSecret;
  }

  /** @param {unknown} items */
  async createOrder(items) {
    if (!Array.isArray(items) || items.length === 0 || items.length > MAX_ITEM_COUNT) {
      throw new InputError(`expected 1 to ${MAX_ITEM_COUNT} item names`, 'items');
    }
    const id = randomUUID();
    const amount = items.reduce((sum, item) => sum + this.#getPrice(item), 0n);
    const invoice = await this.wallet.createInvoice({ amount, reference: id, description: items.join(', ') });
    return this.#saveOrder({
      id,
      items,
      total: this.nereid.formatAmount(amount),
      invoice: invoice.uri,
      status: 'unpaid',
    });
  }

  /**
   * @param {string} id
   * @returns {Promise<Order | undefined>}
   */
  async findOrder(id) {
    // A payer chooses the reference, so it must not become an arbitrary path.
    if (!/^[0-9a-f-]{36}$/.test(id)) return undefined;
    try {
      return JSON.parse(await readFile(join(this.orderDirectory, `${id}.json`), 'utf8'));
    } catch (error) {
      if (/** @type {NodeJS.ErrnoException} */ (error).code === 'ENOENT') return undefined;
      throw error;
    }
  }

  /**
   * `nereid listen` delivers one event at a time, at least once, so this is idempotent.
   * @param {Uint8Array} body
   * @param {import('node:http').IncomingHttpHeaders} headers
   */
  async receiveWebhook(body, headers) {
    const { type, address, data, receipt } = await this.nereid.verifyWebhook({
      body,
      headers,
      secret: this.webhookSecret,
    });
    if (type !== 'payment_received' || address !== this.wallet.address || !receipt) return;
    const order = await this.findOrder(data.reference ?? '');
    // Anyone can send any amount with any reference.
    if (order?.status === 'unpaid' && data.amount === this.nereid.parseAmount(order.total)) {
      await this.#saveOrder({ ...order, status: 'paid', receipt: Receipt.toJson(receipt) });
    } else if (
      !order?.receipt ||
      Receipt.fromJson(order.receipt).debit.transfer.signature !== receipt.debit.transfer.signature
    ) {
      console.warn(`payment ${data.id} of ${this.nereid.formatAmount(data.amount)} matches no unpaid order`);
    }
  }

  /**
   * The item's index is the refund's key, so a repeated request refunds it once.
   * @param {Order} order
   * @param {unknown} itemIndex
   */
  refundItem(order, itemIndex) {
    const item = typeof itemIndex === 'number' ? order.items[itemIndex] : undefined;
    if (item === undefined) throw new InputError(`expected 0 to ${order.items.length - 1}`, 'itemIndex');
    if (order.status !== 'paid') throw new InputError(`${order.id} is not paid`, 'order');
    return this.wallet.refund({
      receipt: Receipt.fromJson(order.receipt),
      amount: this.#getPrice(item),
      key: `item-${itemIndex}`,
    });
  }

  /**
   * @param {string} amount
   * @param {unknown} reference
   */
  withdraw(amount, reference) {
    if (typeof reference !== 'string')
      throw new InputError('expected a string, which makes retries safe', 'reference');
    return this.wallet.withdraw({ amount: this.nereid.parseAmount(amount), reference });
  }

  /** @param {string} item */
  #getPrice(item) {
    const price = PRICES.get(item);
    if (!price)
      throw new InputError(
        `expected one of ${[...PRICES.keys()].join(', ')}, got ${JSON.stringify(item)}`,
        'items',
      );
    return this.nereid.parseAmount(price);
  }

  /** @param {Order} order */
  async #saveOrder(order) {
    const file = join(this.orderDirectory, `${order.id}.json`);
    await writeFile(`${file}.tmp`, JSON.stringify(order), { flush: true });
    await rename(`${file}.tmp`, file);
    return order;
  }
}
