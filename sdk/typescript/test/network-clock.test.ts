import assert from 'node:assert/strict';
import { test, type TestContext } from 'node:test';
import { Network } from '../src/client/network.js';
import { ClientConfig } from '../src/client/topology.js';
import { LedgerHead } from '../src/index.js';
import { evidenceVectors } from './support/fixtures.js';

const HOUR_MILLIS = 3_600_000;
const head = evidenceVectors.heads.recipient_live;
const trueTime = Number(LedgerHead.fromJson(head).signedHeader.header.time);
const nodes = ['ledger', 'watchtower-0', 'zone-0-0', 'zone-1-0'].map((name) => ({
  name,
  url: 'http://127.0.0.1:26000',
}));
const topology = { nodes, zone_watchtowers: [['watchtower-0'], ['watchtower-0']] };

for (const [clock, localTime, nodeTime] of [
  ["a node's", trueTime, trueTime + 2 * HOUR_MILLIS],
  ['the local', trueTime + 2 * HOUR_MILLIS, trueTime],
] as const) {
  test(`the time is right although ${clock} clock is wrong`, async (context) => {
    context.mock.method(Date, 'now', () => localTime);
    const network = new Network(ClientConfig.fromJson({ genesis: evidenceVectors.genesis, topology }), {
      fetch: (url) =>
        Promise.resolve(Response.json(url.includes('/v1/time') ? { time_micros: `${nodeTime}000` } : head)),
    });
    assert.equal(await network.clock.readTime(), trueTime);
  });
}

/** Returns a clock that is 2 hours slow, behind two gateways. `respond` returns undefined for silence. */
function createSlowClock(context: TestContext, respond: (url: string) => Response | undefined) {
  const now = context.mock.method(Date, 'now', () => trueTime - 2 * HOUR_MILLIS);
  const gateways = ['http://first', 'http://second'].map((url) => ({ url, stream_url: url }));
  const config = ClientConfig.fromJson({
    genesis: evidenceVectors.genesis,
    topology: { ...topology, gateways },
  });
  const { clock } = new Network(config, {
    fetch: (url, { signal }) =>
      new Promise((resolve, reject) => {
        const response = respond(url);
        if (response) resolve(response);
        signal.addEventListener('abort', () => reject(new Error('aborted')));
      }),
  });
  return { clock, now };
}

const answerRequest = (url: string) =>
  Response.json(url.includes('/v1/time') ? { time_micros: `${trueTime}000` } : head);

test('the time is right although the first gateway is silent', async (context) => {
  let silentHost: string | undefined;
  const { clock } = createSlowClock(context, (url) =>
    new URL(url).host === (silentHost ??= new URL(url).host) ? undefined : answerRequest(url),
  );
  assert.equal(await clock.readTime(), trueTime);
});

test('a failed read of the time is repeated within seconds', async (context) => {
  let isOffline = true;
  const { clock, now } = createSlowClock(context, (url) => (isOffline ? undefined : answerRequest(url)));
  assert.equal(await clock.readTime(), trueTime - 2 * HOUR_MILLIS);
  isOffline = false;
  now.mock.mockImplementation(() => trueTime - 2 * HOUR_MILLIS + 10_000);
  assert.equal(await clock.readTime(), trueTime);
});
