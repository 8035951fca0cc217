import http, { type IncomingMessage } from 'node:http';
import https from 'node:https';
import { createSecureContext, rootCertificates } from 'node:tls';
import type { Fetch } from '../index.js';

/** Below the idle timeout of common proxies, so that a request rarely meets a closing connection. */
const IDLE_CONNECTION_MILLIS = 30_000;
/** Nodes prefer X25519. A handshake that offers another group first takes one more round trip. */
const KEY_EXCHANGE_GROUPS = 'X25519:P-256:P-384';

/**
 * Returns a `fetch` that trusts only `caCertificate` (PEM), or Node's roots if it is undefined. For
 * `publicHosts` it trusts both. Node's global `fetch` cannot be given an authority.
 */
export function createFetch(caCertificate: string | undefined, publicHosts: readonly string[] = []): Fetch {
  const agentOptions = { keepAlive: true, timeout: IDLE_CONNECTION_MILLIS };
  const createRoute = (ca: string | string[] | undefined) => ({
    module: https,
    agent: new https.Agent({
      ...agentOptions,
      secureContext: createSecureContext({ ca, ecdhCurve: KEY_EXCHANGE_GROUPS }),
    }),
  });
  const plainRoute = { module: http, agent: new http.Agent(agentOptions) };
  const nodeRoute = createRoute(caCertificate);
  const publicRoute =
    publicHosts.length > 0 && caCertificate ? createRoute([caCertificate, ...rootCertificates]) : nodeRoute;
  return async (text, { method, headers, body, signal }) => {
    const url = new URL(text);
    const secureRoute = publicHosts.includes(url.hostname) ? publicRoute : nodeRoute;
    const { module, agent } = url.protocol === 'https:' ? secureRoute : plainRoute;
    const response = await new Promise<IncomingMessage>((resolve, reject) => {
      module.request(url, { method, headers, signal, agent }, resolve).on('error', reject).end(body);
    });
    const chunks = response[Symbol.asyncIterator]() as AsyncIterator<Uint8Array, undefined>;
    const reader = {
      read: () => chunks.next(),
      cancel: () => Promise.resolve(void response.destroy()),
    };
    return {
      status: response.statusCode ?? 0,
      headers: { get: (name) => response.headers[name]?.toString() ?? null },
      body: { getReader: () => reader },
    };
  };
}
