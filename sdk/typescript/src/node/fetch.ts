import http, { type IncomingMessage } from 'node:http';
import https from 'node:https';
import type { Fetch } from '../index.js';

/** Below the idle timeout of common proxies, so that a request rarely meets a closing connection. */
const IDLE_CONNECTION_MILLIS = 30_000;

/**
 * Returns a `fetch` that trusts only `caCertificate` (PEM), or Node's roots if it is undefined.
 * Node's global `fetch` cannot be given an authority.
 */
export function createFetch(caCertificate: string | undefined): Fetch {
  const agentOptions = { keepAlive: true, timeout: IDLE_CONNECTION_MILLIS };
  const plain = { module: http, agent: new http.Agent(agentOptions) };
  const secure = { module: https, agent: new https.Agent({ ...agentOptions, ca: caCertificate }) };
  return async (url, { method, headers, body, signal }) => {
    const { module, agent } = url.startsWith('https:') ? secure : plain;
    const response = await new Promise<IncomingMessage>((resolve, reject) => {
      module.request(url, { method, headers, signal, agent }, resolve).on('error', reject).end(body);
    });
    const chunks = response[Symbol.asyncIterator]() as AsyncIterator<Uint8Array, undefined>;
    const reader = {
      read: () => chunks.next(),
      cancel: () => Promise.resolve(void response.destroy()),
    };
    return { status: response.statusCode ?? 0, body: { getReader: () => reader } };
  };
}
