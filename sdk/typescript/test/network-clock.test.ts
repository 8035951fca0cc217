import assert from 'node:assert/strict';
import { test } from 'node:test';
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
