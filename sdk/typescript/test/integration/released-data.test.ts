import assert from 'node:assert/strict';
import { readFile } from 'node:fs/promises';
import { join } from 'node:path';
import { after, test } from 'node:test';
import { MemoryStore, parseKeyFile } from '../../src/index.js';
import { FileStore, loadKey } from '../../src/node/index.js';
import { TestCluster, waitUntil } from '../support/test-cluster.js';
import { assertStatus, listEntries, openWallet } from '../support/test-wallets.js';

const cluster = await TestCluster.startReleased('gateways');
after(() => cluster.stop());

/** Written by 38d83f2c, after two deposits, an unpaid withdrawal, a final payment and an unsent one. */
const released = JSON.parse(await readFile(join(cluster.directory, 'typescript-store.json'), 'utf8')) as {
  seed: string;
  keyFile: string;
  recipient: string;
  evidence: string;
};
const { key } = await parseKeyFile(released.keyFile, { passphrase: 'correct horse' });
const { recipient } = released;

test('the released key file and evidence file restore the balance', async () => {
  assert.equal(key.exportSeed(), released.seed);
  const wallet = await openWallet(cluster, { key, store: new MemoryStore() });
  await wallet.importEvidence(released.evidence);
  assert.equal(wallet.getStoredBalance(), 900n);
  await wallet.close();
});

test('the released store keeps its payments, resolves the open one and pays again', async () => {
  const store = await FileStore.open(join(cluster.directory, 'wallets/typescript'));
  const wallet = await openWallet(cluster, { key, store });
  assert.equal(wallet.getStoredBalance(), 900n);
  assert.deepEqual(
    wallet.listUnresolvedPayments().map(({ reference }) => reference),
    ['in-doubt', 'withdrawn'],
  );

  const from = await loadKey(cluster.treasuryKeyFile);
  await wallet.deposit({ amount: 700n, reference: 'first', from });
  assertStatus(await wallet.pay({ recipient, amount: 100n, reference: 'paid' }), 'final');
  // Its transfer has expired unsigned. A copied store first waits for any transfer of the original.
  const resolved = await waitUntil('the open payment to resolve', async () => {
    const { status } = await wallet.getPayment({ recipient, reference: 'in-doubt' });
    return status === 'unknown' ? undefined : status;
  });
  assert.equal(resolved, 'not_found');
  assertStatus(await wallet.pay({ recipient, amount: 5n, reference: 'after-upgrade' }), 'final');

  assert.equal(await wallet.getBalance(), 895n);
  assert.deepEqual(
    (await listEntries(wallet.debits)).map(({ amount }) => amount),
    [200n, 100n, 5n],
  );
  assert.deepEqual(
    (await listEntries(wallet.credits)).map(({ amount }) => amount),
    [700n, 500n],
  );
  await wallet.close();
  await store.close();
});
