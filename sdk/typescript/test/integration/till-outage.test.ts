import assert from 'node:assert/strict';
import { EventEmitter, once } from 'node:events';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { type Fetch, MemoryStore, SigningKey } from '../../src/index.js';
import { loadClient } from '../../src/node/index.js';
import { TestCluster, waitUntil } from '../support/test-cluster.js';
import { assertStatus, openWallet } from '../support/test-wallets.js';

// The outage must not seal the zone. Without watchtowers, a zone commits 16 blocks, one for each ledger
// block: at this interval they outlast the invoice.
const cluster = await TestCluster.startDev('--challenge-window', '3600', '--block-interval', '2s');
after(() => cluster.stop());

test('a till reports its lost connection, and marks and refunds a late credit', async () => {
  let pausesAtSubmission = false;
  const submissions = new EventEmitter();
  // The SDK would retry an error that `pausingFetch` throws, so the test awaits this too.
  const pause = once(submissions, 'request').then(() => cluster.signalWatchtowers('SIGSTOP'));
  const pausingFetch: Fetch = async (url, init) => {
    if (pausesAtSubmission && url.includes('/v1/transfers')) {
      submissions.emit('request');
      await pause;
    }
    return fetch(url, init);
  };
  const key = SigningKey.generate();
  const [payer, till] = await Promise.all([
    openWallet(cluster, { fetch: pausingFetch, balance: 100n }),
    openWallet(cluster, { key, zone: 1, balance: 1n }),
  ]);
  const directClient = await loadClient(cluster.clientFile, { useGateways: false });
  const directTill = await directClient.openWallet({ key, zone: 1, store: new MemoryStore() });
  // As in React Native, a response has no stream.
  const bufferingFetch: Fetch = async (url, init) => {
    const response = await fetch(url, init);
    return { status: response.status, arrayBuffer: () => response.arrayBuffer() };
  };
  const pollingTill = await openWallet(cluster, { key, zone: 1, fetch: bufferingFetch });
  const streams = [till, directTill, pollingTill].map((wallet) => {
    const states: boolean[] = [];
    const credits = wallet.credits.stream({
      from: 2n,
      onConnectionChange: ({ isConnected }) => states.push(isConnected),
    });
    return { states, credits, nextCredit: credits.next() };
  });
  const waitForState = (isConnected: boolean) =>
    waitUntil(`isConnected to be ${isConnected}`, () =>
      streams.every(({ states }) => states.at(-1) === isConnected),
    );
  await waitForState(true);
  const invoice = await till.createInvoice({ amount: 45n, reference: 'order', expiresInMillis: 20_000 });
  assert.equal((await till.getInvoiceState(invoice)).status, 'open');

  pausesAtSubmission = true;
  const payment = payer.payInvoice(invoice.uri);
  assert.equal(await Promise.race([pause, payment]), undefined);
  // Zone 0 commits the transfer while zone 1 still answers, but cannot release it without the watchtowers.
  await waitUntil('a pending transfer in zone 0', async () => {
    const metrics = await fetch(`${(await cluster.waitForLeader(0)).url}/metrics`);
    return /^nereid_zone_pending_transfers\S* 1$/m.test(await metrics.text());
  });
  cluster.signalZone(1, 'SIGSTOP');
  cluster.signalWatchtowers('SIGCONT');
  await waitForState(false);
  await waitUntil("the invoice's expiry", () => Date.now() > invoice.expiresAt);
  assert.deepEqual(
    payer.listUnresolvedPayments().map(({ status }) => status),
    ['pending'],
  );
  const stateCounts = streams.map(({ states }) => states.length);
  await sleep(6000);
  assert.deepEqual(
    streams.map(({ states }) => states.length),
    stateCounts,
    'a stream claimed a connection during the outage',
  );
  cluster.signalZone(1, 'SIGCONT');
  assertStatus(await payment, 'final');
  assert.deepEqual(payer.listUnresolvedPayments(), []);
  const credits = await Promise.all(streams.map(async ({ nextCredit }) => (await nextCredit).value));
  await waitForState(true);
  for (const stream of streams) await stream.credits.return();
  assert.deepEqual(
    credits.map((credit) => credit?.amount),
    [45n, 45n, 45n],
  );
  assert.equal(credits[0]?.isLate, true);

  const state = await directTill.getInvoiceState(invoice);
  assert.ok(state.status === 'late' && state.payment.receipt);
  const { receipt } = state.payment;
  await waitUntil('the refund', async () => (await till.refund({ receipt })).status === 'final');
  assert.equal(await payer.getBalance(), 100n);
});
