import assert from 'node:assert/strict';
import { readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { after, test } from 'node:test';
import {
  type Fetch,
  InputError,
  MemoryStore,
  Nereid,
  SigningKey,
  VerificationError,
} from '../../src/index.js';
import { createFetch } from '../../src/node/index.js';
import { LedgerHead } from '../../src/protocol/ledger-types.js';
import { DriverProcess } from '../scenarios/driver-process.js';
import { TestCluster } from '../support/test-cluster.js';
import { assertStatus, openWallet } from '../support/test-wallets.js';

const cluster = await TestCluster.startDeployment(1);
after(() => cluster.stop());
const fetch = createFetch(cluster.clientJson.ca_certificate);
const runOperator = (...args: string[]) => cluster.runCli('operator', ...args, '--deployment', 'cluster');
const getHost = (name: string) =>
  new URL(cluster.nodes.find((node) => node.name === name)?.url ?? '').hostname;

test('a client with the first client.json uses an added zone, and follows its gateway', async () => {
  const payer = await openWallet(cluster, { balance: 100n });
  const firstNodes = [...cluster.nodes];
  await runOperator('add-zone', '1', '--on', [0, 1, 2].map((index) => getHost(`zone-0-${index}`)).join());
  await cluster.startAddedNodes();
  for (const node of firstNodes) await cluster.restartNode(node);

  // The topology lists zone 1, which cannot answer a new store's search before its registration.
  const newcomer = await openWallet(cluster);
  assertStatus(await payer.pay({ recipient: newcomer.address, amount: 1n }), 'final');
  assertStatus(await newcomer.pay({ recipient: payer.address, amount: 1n }), 'final');
  const oldHead = LedgerHead.toJson(await new Nereid(cluster.clientJson, { fetch }).ledger.getHead());
  await runOperator('register-zone', '1', '--bond', '1000', '--fund-from', cluster.treasuryKeyFile);

  let learnedJson: unknown;
  const client = new Nereid(cluster.clientJson, { fetch, onTopologyChange: (json) => (learnedJson = json) });
  const [key, store] = [SigningKey.generate(), new MemoryStore()];
  const shop = await client.openWallet({ key, zone: 1, store });
  assertStatus(await payer.pay({ recipient: shop.address, amount: 30n }), 'final');
  assertStatus(await shop.pay({ recipient: payer.address, amount: 5n, reference: 'rent' }), 'final');
  await shop.close();
  const restored = await new Nereid(cluster.clientJson, { fetch }).restoreWallet({
    key,
    store: new MemoryStore(),
  });
  assert.equal(restored.address, shop.address);

  // The key moves to zone 0, on a device whose `client.json` lacks the zone in which it has paid.
  const openMovedWallet = (movedFetch: Fetch) =>
    new Nereid(cluster.clientJson, { fetch: movedFetch }).openWallet({
      key,
      zone: 0,
      store: new MemoryStore(),
    });
  const rent = { recipient: payer.address, amount: 5n, reference: 'rent' };
  const withoutHead = await openMovedWallet((url, init) =>
    url.includes('/v1/ledger/head') ? Promise.reject(new Error('unreachable')) : fetch(url, init),
  );
  assertStatus(await payer.pay({ recipient: withoutHead.address, amount: 20n }), 'final');
  // Only a head has the key that verifies the added zone's answer.
  assertStatus(await withoutHead.pay(rent, { timeoutMillis: 9000 }), 'not_sent');
  const withOldHead = await openMovedWallet((url, init) =>
    url.endsWith('/v1/ledger/head') ? Promise.resolve(Response.json(oldHead)) : fetch(url, init),
  );
  const repeat = await withOldHead.pay(rent);
  assertStatus(repeat, 'final');
  assert.equal(repeat.duplicate, true);
  const firstClientFile = join(cluster.directory, 'first-client.json');
  await writeFile(firstClientFile, JSON.stringify(cluster.clientJson));
  for (const sdk of ['typescript', 'java'] as const) {
    const driver = new DriverProcess(sdk);
    try {
      const device = { client_file: firstClientFile, directory: join(cluster.directory, `moved-${sdk}`) };
      await driver.call('open', { ...device, seed: key.exportSeed(), zone: 0, clock_offset_millis: 0 });
      const payment = { recipient: payer.address, amount: '5', reference: 'rent', timeout_millis: 120_000 };
      assert.equal((await driver.call('pay', payment)).duplicate, true, sdk);
    } finally {
      await driver.kill();
    }
  }
  const current = JSON.parse(await readFile(cluster.clientFile, 'utf8')) as { topology: object };
  assert.deepEqual(learnedJson, { ...current, topology: { ...current.topology, revoked_serials: [] } });
  assert.equal((await client.getAudit({ epoch: 'next' })).zones.length, 2);
  await assert.rejects(client.openWallet({ key, zone: 2, store: new MemoryStore() }), InputError);

  const offline = new Nereid(cluster.clientJson, { fetch: () => assert.fail('a request') });
  await (await offline.openWallet({ key, zone: 1, store })).close();

  const alteringFetch: Fetch = async (url, init) => {
    const response = await fetch(url, init);
    if (!url.includes('/v1/topology')) return response;
    const { signed_topology: signed } = learnedJson as { signed_topology: { terms: object } };
    return Response.json({ ...signed, terms: { ...signed.terms, revision: '9' } });
  };
  await assert.rejects(
    new Nereid(cluster.clientJson, { fetch: alteringFetch }).openWallet({
      key,
      zone: 1,
      store: new MemoryStore(),
    }),
    VerificationError,
  );

  await runOperator('add-gateway', getHost('ledger'));
  await cluster.startAddedNodes();
  await runOperator('remove-gateway', 'gateway-0');
  process.kill(firstNodes.find(({ name }) => name === 'gateway-0')?.pid ?? NaN);
  assertStatus(await payer.pay({ recipient: shop.address, amount: 1n }), 'final');
});
