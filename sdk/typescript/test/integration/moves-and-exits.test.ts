// Keys with channels in two zones, and exits. The last test destroys the network.
import assert from 'node:assert/strict';
import { cp, rename } from 'node:fs/promises';
import { join } from 'node:path';
import { after, describe, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { decodeVersioned, encodeVersioned } from '../../src/encoding/codec.js';
import {
  ChannelEvidence,
  type Fetch,
  formatAddress,
  LedgerHead,
  MemoryStore,
  ReferenceConflictError,
  SigningKey,
  TimeoutError,
  VerificationError,
  type Wallet,
} from '../../src/index.js';
import { loadClient, loadKey } from '../../src/node/index.js';
import { IndexedOutcome } from '../../src/protocol/api-types.js';
import { SignedSearch } from '../../src/protocol/signed-search.js';
import { Revocation, signRevocation } from '../../src/protocol/signing.js';
import { expectFailure } from '../support/expected-failure.js';
import { TestCluster, waitUntil } from '../support/test-cluster.js';
import { assertStatus, openWallet, runConcurrently } from '../support/test-wallets.js';

const COUNT = 1000;
const LONG_CALL = { timeoutMillis: 600_000 };

const cluster = await TestCluster.startDev(
  ...['--servers', '3', '--block-interval', '250ms', '--challenge-window', '60', '--fallback-window', '120'],
);
after(() => cluster.stop());
const nereid = await loadClient(cluster.clientFile, LONG_CALL);

const copyKey = (key: SigningKey) => SigningKey.fromSeed(key.exportSeed());

/** Returns a `fetch` that fails while `pattern` matches the URL and `fault.isActive`. */
function createFault(pattern: RegExp) {
  const fault: { isActive: boolean; fetch: Fetch } = {
    isActive: true,
    fetch: (url, init) =>
      fault.isActive && pattern.test(url)
        ? Promise.resolve(new Response('', { status: 502 }))
        : fetch(url, init),
  };
  return fault;
}

async function exitChannel(wallet: Wallet): Promise<void> {
  await wallet.exit();
  await waitUntil('the zone to close the channel', async () => (await wallet.getView()).exiting);
}

/** Opens the key's channel in zone 1, with a deposit. */
async function moveKey(key: SigningKey, fetch?: Fetch): Promise<Wallet> {
  const wallet = await openWallet(cluster, { key, zone: 1, fetch });
  await wallet.deposit({ amount: 500n, reference: 'moved', from: await loadKey(cluster.treasuryKeyFile) });
  return wallet;
}

async function createPayer(fetch?: Fetch) {
  const key = SigningKey.generate();
  const store = new MemoryStore();
  const [payer, shop] = await Promise.all([
    openWallet(cluster, { key, store, fetch, balance: 1000n }),
    openWallet(cluster, { zone: 1 }),
  ]);
  return { key, store, payer, shop, rent: { recipient: shop.address, amount: 70n, reference: 'rent' } };
}

describe('a key with channels in two zones', { concurrency: true }, () => {
  test('is found by a store that has not paid yet', async () => {
    const { key, payer, shop, rent } = await createPayer();
    assertStatus(await (await moveKey(key)).pay(rent), 'final');
    assert.equal((await payer.getPayment(rent)).status, 'final');
    assertStatus(await payer.pay(rent), 'final');
    assert.equal(await shop.getBalance(), 70n);
  });

  test('pays from the second only after the exit of the first', async () => {
    const { key, payer, rent } = await createPayer();
    assertStatus(await payer.pay({ ...rent, reference: undefined }), 'final');
    const moved = await moveKey(key);
    for (const reference of ['rent', undefined]) {
      const result = await moved.pay({ ...rent, reference });
      assert.equal(result.status === 'abandoned' && result.reason, 'other_channel_open');
    }
    await exitChannel(payer);
    assertStatus(await moved.pay(rent), 'final');
    assert.equal((await payer.getPayment(rent)).status, 'final');
  });

  test('waits for an earlier zone that is silent, although its watchtowers answer', async () => {
    const { key, payer, rent } = await createPayer();
    assertStatus(await payer.pay({ ...rent, reference: 'first' }), 'final');
    await exitChannel(payer);
    // Without the ledger's view of the exit, nothing shows that the zone has closed the channel.
    const fault = createFault(new RegExp(`/v1/(channels|exits)/${payer.address}$`));
    const moved = await moveKey(key, fault.fetch);
    assert.equal((await moved.getPayment(rent)).status, 'unknown');
    assertStatus(await moved.pay(rent, { timeoutMillis: 15_000 }), 'not_sent');
    fault.isActive = false;
    assertStatus(await moved.pay(rent), 'final');
  });

  test('pays while the zone that has approved its exit is silent', async () => {
    const { key, payer, shop, rent } = await createPayer();
    assertStatus(await payer.pay(rent), 'final');
    await exitChannel(payer);
    const moved = await moveKey(key, createFault(new RegExp(`/v1/channels/${payer.address}$`)).fetch);
    for (const reference of ['new', 'rent'])
      assertStatus(await moved.pay({ ...rent, reference }, { timeoutMillis: 120_000 }), 'final');
    assert.equal(await shop.getBalance(), 140n);
  });

  test('pays from the second after the exit of an emptied first', async () => {
    const { key, payer, rent } = await createPayer();
    assertStatus(await payer.pay({ ...rent, amount: 1000n, reference: 'everything' }), 'final');
    await exitChannel(payer);
    assertStatus(await (await moveKey(key)).pay(rent), 'final');
  });

  test('pays once if the first payments of both overlap', async () => {
    let isSubmitting = false;
    let isHeld = true;
    const { key, payer, shop, rent } = await createPayer(async (url, init) => {
      if (url.includes('/v1/transfers')) {
        isSubmitting = true;
        if (isHeld) return new Response('', { status: 502 });
      }
      return fetch(url, init);
    });
    const first = payer.pay(rent);
    await waitUntil('the first transfer', () => isSubmitting);
    const second = await (await moveKey(key)).pay(rent);
    isHeld = false;
    assertStatus(await first, 'final');
    assert.equal(second.status === 'abandoned' && second.reason, 'other_channel_open');
    assert.equal(await shop.getBalance(), 70n);
  });

  test('pays from the first after the second was refused for its flag', async () => {
    const call = new AbortController();
    const { key, store, payer, rent } = await createPayer((url, init) => {
      if (!url.includes('/v1/transfers')) return fetch(url, init);
      call.abort();
      return Promise.resolve(new Response('', { status: 502 }));
    });
    assertStatus(await payer.pay(rent, { ...LONG_CALL, signal: call.signal }), 'unknown');
    await payer.close();
    const second = await (await moveKey(key)).pay(rent);
    assert.equal(second.status === 'abandoned' && second.reason, 'other_channel_open');
    const reopened = await openWallet(cluster, { key, store });
    assertStatus(await reopened.pay({ ...rent, reference: 'next' }), 'final');
  });

  test('makes no first payment while another zone and its watchtowers are unreachable', async () => {
    const key = SigningKey.generate();
    const { shop, rent } = await createPayer();
    const fault = createFault(new RegExp(formatAddress(1, key.publicKey)));
    const payer = await openWallet(cluster, { key, fetch: fault.fetch, balance: 1000n });
    assertStatus(await (await moveKey(key)).pay(rent), 'final');
    const options = { timeoutMillis: 40_000 };
    const results = await Promise.all([payer.pay(rent, options), payer.getPayment(rent, options)]);
    assert.deepEqual(
      results.map(({ status }) => status),
      ['not_sent', 'unknown'],
    );
    fault.isActive = false;
    assertStatus(await payer.pay(rent), 'final');
    assert.equal(await shop.getBalance(), 70n);
  });

  test('pays no reference from a new store while another zone is unreachable', async () => {
    const { key, payer, rent } = await createPayer();
    assertStatus(await payer.pay(rent), 'final');
    const { fetch } = createFault(new RegExp(formatAddress(1, key.publicKey)));
    const imported = await openWallet(cluster, { key: copyKey(key), fetch });
    assertStatus(await imported.pay({ ...rent, reference: 'next' }, { timeoutMillis: 15_000 }), 'not_sent');
    const other = await openWallet(cluster, { key: copyKey(key), fetch });
    assertStatus(await other.pay({ ...rent, reference: undefined }, { timeoutMillis: 120_000 }), 'final');
  });

  for (const reachesZone of [false, true])
    test(`needs no other zone after a first payment without an answer only if it is signed (${reachesZone})`, async () => {
      const call = new AbortController();
      const { key, store, payer, shop, rent } = await createPayer(async (url, init) => {
        if (!url.includes('/v1/transfers')) return fetch(url, init);
        if (reachesZone) await (await fetch(url, init)).arrayBuffer();
        call.abort();
        return new Response('', { status: 502 });
      });
      assertStatus(await payer.pay(rent, { ...LONG_CALL, signal: call.signal }), 'unknown');
      await payer.close();
      const fault = createFault(new RegExp(formatAddress(1, key.publicKey)));
      const reopened = await openWallet(cluster, { key, store, fetch: fault.fetch });
      if (!reachesZone) {
        // A wallet of an earlier release, which reads no flag, may have paid in the silent zone.
        assertStatus(
          await reopened.pay({ ...rent, reference: 'tea' }, { timeoutMillis: 15_000 }),
          'not_sent',
        );
        fault.isActive = false;
      }
      for (const reference of ['tea', 'rent'])
        assertStatus(await reopened.pay({ ...rent, reference }, { timeoutMillis: 60_000 }), 'final');
      assert.equal(await shop.getBalance(), 140n);
    });

  for (const isQueued of [false, true])
    test(`finds a repeat in its own zone while another zone is unreachable (queued: ${isQueued})`, async () => {
      const { key, payer, shop, rent } = await createPayer();
      // The latest state alone would answer for the last reference.
      for (const reference of ['rent', 'later'])
        assertStatus(await payer.pay({ ...rent, reference }), 'final');
      const fault = createFault(new RegExp(formatAddress(1, key.publicKey)));
      const imported = await openWallet(cluster, { key: copyKey(key), fetch: fault.fetch });
      const next = imported.pay({ ...rent, reference: 'next' });
      if (isQueued) await imported.getBalance();
      const repeat = await imported.pay(rent, { timeoutMillis: 60_000 });
      const conflict = await imported
        .pay({ ...rent, amount: 1n }, { timeoutMillis: 60_000 })
        .catch((error: unknown) => error);
      const balanceInOutage = await shop.getBalance();
      fault.isActive = false;
      assertStatus(await next, 'final');

      assertStatus(repeat, 'final');
      assert.equal(repeat.duplicate, true);
      assert.ok(conflict instanceof ReferenceConflictError);
      assert.deepEqual([balanceInOutage, await shop.getBalance()], [140n, 210n]);
    });

  test("reports the exit of a home channel while a moved copy's zone and its watchtowers are unreachable", async () => {
    const key = SigningKey.generate({ homeZone: 0 });
    const { rent } = await createPayer();
    const tea = { ...rent, reference: 'tea' };
    const fault = createFault(new RegExp(formatAddress(1, key.publicKey)));
    const home = await openWallet(cluster, { key, fetch: fault.fetch, balance: 1000n });
    assertStatus(await home.pay(rent), 'final');
    await exitChannel(home);
    assertStatus(await (await moveKey(key)).pay(tea), 'final');

    const result = await home.pay(tea, { timeoutMillis: 60_000 });
    assert.equal(result.status === 'not_sent' && result.reason, 'channel_exiting');
    assertStatus(await home.pay(rent), 'final');
    fault.isActive = false;
    assertStatus(await home.pay(tea), 'final');
    assertStatus(await home.pay({ ...rent, reference: 'cake' }), 'abandoned');
  });

  test('pays with a generated key without a home zone while another zone and its watchtowers are unreachable', () =>
    expectFailure('journal/bugs/bug-new-key-waits-for-every-zone.md', async () => {
      const key = SigningKey.generate();
      const { rent } = await createPayer();
      const fault = createFault(new RegExp(formatAddress(1, key.publicKey)));
      const payer = await openWallet(cluster, { key, fetch: fault.fetch, balance: 1000n });
      assertStatus(await payer.pay(rent, { timeoutMillis: 30_000 }), 'final');
    }));

  for (const isImported of [false, true])
    test(`makes its first payment while a stranger's credit is in a silent zone (imported: ${isImported})`, async () => {
      const key = isImported ? copyKey(SigningKey.generate()) : SigningKey.generate();
      const dustAddress = formatAddress(1, key.publicKey);
      const { payer: stranger, rent } = await createPayer();
      assertStatus(await stranger.pay({ recipient: dustAddress, amount: 1n }), 'final');
      // Only the zone serves the view.
      const fault = createFault(new RegExp(`${dustAddress}$`));
      fault.isActive = !isImported;
      const payer = await openWallet(cluster, { key, fetch: fault.fetch, balance: 1000n });
      fault.isActive = true;
      assertStatus(await payer.pay(rent, { timeoutMillis: 60_000 }), 'final');
    });

  test('waits for a silent zone whose watchtowers hold the flag of its channel', async () => {
    const key = SigningKey.generate();
    const { rent } = await createPayer();
    const fault = createFault(new RegExp(`${formatAddress(1, key.publicKey)}$`));
    const payer = await openWallet(cluster, { key, fetch: fault.fetch, balance: 1000n });
    const { address: channel } = await moveKey(key);
    const flag = await signRevocation(key, { networkId: nereid.networkId, channel, delegate: key.publicKey });
    const response = await fetch(`${(await cluster.waitForLeader(1)).url}/v1/revocations`, {
      method: 'POST',
      headers: { 'content-type': 'application/json' },
      body: JSON.stringify(Revocation.toJson(flag)),
    });
    assert.equal(response.status, 200);
    assertStatus(await payer.pay(rent, { timeoutMillis: 20_000 }), 'not_sent');
  });

  test('does not depend on a channel that a stranger has opened', async () => {
    const key = SigningKey.generate();
    const dustAddress = formatAddress(1, key.publicKey);
    const { payer: stranger, rent } = await createPayer();
    assertStatus(await stranger.pay({ recipient: dustAddress, amount: 1n }), 'final');
    const fault = createFault(new RegExp(dustAddress));
    fault.isActive = false;
    const payer = await openWallet(cluster, { key: copyKey(key), fetch: fault.fetch, balance: 1000n });
    assertStatus(await payer.pay(rent), 'final');
    fault.isActive = true;
    assertStatus(await payer.pay({ ...rent, reference: 'next' }), 'final');
  });

  test('makes a deposit once if both order it at the same time', async () => {
    const key = SigningKey.generate();
    // Each order leaves only after both wallets have found no earlier one.
    const orderingZones = new Set<number>();
    const wallets = await Promise.all(
      [0, 1].map((zone) =>
        openWallet(cluster, {
          key,
          zone,
          fetch: async (url, init) => {
            if (url.endsWith('/v1/claims')) {
              orderingZones.add(zone);
              await waitUntil('both orders', () => orderingZones.size === 2);
            }
            return fetch(url, init);
          },
        }),
      ),
    );
    const params = { amount: 500n, reference: 'both', from: await loadKey(cluster.treasuryKeyFile) };
    const results = await Promise.all(wallets.map((wallet) => wallet.deposit(params)));
    const balances = await Promise.all(wallets.map((wallet) => wallet.getBalance()));
    assert.deepEqual(balances.sort(), [0n, 500n]);
    assert.deepEqual(results.map(({ duplicate }) => duplicate).sort(), [false, true]);
  });

  test('is not restored in the zone that it has left', async () => {
    const { key, payer } = await createPayer();
    await exitChannel(payer);
    const fault = createFault(new RegExp((await moveKey(key)).address));
    const client = await loadClient(cluster.clientFile, { ...LONG_CALL, fetch: fault.fetch });
    const restoreWallet = (timeoutMillis: number) =>
      client.restoreWallet({ key, store: new MemoryStore() }, { timeoutMillis });
    await assert.rejects(restoreWallet(15_000), TimeoutError);
    fault.isActive = false;
    assert.equal((await restoreWallet(LONG_CALL.timeoutMillis)).zone, 1);
  });
});

test('a restored wallet calls no payment abandoned while a transfer of the lost store is valid', async () => {
  let sendLate: (() => Promise<unknown>) | undefined;
  const { key, payer, rent } = await createPayer((url, init) => {
    if (!url.includes('/v1/transfers')) return fetch(url, init);
    sendLate = () => fetch(url, { ...init, signal: null });
    return Promise.resolve(new Response('', { status: 502 }));
  });
  const payment = payer.pay(rent);
  await waitUntil('the transfer', () => sendLate);
  await payer.close();
  assertStatus(await payment, 'unknown');

  const restored = await nereid.restoreWallet({ key, store: new MemoryStore() });
  const { status } = await restored.getPayment(rent);
  await sendLate?.();
  const outcome = await waitUntil('an outcome', async () => {
    const lookup = await restored.getPayment(rent);
    return ['final', 'not_found'].includes(lookup.status) && lookup.status;
  });
  // On a slow machine, the transfer may have expired before it was sent.
  assert.ok(status === 'unknown' || status === outcome, `${status}, then ${outcome}`);
});

/** Returns a payer whose payment of `rent` has ended as unknown, and the function that delivers its transfer. */
async function delayFirstTransfer() {
  const call = new AbortController();
  let sendLate = (): Promise<unknown> => Promise.reject(new Error('the payer sent no transfer'));
  const fixture = await createPayer((url, init) => {
    if (!url.includes('/v1/transfers')) return fetch(url, init);
    sendLate = async () => (await fetch(url, { ...init, signal: null })).arrayBuffer();
    call.abort();
    return Promise.resolve(new Response('', { status: 502 }));
  });
  assertStatus(await fixture.payer.pay(fixture.rent, { ...LONG_CALL, signal: call.signal }), 'unknown');
  await fixture.payer.close();
  return { ...fixture, sendLate };
}

for (const reason of ['invoice_expired', 'insufficient_funds'])
  test(`a restored wallet cancels the lost store's transfer before it reports ${reason}`, async () => {
    const { key, shop, rent, sendLate } = await delayFirstTransfer();
    const { uri } = await shop.createInvoice({ amount: 70n, reference: 'rent', expiresInMillis: 1 });
    const restored = await nereid.restoreWallet({ key, store: new MemoryStore() });
    const result = await (reason === 'invoice_expired'
      ? restored.payInvoice(uri)
      : restored.pay({ ...rent, amount: 5000n }));
    assert.equal(result.status === 'abandoned' && result.reason, reason);
    await sendLate();
    assert.equal(await shop.getBalance(), 0n);
    assertStatus(await restored.pay(rent), 'final');
  });

test('after a cancellation, an invoice is paid until its expiry, and a lookup is decided within 30 s', async () => {
  const { key, payer, shop, rent } = await createPayer();
  await payer.pay(rent);
  let dropsTransfers = false;
  const client = await loadClient(cluster.clientFile, {
    fetch: (url, init) =>
      dropsTransfers && url.endsWith('/transfers/batch')
        ? Promise.reject(new Error('lost'))
        : fetch(url, init),
  });
  const restored = await client.restoreWallet({ key, store: new MemoryStore() });
  assertStatus(await restored.pay({ ...rent, amount: 5000n, reference: 'car' }), 'abandoned');
  const { uri } = await shop.createInvoice({ amount: 5n, reference: 'tea', expiresInMillis: 25_000 });
  assertStatus(await restored.payInvoice(uri), 'final');

  const cake = { ...rent, reference: 'cake' };
  dropsTransfers = true;
  assertStatus(await restored.pay(cake, { timeoutMillis: 1000 }), 'unknown');
  dropsTransfers = false;
  await sleep(30_000);
  assert.equal((await restored.getPayment(cake)).status, 'not_found');
});

test('a first payment without an answer is cancelled while another zone is unreachable', async () => {
  const { key, store, shop, rent, sendLate } = await delayFirstTransfer();
  const { fetch } = createFault(new RegExp(formatAddress(1, key.publicKey)));
  const reopened = await openWallet(cluster, { key, store, fetch });
  assertStatus(await reopened.pay(rent, { timeoutMillis: 10_000 }), 'not_sent');
  await sendLate();
  assert.equal(await shop.getBalance(), 0n);
});

test('a restore stores the exit', async () => {
  const { key, payer } = await createPayer();
  await exitChannel(payer);
  const client = await loadClient(cluster.clientFile, { ...LONG_CALL, fetch: createFault(/exits/).fetch });
  assert.equal(
    (await client.restoreWallet({ key, zone: 0, store: new MemoryStore() })).getStoredBalance(),
    0n,
  );
});

test('a search that omits a payment does not make it pay again', async () => {
  const { key, payer, shop, rent } = await createPayer();
  for (const reference of ['rent', 'later']) await payer.pay({ ...rent, reference });
  const unsignedAnswer = encodeVersioned(SignedSearch, { records: [], headSequence: 2n });
  let earlierAnswer: ArrayBuffer | undefined;
  const liars: Fetch[] = [
    (url, init) => fetch(url.replace('reference=rent', 'reference=other'), init),
    (url, init) => fetch(url.replace('/search?from=1', '/search?from=2'), init),
    (url, init) =>
      url.includes('/search') ? Promise.resolve(new Response(unsignedAnswer)) : fetch(url, init),
  ];
  for (const liar of liars)
    await assert.rejects((await openWallet(cluster, { key, fetch: liar })).pay(rent), VerificationError);
  assert.equal(await shop.getBalance(), 140n);

  const replaying = await openWallet(cluster, {
    key,
    fetch: async (url, init) =>
      url.includes('/search')
        ? new Response((earlierAnswer ??= await (await fetch(url, init)).arrayBuffer()).slice(0))
        : fetch(url, init),
  });
  const tea = { ...rent, reference: 'tea' };
  await replaying.getPayment(tea);
  assertStatus(await payer.pay(tea), 'final');
  await assert.rejects(replaying.getPayment(tea), VerificationError);
});

test('a withdrawal is listed until the ledger has paid it', async () => {
  const { key, store, payer, rent } = await createPayer();
  const withdrawal = await payer.withdraw({ amount: 300n, reference: 'payday' });
  assertStatus(withdrawal, 'withdrawal');
  assertStatus(await payer.pay(rent), 'final');
  await payer.close();
  const reopened = await openWallet(cluster, { key, store });
  assert.deepEqual(
    reopened.listUnresolvedPayments().map(({ reference }) => reference),
    ['payday'],
  );
  await nereid.ledger.waitForWithdrawal(withdrawal.debit);
  await reopened.getBalance();
  assert.deepEqual(reopened.listUnresolvedPayments(), []);
});

test('an export has the withdrawals whose calls ended as unknown', async () => {
  let signedCount = 0;
  const ledgerFault = createFault(/\/v1\/withdrawals\//);
  const { payer } = await createPayer(async (url, init) => {
    const response = await ledgerFault.fetch(url, init);
    if (!url.includes('/v1/transfers')) return response;
    await response.arrayBuffer?.();
    signedCount++;
    return new Response('', { status: 502 });
  });
  const calls = new AbortController();
  const results = Promise.all(
    ['first', 'second'].map((reference) =>
      payer.withdraw({ amount: 300n, reference }, { ...LONG_CALL, signal: calls.signal }),
    ),
  );
  await waitUntil('the debits', () => signedCount > 0);
  calls.abort();
  for (const result of await results) assertStatus(result, 'unknown');

  const { debits } = JSON.parse(await payer.exportEvidence()) as { debits?: unknown[] };
  assert.equal(debits?.length, 2);
});

test('an exit that is only queued leaves the stored balance', async () => {
  let isQueued = false;
  const { payer } = await createPayer((url, init) => {
    const exit = { channel: url.split('/').at(-1), included_at: '0', paid_total: '0', waiting_total: '0' };
    return isQueued && url.includes('/v1/exits/')
      ? Promise.resolve(Response.json({ ...exit, phase: 'queued' }))
      : fetch(url, init);
  });
  isQueued = true;
  assert.equal((await payer.findExit())?.phase, 'queued');
  assert.equal(payer.getStoredBalance(), 1000n);
});

let frozenHead: LedgerHead | undefined;
let dropsCountersignatures = false;

/** Rewrites the latest state of a channel's evidence as pending, if it is final. */
function dropCountersignature(body: Buffer): Uint8Array<ArrayBuffer> {
  const { state, credit } = decodeVersioned(ChannelEvidence, body);
  return encodeVersioned(ChannelEvidence, {
    state: state?.status === 'final' ? { state: state.state, status: 'pending' } : state,
    credit,
  });
}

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
  if (
    (frozenHead && url.includes('/v1/withdrawals/')) ||
    (dropsCountersignatures && /\/(states|search)/.test(url))
  )
    return new Response('', { status: 502 });
  const response = await fetch(url, init);
  if (!dropsCountersignatures || !response.ok || !/\/(transfers\/batch|evidence)/.test(url)) return response;
  const body = Buffer.from(await response.arrayBuffer());
  return new Response(url.includes('/evidence') ? dropCountersignature(body) : dropCountersignatures(body));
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

test('a pending payment gets its status from a current read of the watchtowers', async () => {
  let isZoneSilent = false;
  const zoneUrls = cluster.nodes.filter(({ name }) => name.startsWith('zone-0-')).map(({ url }) => url);
  const { payer, shop } = await createPayer((url, init) =>
    isZoneSilent && (url.includes('consistency=stale') || zoneUrls.some((zoneUrl) => url.startsWith(zoneUrl)))
      ? Promise.resolve(new Response('', { status: 502 }))
      : faultyFetch(url, init),
  );
  dropsCountersignatures = true;
  await payPending(payer, shop, 70n, 1).finally(() => (dropsCountersignatures = false));
  await waitUntil('the credit', async () => (await shop.getBalance()) === 70n);
  isZoneSilent = true;

  const [payment] = payer.listUnresolvedPayments();
  assert.ok(payment);
  assert.equal((await payer.getPayment(payment, { timeoutMillis: 60_000 })).status, 'final');
});

// The ledger returns from a copy that predates the payments. It would hold the same after an outage, which
// would put a time limit on the test's steps.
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
