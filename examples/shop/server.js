import { createHash, timingSafeEqual } from 'node:crypto';
import { createServer } from 'node:http';
import { InputError, VerificationError } from '@nereid/sdk';

const MAX_BODY_BYTES = 65_536;

/** @typedef {[status: number, body: object]} Reply */

/**
 * @param {import('./shop.js').Shop} shop
 * @param {string} adminToken The bearer token of the routes that spend money.
 */
export function createShopServer(shop, adminToken) {
  return createServer(async (request, response) => {
    const [status, body] = await routeRequest(shop, adminToken, request).catch(describeError);
    response.writeHead(status, { 'content-type': 'application/json' }).end(`${JSON.stringify(body)}\n`);
  });
}

/**
 * @param {import('./shop.js').Shop} shop
 * @param {string} adminToken
 * @param {import('node:http').IncomingMessage} request
 * @returns {Promise<Reply>}
 */
async function routeRequest(shop, adminToken, request) {
  const body = await readBody(request);
  const orderId = /^\/orders\/([^/]+)/.exec(request.url ?? '')?.[1];
  const order = orderId === undefined ? undefined : await shop.findOrder(orderId);
  const route = `${request.method} ${request.url}`;

  if (route === 'POST /orders') return [201, await shop.createOrder(parseBody(body).items)];
  if (order && route === `GET /orders/${order.id}`) return [200, order];
  if (route === 'POST /webhooks') {
    await shop.receiveWebhook(body, request.headers);
    return [200, {}];
  }

  const isRefund = order !== undefined && route === `POST /orders/${order.id}/refunds`;
  if (!isRefund && route !== 'POST /withdrawals') return [404, { error: `${route} was not found` }];
  if (!timingSafeEqual(hashText(request.headers.authorization ?? ''), hashText(`Bearer ${adminToken}`))) {
    return [401, { error: 'expected Authorization: Bearer SHOP_ADMIN_TOKEN' }];
  }
  const { itemIndex, amount, reference } = parseBody(body);
  return describePayment(
    await (isRefund ? shop.refundItem(order, itemIndex) : shop.withdraw(amount, reference)),
  );
}

/**
 * @param {import('@nereid/sdk').PaymentResult} result
 * @returns {Reply}
 */
function describePayment(result) {
  const { status } = result;
  if (status === 'abandoned') return [409, { status, reason: result.reason }];
  if (status === 'unknown' || status === 'not_sent')
    return [503, { status, error: 'repeat this request; it pays at most once' }];
  return [
    { final: 200, delivered: 200, withdrawal: 200, pending: 202, reclaimed: 409 }[status],
    { status, id: result.id, duplicate: result.duplicate },
  ];
}

/**
 * @param {unknown} error
 * @returns {Reply}
 */
function describeError(error) {
  if (error instanceof InputError || error instanceof VerificationError)
    return [400, { error: error.message }];
  console.error(error);
  return [500, { error: 'internal error' }];
}

/** @param {AsyncIterable<Buffer>} request */
async function readBody(request) {
  const chunks = [];
  let byteCount = 0;
  for await (const chunk of request) {
    byteCount += chunk.length;
    if (byteCount > MAX_BODY_BYTES) throw new InputError(`expected at most ${MAX_BODY_BYTES} bytes`, 'body');
    chunks.push(chunk);
  }
  return Buffer.concat(chunks);
}

/** @param {Buffer} body */
function parseBody(body) {
  try {
    return JSON.parse(body.toString()) ?? {};
  } catch {
    throw new InputError('expected JSON', 'body');
  }
}

/** @param {string} text */
function hashText(text) {
  return createHash('sha256').update(text).digest();
}
