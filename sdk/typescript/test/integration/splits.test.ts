// Splits on real processes, in three zones.
import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import {
  type Fetch,
  formatAddress,
  MemoryStore,
  ReferenceConflictError,
  SigningKey,
} from '../../src/index.js';
import { loadClient } from '../../src/node/index.js';
import { TestCluster, waitUntil } from '../support/test-cluster.js';
import {
  assertStatus,
  copyStore,
  describeResult,
  interceptRequest,
  listEntries,
  openWallet,
  runConcurrently,
} from '../support/test-wallets.js';

const cluster = await TestCluster.startDev('--zones', '3', '--challenge-window', '60');
after(() => cluster.stop());
const nereid = await loadClient(cluster.clientFile, { timeoutMillis: 120_000 });

/** Returns a payer in zone 0, and a payment of 100 that gives 70, 20 and 10 to payees in zones 1, 2 and 0. */
async function createParties(balance: bigint) {
  const key = SigningKey.generate({ homeZone: 0 });
  const store = new MemoryStore();
  const [payer, seller, platform, operator] = await Promise.all([
    openWallet(cluster, { key, store, balance }),
    openWallet(cluster, { zone: 1 }),
    openWallet(cluster, { zone: 2 }),
    openWallet(cluster),
  ]);
  const shares = [
    { recipient: platform.address, amount: 20n },
    { recipient: operator.address, amount: 10n },
  ];
  const payment = { recipient: seller.address, amount: 100n, reference: 'order-1', shares };
  const readBalances = () =>
    Promise.all([payer, seller, platform, operator].map((wallet) => wallet.getBalance()));
  return { key, store, payer, seller, platform, payment, readBalances };
}

test('an invoice pays three zones once, and each recipient refunds its own part', async () => {
  const { key, payer, seller, platform, payment, readBalances } = await createParties(1000n);
  const invoice = await seller.createInvoice(payment);
  const impostor = await openWallet(cluster, { balance: 200n });
  await impostor.pay({ ...payment, amount: 70n, shares: undefined });
  assert.equal((await seller.getInvoiceState(invoice)).status, 'open');
  const copy = await openWallet(cluster, { key });

  const results = await runConcurrently(6, (index) => (index % 2 ? copy : payer).payInvoice(invoice.uri));

  const [result = assert.fail(), ...others] = results.filter(
    (other) => 'duplicate' in other && !other.duplicate,
  );
  assert.deepEqual([others.length, ...new Set(results.map(describeResult))], [0, 'final']);
  assertStatus(result, 'final');
  assert.deepEqual([result.amount, result.parts?.map(({ amount }) => amount)], [100n, [70n, 20n, 10n]]);
  assert.deepEqual(await readBalances(), [900n, 140n, 20n, 10n]);
  const split = result.split ?? assert.fail();
  assert.equal(await nereid.verifier.verifySplitReceipt({ split, receipt: result.receipt }), result.id);
  const state = await seller.getInvoiceState(invoice);
  assert.deepEqual(['payment' in state && state.payment.id, state.otherCredits.length], [result.id, 1]);
  const restored = await nereid.restoreWallet({ key, store: new MemoryStore() });
  for (const wallet of [payer, restored]) {
    const parts: unknown = result.parts?.map((part) => ({ ...part, duplicate: true }));
    assert.deepEqual(await wallet.getPayment(payment), { ...result, parts, duplicate: true });
    assert.deepEqual(wallet.listUnresolvedPayments(), []);
    for (const change of [{ shares: undefined, amount: 70n }, { shares: [...payment.shares].reverse() }])
      await assert.rejects(wallet.pay({ ...payment, ...change }), ReferenceConflictError);
  }
  const [fee] = await listEntries(platform.credits);
  const receipt = fee?.receipt ?? assert.fail();
  await nereid.verifier.verifySplitReceipt({ split, receipt });
  const member = { recipient: platform.address, amount: 20n, reference: fee?.reference };
  await assert.rejects(payer.pay(member), ReferenceConflictError);
  assertStatus(await platform.refund({ receipt }), 'final');
  assert.equal(
    describeResult(await seller.refund({ receipt: result.receipt, amount: 71n, key: 'a' })),
    'refund_exceeds_payment',
  );
  assertStatus(await seller.refund({ receipt: result.receipt }), 'final');
  assert.deepEqual(await readBalances(), [990n, 70n, 0n, 10n]);
});

test('a split that fails pays no part, and a bad one signs nothing', async () => {
  const { payer, payment, readBalances } = await createParties(195n);
  const key = SigningKey.generate();
  const device = await payer.addDevice({ device: key.publicKey, paymentLimit: 100n, periodLimit: 195n });
  const phone = await nereid.openWallet({ key, device, store: new MemoryStore() });
  const payShare = (recipient: string) => payer.pay({ ...payment, shares: [{ recipient, amount: 1n }] });
  await assert.rejects(payShare(payer.address), /shares\.0\.recipient: .* is this wallet/);
  await assert.rejects(payShare(formatAddress(7, key.publicKey)), /shares: zone 7 does not exist/);
  await assert.rejects(payer.pay({ ...payment, amount: 30n }), /shares: their sum 30/);
  assert.equal(describeResult(await phone.pay({ ...payment, amount: 101n })), 'grant_limit');
  assertStatus(await phone.pay(payment), 'final');

  assert.equal(describeResult(await payer.pay({ ...payment, reference: 'order-2' })), 'insufficient_funds');
  await (await openWallet(cluster, { balance: 5n })).pay({ recipient: payer.address, amount: 5n });
  // The zone refuses this one, although each part fits the rest of the period's limit.
  const refused = await phone.pay({ ...payment, reference: 'order-2' });

  assertStatus(refused, 'abandoned');
  assert.deepEqual([refused.reason, refused.evidence?.transfer.split?.index], ['grant_limit', 0]);
  assert.deepEqual(phone.listUnresolvedPayments(), []);
  assert.deepEqual(await readBalances(), [100n, 70n, 20n, 10n]);
});

test('a split that was in flight at a crash is one unresolved payment, and is paid once', async () => {
  const { key, store, payment, readBalances } = await createParties(1000n);
  const { fetch, request } = interceptRequest('/v1/transfers/batch');
  const crashedStore = await copyStore(store);
  const crashed = await openWallet(cluster, { key, store: crashedStore, fetch });
  const result = crashed.pay(payment);
  const deliver = await request;
  const restarted = await openWallet(cluster, { key, store: await copyStore(crashedStore) });
  await crashed.close();
  assertStatus(await result, 'unknown');
  const { recipient, amount, reference } = payment;
  assert.deepEqual(restarted.listUnresolvedPayments(), [{ recipient, amount, reference, status: 'unknown' }]);
  assert.equal((await restarted.getPayment(payment)).status, 'unknown');
  await assert.rejects(restarted.pay({ ...payment, amount: 101n }), ReferenceConflictError);

  const [repeat] = await Promise.all([restarted.pay(payment), deliver()]);

  assertStatus(repeat, 'final');
  assert.deepEqual(restarted.listUnresolvedPayments(), []);
  assert.deepEqual(await readBalances(), [900n, 70n, 20n, 10n]);
});

test("a split is pending while one recipient's zone is paused", async () => {
  const { key, payment, readBalances } = await createParties(1000n);
  const pauseAtSubmission: Fetch = (url, init) => {
    if (url.endsWith('/v1/transfers/batch')) cluster.signalZone(2, 'SIGSTOP');
    return fetch(url, init);
  };
  const store = new MemoryStore();
  const payer = await openWallet(cluster, { key, store, fetch: pauseAtSubmission });
  const { recipient, amount, reference } = payment;
  let restarted;
  try {
    const result = await payer.pay(payment, { timeoutMillis: 6000 });
    assertStatus(result, 'pending');
    assert.deepEqual(
      [result.amount, result.parts?.map(describeResult)],
      [100n, ['final', 'pending', 'final']],
    );
    restarted = await openWallet(cluster, { key, store: await copyStore(store) });
    assert.deepEqual(restarted.listUnresolvedPayments(), [
      { recipient, amount, reference, status: 'pending' },
    ]);
    assert.equal((await restarted.getPayment(payment)).status, 'pending');
  } finally {
    cluster.signalZone(2, 'SIGCONT');
  }

  await waitUntil('the last receipt', async () => (await restarted.getPayment(payment)).status === 'final');
  assert.deepEqual(restarted.listUnresolvedPayments(), []);
  assert.deepEqual(await readBalances(), [900n, 70n, 20n, 10n]);
});

test('concurrent splits and plain payments are each paid once while the leader is killed', async () => {
  const { payer, payment, readBalances } = await createParties(100_000n);
  const payUntilFinal = (index: number) =>
    waitUntil(`payment ${index}`, async () => {
      const shares = index % 4 === 0 ? undefined : payment.shares;
      return (await payer.pay({ ...payment, reference: `order-${index}`, shares })).status === 'final';
    });

  const payments = runConcurrently(400, payUntilFinal);
  await payUntilFinal(0);
  await cluster.runWithLeaderKilled(0, () => payments);

  assert.deepEqual(await readBalances(), [60_000n, 31_000n, 6000n, 3000n]);
});

test("a split is delivered after a recipient's zone is lost, and is not paid again after the key has moved", async () => {
  const { key, payer, payment } = await createParties(1000n);
  const earlier = { ...payment, reference: 'earlier' };
  const first = await payer.pay(earlier);
  assertStatus(first, 'final');
  let isZoneLost = false;
  const killAtSubmission: Fetch = (url, init) => {
    if (!isZoneLost && (isZoneLost = url.endsWith('/v1/transfers/batch'))) cluster.signalZone(2, 'SIGKILL');
    return fetch(url, init);
  };
  const wallet = await openWallet(cluster, { key, fetch: killAtSubmission });

  const result = await wallet.pay(payment);

  assertStatus(result, 'delivered');
  assert.deepEqual(result.parts?.map(describeResult), ['final', 'delivered', 'final']);
  assert.equal(describeResult(await wallet.pay({ ...payment, reference: 'later' })), 'recipient_zone_sealed');
  assert.equal(await wallet.getBalance(), 800n);

  await wallet.exit();
  const moved = await openWallet(cluster, { key, zone: 1, balance: 500n });
  for (const repeat of [await moved.pay(earlier), await moved.getPayment(earlier)])
    assert.deepEqual('id' in repeat && [repeat.status, repeat.id, repeat.amount, repeat.duplicate], [
      'final',
      first.id,
      100n,
      true,
    ]);
  assert.equal(await moved.getBalance(), 500n);
});
