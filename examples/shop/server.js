import { createHash, timingSafeEqual } from 'node:crypto';
import { createServer } from 'node:http';
import { WebhookVerificationError } from 'standardwebhooks';
import { HttpError } from './merchant-api.js';

const MAX_BODY_BYTES = 65_536;

/** @typedef {[status: number, body: object]} Reply */

/**
 * @param {import('./shop.js').Shop} shop
 * @param {string} adminToken The bearer token of the refund route.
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

  if (!order || route !== `POST /orders/${order.id}/refunds`)
    return [404, { error: `${route} was not found` }];
  if (!timingSafeEqual(hashText(request.headers.authorization ?? ''), hashText(`Bearer ${adminToken}`))) {
    return [401, { error: 'expected Authorization: Bearer SHOP_ADMIN_TOKEN' }];
  }
  const { status, reason } = await shop.refundItem(order, parseBody(body).itemIndex);
  // The merchant server finishes a queued or pending refund by itself.
  return [status === 'failed' ? 409 : status === 'final' ? 200 : 202, { status, reason }];
}

/**
 * @param {unknown} error
 * @returns {Reply}
 */
function describeError(error) {
  if (error instanceof HttpError) return [error.status, { error: error.message }];
  if (error instanceof WebhookVerificationError) return [400, { error: error.message }];
  console.error(error);
  return [500, { error: 'internal error' }];
}

/** @param {AsyncIterable<Buffer>} request */
async function readBody(request) {
  const chunks = [];
  let byteCount = 0;
  for await (const chunk of request) {
    byteCount += chunk.length;
    if (byteCount > MAX_BODY_BYTES)
      throw new HttpError(413, `body: expected at most ${MAX_BODY_BYTES} bytes`);
    chunks.push(chunk);
  }
  return Buffer.concat(chunks);
}

/** @param {Buffer} body */
function parseBody(body) {
  try {
    return JSON.parse(body.toString()) ?? {};
  } catch {
    throw new HttpError(400, 'body: expected JSON');
  }
}

/** @param {string} text */
function hashText(text) {
  return createHash('sha256').update(text).digest();
}
