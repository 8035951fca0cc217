import assert from 'node:assert/strict';
import { describe, test } from 'node:test';
import { MemoryStore, Nereid, SigningKey } from '../src/index.js';
import { evidenceVectors } from './support/fixtures.js';

/** Outlasts the first search, which waits 6 s for the watchtowers. */
const TIMEOUT_MILLIS = 12_000;

/** Looks up a payment from a new store in zone 0. Only the ledger answers, with `not_found` on `emptyRoutes`. */
async function lookUpPayment(headName: string, emptyRoutes = ['/v1/exits/', '/v1/topology']) {
  const nodes = ['ledger', 'watchtower-0', 'zone-0-0', 'zone-1-0'].map((name) => ({
    name,
    url: 'http://127.0.0.1:26000',
  }));
  const createResponse = (url: string) => {
    if (url.includes('/v1/ledger/head')) return Response.json(evidenceVectors.heads[headName]);
    if (!emptyRoutes.some((route) => url.includes(route))) return new Response('', { status: 502 });
    const error = { code: 'not_found', message: '', outcome_known: true, retry_after_millis: 0 };
    return Response.json(error, { status: 404 });
  };
  const topology = { nodes, zone_watchtowers: [['watchtower-0'], ['watchtower-0']] };
  const nereid = new Nereid(
    { genesis: evidenceVectors.genesis, topology },
    { fetch: (url) => Promise.resolve(createResponse(url)), timeoutMillis: TIMEOUT_MILLIS },
  );
  const openWallet = (store: MemoryStore) =>
    nereid.openWallet({ key: SigningKey.generate(), zone: 0, store });
  const store = new MemoryStore();
  const [wallet, shop] = await Promise.all([openWallet(store), openWallet(new MemoryStore())]);
  const lookup = await wallet.getPayment({ recipient: shop.address, reference: 'rent' });
  const document = JSON.parse((await store.load()) ?? '{}') as { earlier_zones?: number[] | null };
  return { lookup, earlierZones: document.earlier_zones ?? undefined };
}

describe('the search of a zone whose watchtowers are silent', { concurrency: true }, () => {
  test('stays incomplete while the zone is not sealed', async () => {
    const { lookup, earlierZones } = await lookUpPayment('recipient_live');
    assert.equal(earlierZones, undefined);
    assert.ok(lookup.status === 'unknown');
    assert.match(String(lookup.cause), /the watchtowers of zone 1 do not answer/);
  });

  test('stays incomplete while no node confirms the list of zones', async () => {
    const { earlierZones } = await lookUpPayment('recipient_retired_and_sealed', ['/v1/exits/']);
    assert.equal(earlierZones, undefined);
  });

  test('finds no channel once the zone is sealed', async () => {
    assert.deepEqual((await lookUpPayment('recipient_retired_and_sealed')).earlierZones, []);
  });
});
