import assert from 'node:assert/strict';
import { describe, test } from 'node:test';
import { Network } from '../src/client/network.js';
import { ClientConfig } from '../src/client/topology.js';
import { type Fetch, MemoryStore, Nereid, SigningKey, TimeoutError } from '../src/index.js';
import { computeNetworkId } from '../src/protocol/hashes.js';
import {
  AuditedHead,
  DisputeSummary,
  Genesis,
  LedgerHead,
  LedgerHeader,
} from '../src/protocol/ledger-types.js';
import { encodeMessage, hashMessage, Tag } from '../src/protocol/messages.js';
import { KeyChannels } from '../src/wallet/key-channels.js';
import { evidenceVectors } from './support/fixtures.js';

/** Outlasts the first search, which waits 6 s for the watchtowers. */
const TIMEOUT_MILLIS = 12_000;

const nodes = ['ledger', 'watchtower-0', 'zone-0-0', 'zone-1-0'].map((name) => ({
  name,
  url: 'http://127.0.0.1:26000',
}));
const topology = { nodes, zone_watchtowers: [['watchtower-0'], ['watchtower-0']] };

/** Returns a network whose zone 1 is sealed and in the fallback, under a ledger key of the test's own. */
async function createFallback() {
  const key = SigningKey.generate();
  const genesis = { ...Genesis.fromJson(evidenceVectors.genesis), ledgerKey: key.publicKey };
  const { signedHeader, summary } = LedgerHead.fromJson(evidenceVectors.heads.recipient_retired_and_sealed);
  const header = { ...signedHeader.header, networkId: computeNetworkId(genesis) };
  const disputes = {
    headerHash: hashMessage(Tag.LEDGER_HEADER, LedgerHeader, header),
    fallbackWindow: 1n,
    zones: summary.zones.map(({ sealedAt }) => ({
      slots: [{ generation: 0, lost: false }],
      booksHash: header.priorHash,
      frozenAt: sealedAt,
      fallbackAt: sealedAt,
      unattestedSince: 0n,
      exitCount: 0,
      approvedExitCount: 0,
    })),
  };
  const head = AuditedHead.toJson({
    signedHeader: {
      header,
      signature: await key.sign(encodeMessage(Tag.LEDGER_HEADER, LedgerHeader, header)),
    },
    summary,
    disputes: {
      summary: disputes,
      signature: await key.sign(encodeMessage(Tag.DISPUTE_SUMMARY, DisputeSummary, disputes)),
    },
  });
  return { genesis: Genesis.toJson(genesis), head };
}

const fallback = await createFallback();
const getNetwork = (headName: string) =>
  headName === 'fallback'
    ? fallback
    : { genesis: evidenceVectors.genesis, head: evidenceVectors.heads[headName] };

function createNotFound(): Response {
  const error = { code: 'not_found', message: '', outcome_known: true, retry_after_millis: 0 };
  return Response.json(error, { status: 404 });
}

/** Looks up a payment from a new store in zone 0. Only the ledger answers, with `not_found` on `emptyRoutes`. */
async function lookUpPayment(headName: string, emptyRoutes = ['/v1/exits/', '/v1/topology']) {
  const { genesis, head } = getNetwork(headName);
  const createResponse = (url: string) => {
    if (url.includes('/v1/ledger/head')) return Response.json(head);
    if (!emptyRoutes.some((route) => url.includes(route))) return new Response('', { status: 502 });
    return createNotFound();
  };
  const nereid = new Nereid(
    { genesis, topology },
    { fetch: (url) => Promise.resolve(createResponse(url)), timeoutMillis: TIMEOUT_MILLIS },
  );
  const openWallet = (store: MemoryStore) =>
    nereid.openWallet({ key: SigningKey.fromSeed(SigningKey.generate().exportSeed()), zone: 0, store });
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

  test('stays incomplete while the zone is only sealed', async () => {
    const { lookup, earlierZones } = await lookUpPayment('recipient_retired_and_sealed');
    assert.equal(lookup.status, 'unknown');
    assert.equal(earlierZones, undefined);
  });

  test('finds no channel once the zone is in the fallback', async () => {
    assert.deepEqual((await lookUpPayment('fallback')).earlierZones, []);
  });
});

/** Looks for a payment in zone 1, whose seal is known. No node answers, except with its topology if `isOnline`. */
async function searchSealedZone(headName: string, isOnline: boolean) {
  const { genesis, head } = getNetwork(headName);
  const fetch: Fetch = (url) => {
    if (url.includes('/v1/ledger/head')) return Promise.resolve(Response.json(head));
    return isOnline && url.includes('/v1/topology')
      ? Promise.resolve(createNotFound())
      : Promise.reject(new Error('unreachable'));
  };
  const network = new Network(ClientConfig.fromJson({ genesis, topology }), {
    fetch,
  });
  await network.fetchHead();
  const channels = new KeyChannels(network, SigningKey.generate());
  const payment = { recipient: channels.getChannel(0).address, reference: 'rent' };
  return network.runCall({ timeoutMillis: 20_000 }, (signal) => channels.findDebit([1], payment, signal));
}

describe('the silent watchtowers of a sealed zone', { concurrency: true }, () => {
  test('count as lost in the fallback, if the device is online', async () =>
    assert.equal(await searchSealedZone('fallback', true), undefined));
  test('decide nothing before the fallback', () =>
    assert.rejects(searchSealedZone('recipient_retired_and_sealed', true), TimeoutError));
  for (const headName of ['recipient_retired_and_sealed', 'fallback'])
    test(`decide nothing if the device is offline, with the head ${headName}`, () =>
      assert.rejects(searchSealedZone(headName, false), TimeoutError));
});
