// A payer's zone is lost with a payment in flight, which the ledger then delivers to the shop's live zone.
import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import { type Credit, type Fetch, SigningKey, TimeoutError } from '../../src/index.js';
import { loadClient } from '../../src/node/index.js';
import { expectFailure } from '../support/expected-failure.js';
import { TestCluster, waitUntil } from '../support/test-cluster.js';
import { assertStatus, listEntries, openWallet } from '../support/test-wallets.js';

// The shop's zone must restart within a window.
const cluster = await TestCluster.startDev(
  ...['--watchtowers', '6', '--block-interval', '250ms', '--challenge-window', '160'],
);
after(() => cluster.stop());

let isLedgerSilent = false;
const faultyFetch: Fetch = (url, init) =>
  isLedgerSilent && url.includes('/v1/incoming-transfers/')
    ? Promise.resolve(new Response('', { status: 502 }))
    : fetch(url, init);
const [payer, shop, neighbour] = await Promise.all([
  openWallet(cluster, { balance: 1000n }),
  openWallet(cluster, { zone: 1, balance: 1n, fetch: faultyFetch }),
  openWallet(cluster, { zone: 1, balance: 46n }),
]);
// A wallet's first payment needs every zone.
assertStatus(await neighbour.pay({ recipient: payer.address, amount: 1n, reference: 'first' }), 'final');
const invoice = await shop.createInvoice({ amount: 45n, reference: 'order', expiresInMillis: 3_600_000 });
await waitUntil('a pending payment', async () => {
  cluster.signalZone(1, 'SIGSTOP');
  if ((await payer.payInvoice(invoice.uri, { timeoutMillis: 5000 })).status === 'pending') return true;
  // On a busy machine, zone 0 noticed the silence first.
  cluster.signalZone(1, 'SIGCONT');
  const probe = { recipient: neighbour.address, amount: 1n };
  await waitUntil('the link', async () => (await payer.pay(probe)).status === 'final');
  return false;
});
cluster.signalZone(1, 'SIGKILL');
cluster.signalZone(0, 'SIGKILL');
// The watchtowers of zone 0 would pass the debit on.
for (const { name, pid } of cluster.nodes) if (/^watchtower-[012]$/.test(name)) process.kill(pid, 'SIGKILL');
await Promise.all(cluster.listReplicas(1).map((node) => cluster.startNode(node)));
await payer.exit();
await waitUntil('the delivery', async () => (await shop.getBalance()) === 46n);

const summarizeCredit = ({ source, amount, sender, reference, isDeliveryUnknown }: Credit) =>
  [source, amount, sender, reference, isDeliveryUnknown].join(' ').trim();
const EXPECTED_DELIVERY = `deposit 45 ${payer.address} order`;

test('a stream and a list give a delivery its sender and reference, also to a delegate', async () => {
  const key = SigningKey.generate();
  const delegation = await shop.createDelegation({ delegate: key.publicKey, expiresInMillis: 3_600_000 });
  const client = await loadClient(cluster.clientFile, { timeoutMillis: 120_000 });
  for (const channel of [shop, client.getChannel({ key, delegation })]) {
    assert.deepEqual((await listEntries(channel.credits)).map(summarizeCredit), [
      'deposit 1',
      EXPECTED_DELIVERY,
    ]);
    for await (const credit of channel.credits.stream({ from: 2n })) {
      assert.equal(summarizeCredit(credit), EXPECTED_DELIVERY);
      break;
    }
  }
});

test('a delivery pays its invoice', async () => {
  const state = await shop.getInvoiceState(invoice);
  assert.equal(state.status === 'paid' && summarizeCredit(state.payment), EXPECTED_DELIVERY);
});

test('without the ledger, a page marks the deposit, and a stream waits', async () => {
  isLedgerSilent = true;
  assert.deepEqual(
    (await listEntries(shop.credits)).map(({ isDeliveryUnknown }) => isDeliveryUnknown),
    [undefined, true],
  );
  const states: boolean[] = [];
  const credits = shop.credits.stream({ onConnectionChange: ({ isConnected }) => states.push(isConnected) });
  assert.equal((await credits.next()).value?.amount, 1n);
  const delivery = credits.next();
  await waitUntil('the report of the outage', () => states.at(-1) === false);
  isLedgerSilent = false;

  const { value } = await delivery;
  assert.equal(value && summarizeCredit(value), EXPECTED_DELIVERY);
  assert.equal(states.at(-1), true);
  await credits.return();
});

test('without the ledger, a late payment does not make an invoice late', async () => {
  const [delivery] = await shop.findDeliveries('order');
  assert.ok(delivery);
  const expired = { ...invoice, expiresAt: BigInt(delivery.time.getTime()) };
  assertStatus(await neighbour.pay({ recipient: shop.address, amount: 45n, reference: 'order' }), 'final');
  assert.equal((await shop.getInvoiceState(expired)).status, 'paid');

  isLedgerSilent = true;
  await assert.rejects(shop.getInvoiceState(expired, { timeoutMillis: 5000 }), TimeoutError);
});

test('without the ledger, a stream passes an ordinary deposit', async () => {
  isLedgerSilent = false;
  const wallet = await openWallet(cluster, { zone: 1, balance: 2n, fetch: faultyFetch });
  isLedgerSilent = true;
  const credits = wallet.credits.stream();
  const deposit = credits.next();
  const reported = await Promise.race([deposit, setTimeout(8000)]);
  isLedgerSilent = false;
  assert.equal((await deposit).value?.amount, 2n);
  await credits.return();

  await expectFailure('journal/bugs/bug-stream-waits-at-deposit.md', () => assert.ok(reported));
});
