import assert from 'node:assert/strict';
import { test, type TestContext } from 'node:test';
import { shuffleGateways } from '../src/client/gateway-order.js';
import { type Fetch, isConnectFailure } from '../src/client/http.js';
import { NodeGroup, type NodeRequest } from '../src/client/node-group.js';
import { StreamLag } from '../src/client/stream-lag.js';

/** Gateways `a` and `b` on a mocked clock. Each answers after its delay, or fails with its error. */
function createGateways(context: TestContext, behaviours: Record<string, number | Error>) {
  context.mock.timers.enable({ apis: ['setTimeout', 'Date'] });
  context.mock.method(performance, 'now', () => Date.now());
  const requests: { url: string; signal: AbortSignal }[] = [];
  const fetch: Fetch = (url, { signal }) =>
    new Promise((resolve, reject) => {
      requests.push({ url, signal });
      const behaviour = behaviours[url];
      if (behaviour instanceof Error) reject(behaviour);
      else setTimeout(() => resolve({ status: 200 }), behaviour);
      signal.addEventListener('abort', () => reject(new Error('aborted')));
    });
  const options = { idleTimeoutMillis: 5000, countGateways: () => 2 };
  const group = new NodeGroup({ listUrls: () => ['a', 'b'] }, fetch, options);
  /** Makes one attempt, and returns its duration or its error. */
  const send = async (request: Partial<NodeRequest> = {}): Promise<unknown> => {
    const startTime = Date.now();
    const results: unknown[] = [];
    const consume = async () => {
      for await (const chunk of group.streamChunks({ path: '', signal: undefined, ...request }))
        assert.equal(chunk.length, 0);
      return Date.now() - startTime;
    };
    consume().then(results.push.bind(results), results.push.bind(results));
    for (;;) {
      await new Promise(setImmediate);
      if (results.length > 0) return results[0];
      context.mock.timers.tick(100);
    }
  };
  return { requests, send, listUrls: () => requests.map(({ url }) => url).join('') };
}

test('a request leaves a silent gateway within 2 s, and later ones start at the next', async (context) => {
  const { requests, send, listUrls } = createGateways(context, { a: 60_000, b: 100 });
  assert.deepEqual([await send(), await send()], [1500, 100]);
  assert.equal(listUrls(), 'abb');
  assert.equal(requests[0]?.signal.aborted, true);
});

test('only two requests are hedged while every answer is slow', async (context) => {
  const { send, listUrls } = createGateways(context, { a: 4500, b: 4500 });
  for (let index = 0; index < 5; index++) assert.equal(await send(), 4500);
  assert.equal(listUrls(), 'ababaaa');
});

test('a transfer whose call has ended is not hedged', async (context) => {
  const { send, listUrls } = createGateways(context, { a: 3000, b: 100 });
  assert.equal(await send({ canRepeat: () => false }), 3000);
  assert.equal(listUrls(), 'a');
});

test('a refused hedge neither ends the request nor proves that nothing was sent', async (context) => {
  const refusal = Object.assign(new Error('refused'), { syscall: 'connect' });
  const behaviours = { a: 2000, b: refusal };
  const { send, listUrls } = createGateways(context, behaviours);
  assert.equal(await send(), 2000);
  behaviours.a = 60_000;
  const error = await send();
  assert.equal(listUrls(), 'abab');
  assert.ok(error instanceof Error && !isConnectFailure(error));
});

test('the next gateway is in another site', () => {
  const nodes = ['a1', 'a2', 'a3', 'b1', 'b2', 'b3'].map((url) => ({ url, host: url, site: url[0] }));
  const orders = Array.from({ length: 300 }, () => shuffleGateways(nodes, nodes));
  assert.equal(new Set(orders.map(([first]) => first)).size, nodes.length);
  for (const order of orders) assert.match(order.map(({ site }) => site).join(''), /^(ababab|bababa)$/);
});

test('a stream lags only by entries that were signed while it was open', () => {
  const lag = new StreamLag();
  const recordArrival = (signingTime: number, now: number) =>
    lag.recordArrival(new Date(1e12 + signingTime), now);
  lag.recordOpening(0);
  assert.deepEqual([recordArrival(-60_000, 10), recordArrival(1000, 1020)], [false, false]);
  lag.recordOpening(30_000);
  assert.deepEqual(
    [recordArrival(2000, 30_010), recordArrival(31_000, 35_000), recordArrival(32_000, 38_000)],
    [false, false, true],
  );
});
