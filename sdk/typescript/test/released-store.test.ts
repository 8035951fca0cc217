import assert from 'node:assert/strict';
import { test } from 'node:test';
import { MemoryStore, Nereid, SigningKey } from '../src/index.js';
import { readJson } from './support/fixtures.js';

/** Written by dceecdca, after two deposits, a withdrawal, a final payment and one that got no answer. */
const released = readJson('sdk/typescript/test/fixtures/store-version-2.json') as {
  client: unknown;
  seed: string;
  recipient: string;
  document: string;
};

test('a store of version 2 opens with its evidence and its unresolved payment', async () => {
  const { recipient } = released;
  const nereid = new Nereid(released.client, { fetch: () => Promise.reject(new Error('offline')) });
  const store = new MemoryStore();
  await store.save(released.document);
  const wallet = await nereid.openWallet({ key: SigningKey.fromSeed(released.seed), zone: 0, store });
  assert.equal(wallet.getStoredBalance(), 900n);
  assert.deepEqual(wallet.listUnresolvedPayments(), [
    { recipient, amount: 30n, reference: 'in-doubt', status: 'unknown' },
  ]);
  assert.equal((await wallet.getPayment({ recipient, reference: 'paid' })).status, 'final');
});
