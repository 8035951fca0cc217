import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Network } from '../src/client/network.js';
import { ClientConfig } from '../src/client/topology.js';
import { LedgerHead } from '../src/index.js';
import { evidenceVectors } from './support/fixtures.js';

const head = evidenceVectors.heads.recipient_live;
const createNodes = (...names: string[]) => names.map((name) => ({ name, url: `http://${name}` }));
const topology = {
  nodes: createNodes('ledger', 'watchtower-0', 'zone-0-0', 'zone-1-0'),
  ledger_copies: createNodes('ledger-1', 'ledger-2'),
  zone_watchtowers: [['watchtower-0'], ['watchtower-0']],
};

for (const survivor of ['ledger', 'ledger-1', 'ledger-2']) {
  test(`a ledger call reaches ${survivor} if no other node runs`, async () => {
    const network = new Network(ClientConfig.fromJson({ genesis: evidenceVectors.genesis, topology }), {
      fetch: (url) =>
        new URL(url).host === survivor
          ? Promise.resolve(Response.json(head))
          : Promise.reject(new TypeError('connection refused')),
    });
    const { signedHeader } = await network.fetchHead({}, network.ledger);
    assert.equal(signedHeader.header.height, LedgerHead.fromJson(head).signedHeader.header.height);
  });
}
