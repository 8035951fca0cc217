import { createHash, timingSafeEqual } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { createServer } from 'node:http';
import { WebhookVerificationError } from 'standardwebhooks';
import { HttpError } from './merchant-api.js';

const MAX_BODY_BYTES = 65_536;

const STATIC_FILES = new Map(
  [
    ['/', 'index.html', 'text/html'],
    ['/page.js', 'page.js', 'text/javascript'],
    ['/page.css', 'page.css', 'text/css'],
  ].map(([path, name, type]) => [
    path,
    { type, content: readFileSync(new URL(`public/${name}`, import.meta.url)) },
  ]),
);

/** @typedef {[status: number, body: object]} Reply */

/**
 * @typedef {object} Services
 * @property {import('./shop.js').Shop} shop
 * @property {import('./grants.js').ShopGrants} grants
 * @property {string} adminToken The bearer token of the routes that refund, capture and void.
 * @property {string} [walletUrl] The console to whose wallet the page links.
 */

/** @param {Services} services */
export function createShopServer(services) {
  return createServer(async (request, response) => {
    const file = request.method === 'GET' && STATIC_FILES.get(request.url ?? '');
    if (file) {
      const policy = "default-src 'self'; frame-ancestors 'none'";
      response
        .writeHead(200, { 'content-type': file.type, 'content-security-policy': policy })
        .end(file.content);
      return;
    }
    const [status, body] = await routeRequest(services, request).catch(describeError);
    response.writeHead(status, { 'content-type': 'application/json' }).end(`${JSON.stringify(body)}\n`);
  });
}

/**
 * @param {Services} services
 * @param {import('node:http').IncomingMessage} request
 * @returns {Promise<Reply>}
 */
async function routeRequest({ shop, grants, adminToken, walletUrl }, request) {
  const body = await readBody(request);
  const [, collection, id, ...rest] = (request.url ?? '').split('/');
  const route = `${request.method} /${[collection, id && 'ID', ...rest].filter(Boolean).join('/')}`;
  const requireAdmin = () => {
    if (!timingSafeEqual(hashText(request.headers.authorization ?? ''), hashText(`Bearer ${adminToken}`)))
      throw new HttpError(401, 'expected Authorization: Bearer SHOP_ADMIN_TOKEN');
  };
  const getOrder = async () => {
    const order = await shop.findOrder(id);
    if (!order) throw new HttpError(404, `order ${id} was not found`);
    return order;
  };

  switch (route) {
    case 'GET /catalog': {
      const catalog = await shop.getCatalog();
      return [200, { ...catalog, offers: grants.listOffers(catalog.address), walletUrl }];
    }
    case 'POST /webhooks':
      await shop.receiveWebhook(body, request.headers);
      return [200, {}];
    case 'POST /orders':
      return [201, await shop.createOrder(parseBody(body).items)];
    case 'GET /orders/ID':
      return [200, await getOrder()];
    case 'POST /orders/ID/refunds':
      requireAdmin();
      return describePayment(await shop.refundItem(await getOrder(), parseBody(body).itemIndex));
    case 'POST /subscriptions':
      return [201, await grants.createSubscription(parseBody(body))];
    case 'POST /holds':
      return [201, await grants.createHold(parseBody(body))];
    case 'GET /subscriptions/ID':
    case 'GET /holds/ID':
      return [200, await grants.getGrant(collection, id)];
    case 'POST /subscriptions/ID/cancel':
      return [200, await grants.cancelSubscription(id)];
    case 'POST /holds/ID/captures':
      requireAdmin();
      return describePayment(await grants.captureHold(id, parseBody(body)));
    case 'POST /holds/ID/void':
      requireAdmin();
      return [200, await grants.voidHold(id)];
    default:
      return [404, { error: `${request.method} ${request.url} was not found` }];
  }
}

/**
 * The merchant server finishes a queued or pending refund or capture by itself.
 * @param {{ status: string, reason?: string }} payment
 * @returns {Reply}
 */
function describePayment({ status, reason }) {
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
