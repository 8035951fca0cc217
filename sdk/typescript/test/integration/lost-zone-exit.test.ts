// Every zone and watchtower is lost. The ledger returns from a copy that predates the payments, which is
// what it would hold after an outage of its own, and needs no time limit on the test's steps.
import assert from 'node:assert/strict';
import { cp, rename } from 'node:fs/promises';
import { join } from 'node:path';
import { after, test } from 'node:test';
import { decodeVersioned, encodeVersioned } from '../../src/encoding/codec.js';
import { type Fetch, LedgerHead, MemoryStore, SigningKey, type Wallet } from '../../src/index.js';
import { loadClient } from '../../src/node/index.js';
import { IndexedOutcome } from '../../src/protocol/api-types.js';
import { TestCluster, waitUntil } from '../support/test-cluster.js';
import { assertStatus, openWallet, runConcurrently } from '../support/test-wallets.js';

const COUNT = 1000;
const LONG_CALL = { timeoutMillis: 600_000 };

const cluster = await TestCluster.startDev(
  ...['--servers', '3', '--block-interval', '250ms', '--challenge-window', '60', '--fallback-window', '120'],
);
after(() => cluster.stop());
const nereid = await loadClient(cluster.clientFile, LONG_CALL);

let frozenHead: LedgerHead | undefined;
let dropsCountersignatures = false;

/** Rewrites each final outcome of a batch's response as pending. */
function dropCountersignatures(body: Buffer): Uint8Array<ArrayBuffer> {
  const frames: Uint8Array[] = [];
  for (let offset = 0, end; offset < body.length; offset = end) {
    end = offset + 4 + body.readUInt32BE(offset);
    const { index, outcome } = decodeVersioned(IndexedOutcome, body.subarray(offset + 4, end));
    const frame = encodeVersioned(IndexedOutcome, {
      index,
      outcome: outcome.status === 'final' ? { status: 'pending', debit: outcome.receipt.debit } : outcome,
    });
    const length = Buffer.alloc(4);
    length.writeUInt32BE(frame.length);
    frames.push(length, frame);
  }
  return new Uint8Array(Buffer.concat(frames));
}

const faultyFetch: Fetch = async (url, init) => {
  if (frozenHead && url.includes('/v1/ledger/head')) return Response.json(LedgerHead.toJson(frozenHead));
  if ((frozenHead && url.includes('/v1/withdrawals/')) || (dropsCountersignatures && url.includes('/states')))
    return new Response('', { status: 502 });
  const response = await fetch(url, init);
  return dropsCountersignatures && response.ok && url.includes('/v1/transfers/batch')
    ? new Response(dropCountersignatures(Buffer.from(await response.arrayBuffer())))
    : response;
};

async function createParty(zone: number) {
  const options = { key: SigningKey.generate(), zone, store: new MemoryStore() };
  const wallet = await openWallet(cluster, { ...options, fetch: faultyFetch, balance: 10_000n });
  return { ...options, wallet };
}

async function payFinal(payer: Wallet, payee: Wallet, count: number): Promise<void> {
  const pay = () => payer.pay({ recipient: payee.address, amount: 1n });
  for (const result of await runConcurrently(count, pay)) assertStatus(result, 'final');
}

async function payPending(payer: Wallet, payee: Wallet, amount: bigint, count: number): Promise<void> {
  const countPending = () =>
    payer.listUnresolvedPayments().filter(({ status }) => status === 'pending').length;
  const expectedCount = countPending() + count;
  const calls = new AbortController();
  const pay = () => payer.pay({ recipient: payee.address, amount }, { ...LONG_CALL, signal: calls.signal });
  const results = runConcurrently(count, pay);
  await waitUntil('the debits', () => countPending() === expectedCount);
  calls.abort();
  await results;
}

test('an exit from the store, and one from an evidence file, pay every party exactly', async () => {
  const [shop, restoredShop, customer, supplier] = await Promise.all([
    createParty(0),
    createParty(0),
    createParty(1),
    createParty(1),
  ]);
  const shops = [shop.wallet, restoredShop.wallet];
  for (const wallet of shops) await payFinal(customer.wallet, wallet, 50);

  const ledger = cluster.nodes.find(({ name }) => name === 'ledger');
  assert.ok(ledger);
  const ledgerDirectory = join(cluster.directory, 'cluster/data/ledger');
  frozenHead = await nereid.ledger.getHead();
  process.kill(ledger.pid, 'SIGSTOP');
  await cp(ledgerDirectory, `${ledgerDirectory}.copy`, { recursive: true });
  process.kill(ledger.pid, 'SIGCONT');

  for (const wallet of shops) {
    await payFinal(customer.wallet, wallet, COUNT);
    assert.equal(await wallet.getBalance(), 11_050n);
    assertStatus(await wallet.withdraw({ amount: 3000n, reference: 'payday' }), 'withdrawal');
  }
  dropsCountersignatures = true;
  for (const wallet of shops) {
    await payPending(wallet, supplier.wallet, 2n, COUNT);
    await payPending(customer.wallet, wallet, 77n, 1);
  }

  for (const { pid } of new Map(cluster.nodes.map((node) => [node.pid, node])).values())
    process.kill(pid, 'SIGKILL');
  await rename(ledgerDirectory, `${ledgerDirectory}.lost`);
  await rename(`${ledgerDirectory}.copy`, ledgerDirectory);
  frozenHead = undefined;
  await cluster.startNode(ledger);

  const evidence = await restoredShop.wallet.exportEvidence();
  const parties = [shop, { ...restoredShop, store: new MemoryStore() }, customer, supplier];
  const client = await loadClient(cluster.clientFile, LONG_CALL);
  const wallets = await Promise.all(parties.map((party) => client.openWallet(party)));
  await wallets[1]?.importEvidence(evidence);
  await Promise.all(wallets.map((wallet) => wallet.exit()));
  await Promise.all(wallets.map((wallet) => wallet.waitForExit()));
  // A block makes at most 2,000 deliveries.
  const readHeight = async () => (await client.ledger.getHead()).signedHeader.header.height;
  const lastHeight = (await readHeight()) + 10n;
  await waitUntil('the last deliveries', async () => (await readHeight()) >= lastHeight);

  assert.deepEqual(
    await Promise.all(parties.map(({ key }) => client.ledger.getAccountBalance(key.publicKey))),
    [9127n, 9127n, 7746n, 14_000n],
  );
});
