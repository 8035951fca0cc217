import assert from 'node:assert/strict';
import { describe, test } from 'node:test';
import { Network } from '../src/client/network.js';
import { ClientConfig } from '../src/client/topology.js';
import { type Fetch, MemoryStore, Nereid, SigningKey, TimeoutError } from '../src/index.js';
import { KeyChannels } from '../src/wallet/key-channels.js';
import { evidenceVectors } from './support/fixtures.js';

/** Outlasts the first search, which waits 6 s for the watchtowers. */
const TIMEOUT_MILLIS = 12_000;

const nodes = ['ledger', 'watchtower-0', 'zone-0-0', 'zone-1-0'].map((name) => ({
  name,
  url: 'http://127.0.0.1:26000',
}));
const topology = { nodes, zone_watchtowers: [['watchtower-0'], ['watchtower-0']] };

function createNotFound(): Response {
  const error = { code: 'not_found', message: '', outcome_known: true, retry_after_millis: 0 };
  return Response.json(error, { status: 404 });
}

/** Looks up a payment from a new store in zone 0. Only the ledger answers, with `not_found` on `emptyRoutes`. */
async function lookUpPayment(headName: string, emptyRoutes = ['/v1/exits/', '/v1/topology']) {
  const createResponse = (url: string) => {
    if (url.includes('/v1/ledger/head')) return Response.json(evidenceVectors.heads[headName]);
    if (!emptyRoutes.some((route) => url.includes(route))) return new Response('', { status: 502 });
    return createNotFound();
  };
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

/** Looks for a payment in zone 1, whose seal is known. No node answers, except with its topology if `isOnline`. */
async function searchSealedZone(isOnline: boolean) {
  const fetch: Fetch = (url) => {
    if (url.includes('/v1/ledger/head'))
      return Promise.resolve(Response.json(evidenceVectors.heads.recipient_retired_and_sealed));
    return isOnline && url.includes('/v1/topology')
      ? Promise.resolve(createNotFound())
      : Promise.reject(new Error('unreachable'));
  };
  const network = new Network(ClientConfig.fromJson({ genesis: evidenceVectors.genesis, topology }), {
    fetch,
  });
  await network.fetchHead();
  const channels = new KeyChannels(network, SigningKey.generate());
  const payment = { recipient: channels.getChannel(0).address, reference: 'rent' };
  return network.runCall({ timeoutMillis: 20_000 }, (signal) => channels.findDebit([1], payment, signal));
}

describe('the silent watchtowers of a sealed zone', { concurrency: true }, () => {
  test('count as lost if the device is online', async () =>
    assert.equal(await searchSealedZone(true), undefined));
  test('decide nothing if the device is offline', () =>
    assert.rejects(searchSealedZone(false), TimeoutError));
});
