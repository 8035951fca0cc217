// A phone and a till on a network from `nereid init`. The last test destroys it.
import assert from 'node:assert/strict';
import { readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { after, test } from 'node:test';
import {
  formatKeyFile,
  formatSeedPhrase,
  MemoryStore,
  Nereid,
  parseSeedPhrase,
  SigningKey,
  ZoneSealedError,
} from '../../src/index.js';
import { createFetch, loadClient, loadKey, loadKeyFile } from '../../src/node/index.js';
import { SlowLink } from '../support/slow-link.js';
import { PASSPHRASE, TestCluster } from '../support/test-cluster.js';
import { assertStatus, createHistory, openWallet } from '../support/test-wallets.js';

const cluster = await TestCluster.startDeployment(2);
after(() => cluster.stop());
const nereid = await loadClient(cluster.clientFile, { timeoutMillis: 120_000 });
const createClusterFetch = () => createFetch(cluster.clientJson.ca_certificate);

test('a refund and a repeated deposit read no history', async () => {
  const { key, payer, shop } = await createHistory(cluster, 200);
  const payment = await shop.pay({ recipient: payer.address, amount: 100n });
  assertStatus(payment, 'final');
  const deposit = { amount: 5n, reference: 'top-up', from: await loadKey(cluster.treasuryKeyFile) };
  const { id } = await shop.deposit(deposit);
  assertStatus(await payer.refund({ receipt: payment.receipt, amount: 60n, key: 'first' }), 'final');

  const link = await SlowLink.start(cluster.clientJson, 0, Infinity);
  const client = new Nereid(link.clientJson, { fetch: createClusterFetch(), timeoutMillis: 120_000 });
  try {
    const restarted = await client.openWallet({ key, zone: 0, store: new MemoryStore() });
    const refund = await restarted.refund({ receipt: payment.receipt, amount: 41n, key: 'second' });
    assert.equal(refund.status === 'abandoned' && refund.reason, 'refund_exceeds_payment');
    const delegate = SigningKey.generate();
    const delegation = await shop.createDelegation({
      delegate: delegate.publicKey,
      expiresInMillis: 600_000,
    });
    const { entries } = await client
      .getChannel({ key: delegate, delegation })
      .credits.getPage({ depositId: id });
    assert.deepEqual(
      entries.map(({ sequence }) => sequence),
      [201n],
    );
    // Either chain has over 200 KB.
    assert.ok(link.byteCount < 100_000, `${link.byteCount} bytes`);
  } finally {
    link.stop();
  }
  assert.deepEqual([(await shop.deposit(deposit)).duplicate, await shop.getBalance()], [true, 165n]);
});

test('a restore finds the zone, and fails for a key or a zone without a channel', async () => {
  const key = SigningKey.generate();
  await openWallet(cluster, { key, zone: 1, balance: 70n });
  const restored = await nereid.restoreWallet({
    key: parseSeedPhrase(formatSeedPhrase(key)),
    store: new MemoryStore(),
  });
  assert.deepEqual([restored.zone, restored.getStoredBalance()], [1, 70n]);
  await assert.rejects(
    nereid.restoreWallet({ key, zone: 0, store: new MemoryStore() }),
    /no channel in zone 0, but in 1/,
  );
  await assert.rejects(
    nereid.restoreWallet({ key: SigningKey.generate(), store: new MemoryStore() }),
    /has no channel in any zone/,
  );
});

test('the CLI and the SDK read the encrypted key and the evidence of each other', async () => {
  const getPath = (name: string) => join(cluster.directory, name);
  const key = SigningKey.generate();
  const wallet = await openWallet(cluster, { key, zone: 1, balance: 1234n });
  const keyFile = await formatKeyFile(
    { key, zone: 1, networkId: nereid.networkId },
    { passphrase: PASSPHRASE },
  );
  await writeFile(getPath('sdk-key.json'), keyFile, { mode: 0o600 });
  await writeFile(getPath('sdk-evidence.json'), await wallet.exportEvidence(), { mode: 0o600 });
  await cluster.runCli(
    'wallet',
    'restore',
    '-w',
    'restored',
    '--key',
    'sdk-key.json',
    '--evidence',
    'sdk-evidence.json',
  );
  assert.match(await cluster.runCli('wallet', 'balance', '-w', 'restored', '--offline'), /12\.34/);

  await cluster.runCli(
    'wallet',
    'export',
    '-w',
    'restored',
    '--key',
    'cli-key.json',
    '--evidence',
    'cli-evidence.json',
  );
  const exported = await loadKeyFile(getPath('cli-key.json'), { passphrase: PASSPHRASE.normalize('NFD') });
  assert.deepEqual([exported.key.publicKey, exported.zone], [key.publicKey, 1]);
  await assert.rejects(
    loadKeyFile(getPath('cli-key.json'), { passphrase: 'another' }),
    /passphrase: it is wrong/,
  );
  const copy = await nereid.openWallet({ key, zone: 1, store: new MemoryStore() });
  const evidence = await readFile(getPath('cli-evidence.json'), 'utf8');
  await assert.rejects(copy.importEvidence(evidence.replaceAll('"1234"', '"9234"')), /Merkle root/);
  await copy.importEvidence(evidence);
  assert.equal(copy.getStoredBalance(), 1234n);
});

test('a till exits from its store alone, after its zone and the watchtowers are lost', async () => {
  const key = SigningKey.generate();
  const store = new MemoryStore();
  const [payer, till] = await Promise.all([
    openWallet(cluster, { balance: 10_000n }),
    openWallet(cluster, { key, store, zone: 1 }),
  ]);
  const credits = till.credits.stream();
  for (const amount of [7000n, 500n]) {
    assertStatus(await payer.pay({ recipient: till.address, amount }), 'final');
    assert.equal((await credits.next()).value?.amount, amount);
  }
  await credits.return();
  cluster.signalZone(1, 'SIGKILL');
  cluster.signalWatchtowers('SIGKILL');

  const reopened = await nereid.openWallet({ key, zone: 1, store });
  await reopened.exit();
  assert.equal((await reopened.waitForExit({ timeoutMillis: 600_000 })).paidTotal, 7500n);
  assert.equal(await nereid.ledger.getAccountBalance(key.publicKey), 7500n);
  assert.equal(reopened.getStoredBalance(), 0n);
  await assert.rejects(reopened.getBalance(), ZoneSealedError);
  assert.ok(!(await nereid.ledger.listOpenZones()).includes(1));
  await assert.rejects(reopened.getView({ timeoutMillis: 1 }), ZoneSealedError);
});
