import { randomUUID } from 'node:crypto';
import { readFile, rename, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { Webhook } from 'standardwebhooks';
import { HttpError } from './merchant-api.js';

/** In minor units. */
const PRICES = new Map([
  ['teapot', 2400],
  ['teacup', 650],
]);
const PLATFORM_FEE = 50;
const MAX_ITEM_COUNT = 10;

/**
 * @typedef {object} Order
 * @property {string} id The reference of its invoice.
 * @property {string[]} items
 * @property {number} total
 * @property {number} [fee] The part of `total` that goes to the platform.
 * @property {string} invoice The URI that the shopper pays.
 * @property {'unpaid' | 'paid'} status
 * @property {string} [paymentSequence]
 * @property {string} [grantId] Present if one of the shopper's devices has paid.
 */

/** Orders, their invoices and their refunds. */
export class Shop {
  /**
   * @param {import('./merchant-api.js').MerchantApi} merchant
   * @param {string} orderDirectory
   * @param {string} webhookSecret
   * @param {string} [platformAddress] Gets a fee on each order, in the same payment.
   */
  constructor(merchant, orderDirectory, webhookSecret, platformAddress) {
    this.platformAddress = platformAddress;
    this.merchant = merchant;
    this.orderDirectory = orderDirectory;
    this.webhook = new Webhook(webhookSecret.trim());
  }

  async getCatalog() {
    const { address, currency } = await this.merchant.get('/v1/status');
    return { address, currency, prices: Object.fromEntries(PRICES) };
  }

  /** @param {unknown} items */
  async createOrder(items) {
    if (!Array.isArray(items) || items.length === 0 || items.length > MAX_ITEM_COUNT) {
      throw new HttpError(400, `items: expected 1 to ${MAX_ITEM_COUNT} item names`);
    }
    const id = randomUUID();
    const fee = this.platformAddress ? PLATFORM_FEE : undefined;
    const total = items.reduce((sum, item) => sum + this.#getPrice(item), fee ?? 0);
    const invoice = await this.merchant.post('/v1/invoices', {
      reference: id,
      amount: total,
      description: items.join(', '),
      shares: fee && [{ recipient: this.platformAddress, amount: fee }],
    });
    return this.#saveOrder({ id, items, total, fee, invoice: invoice.uri, status: 'unpaid' });
  }

  /**
   * @param {string} id
   * @returns {Promise<Order | undefined>}
   */
  async findOrder(id) {
    // The id comes from a URL, so it must not become an arbitrary path.
    if (!/^[0-9a-f-]{36}$/.test(id)) return undefined;
    try {
      return JSON.parse(await readFile(join(this.orderDirectory, `${id}.json`), 'utf8'));
    } catch (error) {
      if (/** @type {NodeJS.ErrnoException} */ (error).code === 'ENOENT') return undefined;
      throw error;
    }
  }

  /**
   * An event may arrive more than once, so this is idempotent.
   * @param {Buffer} body
   * @param {import('node:http').IncomingHttpHeaders} headers
   */
  async receiveWebhook(body, headers) {
    const event = /** @type {any} */ (
      this.webhook.verify(body, /** @type {Record<string, string>} */ (headers))
    );
    // The merchant server has checked the amount and the expiry, and refunds any other payment of an invoice.
    if (event.type !== 'invoice_paid') return;
    const order = await this.findOrder(event.invoice.reference);
    const { sequence: paymentSequence, grant_id: grantId } = event.payment;
    if (order) await this.#saveOrder({ ...order, status: 'paid', paymentSequence, grantId });
  }

  /**
   * The idempotency key names the item, so a repeated request refunds it once, or retries its failure.
   * @param {Order} order
   * @param {unknown} itemIndex
   */
  async refundItem(order, itemIndex) {
    const item = typeof itemIndex === 'number' ? order.items[itemIndex] : undefined;
    if (item === undefined) throw new HttpError(400, `itemIndex: expected 0 to ${order.items.length - 1}`);
    if (order.status !== 'paid') throw new HttpError(409, `order ${order.id} is not paid`);
    const refund = { payment_sequence: order.paymentSequence, amount: this.#getPrice(item) };
    const key = `${order.id}.${itemIndex}`;
    // Without a wait, only a refund of an earlier request can have failed.
    const { status } = await this.merchant.post('/v1/refunds?wait_millis=0', refund, key);
    return status === 'failed'
      ? this.merchant.post(`/v1/refunds/${key}/retry`, {})
      : this.merchant.post('/v1/refunds', refund, key);
  }

  /** @param {string} item */
  #getPrice(item) {
    const price = PRICES.get(item);
    if (!price)
      throw new HttpError(
        400,
        `items: expected one of ${[...PRICES.keys()].join(', ')}, got ${JSON.stringify(item)}`,
      );
    return price;
  }

  /** @param {Order} order */
  async #saveOrder(order) {
    const file = join(this.orderDirectory, `${order.id}.json`);
    const temporaryFile = `${file}.${randomUUID()}`;
    await writeFile(temporaryFile, JSON.stringify(order), { flush: true });
    await rename(temporaryFile, file);
    return order;
  }
}
