// One cluster serves all of these tests, since starting it takes longer than they do. It has no
// gateway, unlike those of the other files.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { readFile, writeFile } from 'node:fs/promises';
import { createServer } from 'node:https';
import type { AddressInfo } from 'node:net';
import { join } from 'node:path';
import { after, describe, test } from 'node:test';
import {
  type Fetch,
  formatAddress,
  MemoryStore,
  Receipt,
  SigningKey,
  TimeoutError,
  VerificationError,
} from '../../src/index.js';
import { mergeTotals } from '../../src/client/channel.js';
import { signInvoice } from '../../src/merchant/invoice.js';
import { createFetch, FileStore, loadClient, loadKey } from '../../src/node/index.js';
import { Submission } from '../../src/protocol/channel-types.js';
import { hashInitialState } from '../../src/protocol/hashes.js';
import { buildTransfer, signTransfer } from '../../src/protocol/signing.js';
import { DriverProcess } from '../scenarios/driver-process.js';
import { TestCluster, waitUntil } from '../support/test-cluster.js';
import {
  assertStatus,
  describeResult,
  listEntries,
  openWallet,
  runConcurrently,
} from '../support/test-wallets.js';

const cluster = await TestCluster.startDev('--gateways', '0');
after(() => cluster.stop());
const nereid = await loadClient(cluster.clientFile, { timeoutMillis: 120_000 });

const isSubmission = (url: string) => url.endsWith('/v1/transfers/batch');

/** Passes each successful response whose URL contains `urlPart` through `editBody`. */
function createEditingFetch(
  urlPart: string,
  editBody: (body: Uint8Array<ArrayBuffer>) => Uint8Array<ArrayBuffer>,
): Fetch {
  return async (url, init) => {
    const response = await fetch(url, init);
    if (!url.includes(urlPart) || !response.ok) return response;
    return new Response(editBody(new Uint8Array(await response.arrayBuffer())));
  };
}

describe('payments', () => {
  test('a reference that was signed in an ASCII locale is not paid again', async () => {
    const [key, shopKey] = [SigningKey.generate(), SigningKey.generate()];
    const payer = await openWallet(cluster, { key, balance: 100n });
    const shop = await openWallet(cluster, { key: shopKey });
    // Only Java still signs U+FFFD, for an invoice that carries it.
    const terms = await shop.createInvoice({ amount: 7n, reference: 'template' });
    const invoice = await signInvoice(shopKey, { ...terms, reference: 'M\ufffd\ufffdller' });
    const driver = new DriverProcess('java');
    try {
      const device = { client_file: cluster.clientFile, directory: join(cluster.directory, 'ascii-locale') };
      await driver.call('open', { ...device, seed: key.exportSeed(), zone: 0, clock_offset_millis: 0 });
      const { status } = await driver.call('pay_invoice', { uri: invoice.uri, timeout_millis: 120_000 });
      assert.equal(status, 'final');
    } finally {
      await driver.kill();
    }

    const request = { recipient: shop.address, amount: 7n, reference: 'M\u00fcller' };
    const moved = await openWallet(cluster, { key, zone: 1 });
    for (const wallet of [payer, await openWallet(cluster, { key }), moved])
      await assert.rejects(wallet.pay(request), /may have been paid as/);
    assertStatus(await payer.pay({ ...request, amount: 8n }), 'final');
    assert.equal((await listEntries(payer.debits)).length, 2);
  });

  test('a refund key that the first release signed with a leading space refunds once', async () => {
    const key = SigningKey.generate();
    const [payer, shop] = await Promise.all([
      openWallet(cluster, { balance: 100n }),
      openWallet(cluster, { key }),
    ]);
    const payment = await payer.pay({ recipient: shop.address, amount: 100n });
    assertStatus(payment, 'final');
    const { networkId } = nereid;
    const terms = {
      networkId,
      sender: shop.address,
      recipient: payer.address,
      amount: 20n,
      sequence: 1n,
      priorStateHash: hashInitialState(networkId, shop.address),
      expiresAt: BigInt(Date.now() + 25_000),
      reference: `refund:${await nereid.verifier.verifyReceipt(payment.receipt)}: cup`,
    };
    const totals = { ...mergeTotals(await shop.getEvidence()), debitTotal: 20n };
    const submission = await signTransfer(key, buildTransfer(terms, totals));
    const { url } = await cluster.waitForLeader(0);
    await fetch(`${url}/v1/transfers`, {
      method: 'POST',
      body: JSON.stringify(Submission.toJson(submission)),
    });
    await waitUntil('the refund', async () => (await payer.getBalance()) === 20n);

    const restored = await openWallet(cluster, { key });
    assertStatus(await restored.refund({ receipt: payment.receipt, amount: 20n, key: ' cup' }), 'final');
    assert.equal(await payer.getBalance(), 20n);

    // A later state hides the refund from a new store, which must then search for the trimmed key.
    assertStatus(await restored.pay({ recipient: payer.address, amount: 1n }), 'final');
    const newStore = await openWallet(cluster, { key });
    assertStatus(await newStore.refund({ receipt: payment.receipt, amount: 20n, key: 'cup' }), 'final');
    assert.equal(await payer.getBalance(), 21n);
  });

  test('a reference pays a recipient once, also concurrently and from the key alone', async () => {
    const key = SigningKey.generate();
    const [payer, payee] = await Promise.all([
      openWallet(cluster, { key, balance: 1000n }),
      openWallet(cluster, { zone: 1 }),
    ]);
    const payment = { recipient: payee.address, amount: 100n, reference: 'a+b &é/?' };
    const results = await runConcurrently(5, () => payer.pay(payment));
    results.push(
      await (await openWallet(cluster, { key })).pay({ ...payment, recipient: payee.address.toUpperCase() }),
    );

    assert.deepEqual(
      results.map((result) => result.status === 'final' && result.duplicate),
      [false, true, true, true, true, true],
    );
    await assert.rejects(
      payer.pay({ ...payment, amount: 101n }),
      /a payment of 1.00 USD to this recipient, not 1.01 USD/,
    );
    assertStatus(await payer.withdraw(payment), 'withdrawal');
    assert.deepEqual([await payer.getBalance(), await payee.getBalance()], [800n, 100n]);
  });

  test('two copies of a wallet that race pay each reference once', async () => {
    const key = SigningKey.generate();
    const copies = [await openWallet(cluster, { key, balance: 1000n }), await openWallet(cluster, { key })];
    const payee = await openWallet(cluster, { zone: 1 });
    await Promise.all(
      copies.map(async (wallet) => {
        for (let round = 0; round < 10; round++) {
          const results = await runConcurrently(5, (index) =>
            wallet.pay({ recipient: payee.address, amount: 1n, reference: `${round}-${index}` }),
          );
          for (const result of results) assertStatus(result, 'final');
        }
      }),
    );
    assert.equal(await payee.getBalance(), 50n);
  });

  test('a refusal abandons only its own payment in a pipeline', async () => {
    const [payer, payee] = await Promise.all([openWallet(cluster, { balance: 10n }), openWallet(cluster)]);
    const pay = (amount: bigint) => payer.pay({ recipient: payee.address, amount });
    const results = await Promise.all([pay(4n), payer.withdraw({ amount: 5n }), pay(1n), pay(5n), pay(1n)]);

    assert.deepEqual(results.map(describeResult), [
      'final',
      'below_minimum_withdrawal',
      'final',
      'final',
      'insufficient_funds',
    ]);
    assertStatus(results[1], 'abandoned');
    assert.ok(results[1].evidence);
    await nereid.verifier.verifyRefusal(results[1].evidence.transfer, results[1].evidence.refusal);
    assert.equal(await payee.getBalance(), 10n);
  });

  test('truncated responses do not repeat or lose a payment', async () => {
    let responseCount = 0;
    const fetch = createEditingFetch('/v1/transfers', (body) =>
      responseCount++ < 4 ? body.subarray(0, body.length >> 1) : body,
    );
    const [payer, payee] = await Promise.all([
      openWallet(cluster, { fetch, balance: 100n }),
      openWallet(cluster, { zone: 1 }),
    ]);
    for (const result of await runConcurrently(40, () => payer.pay({ recipient: payee.address, amount: 1n })))
      assertStatus(result, 'final');
    assert.ok(responseCount > 4);
    assert.equal(await payee.getBalance(), 40n);
  });

  for (const isDelivered of [false, true]) {
    test(`a reopened wallet resolves a stored transfer that the zone ${isDelivered ? 'signed' : 'never saw'}`, async () => {
      const key = SigningKey.generate();
      const directory = join(cluster.directory, key.publicKey);
      const controller = new AbortController();
      let storedAtSubmission = '';
      const disconnectingFetch: Fetch = async (url, init) => {
        if (!isSubmission(url)) return fetch(url, init);
        storedAtSubmission = await readFile(join(directory, 'state.json'), 'utf8');
        if (isDelivered) await (await fetch(url, init)).arrayBuffer();
        controller.abort();
        throw new Error('disconnected');
      };
      const payer = await openWallet(cluster, {
        key,
        store: await FileStore.open(directory),
        fetch: disconnectingFetch,
        balance: 100n,
      });
      const payee = await openWallet(cluster);
      const result = await payer.pay(
        { recipient: payee.address, amount: 30n },
        { signal: controller.signal },
      );
      assertStatus(result, 'unknown');
      assert.ok(storedAtSubmission.includes(result.reference));
      await payer.close();

      const reopened = await openWallet(cluster, { key, store: await FileStore.open(directory) });
      assert.deepEqual(
        reopened.listUnresolvedPayments().map(({ reference, status }) => [reference, status]),
        [[result.reference, 'unknown']],
      );
      const retried = await reopened.pay(result);
      assertStatus(retried, 'final');
      assert.equal(retried.duplicate, isDelivered);
      assert.deepEqual(reopened.listUnresolvedPayments(), []);
      assert.equal(await payee.getBalance(), 30n);
      await reopened.close();
      await assert.rejects(
        openWallet(cluster, { store: await FileStore.open(directory) }),
        /store\.address: expected/,
      );
    });
  }

  test('nothing is sent while the store fails', async (context) => {
    const store = new MemoryStore();
    const [payer, payee] = await Promise.all([
      openWallet(cluster, { store, balance: 100n }),
      openWallet(cluster),
    ]);
    const save = context.mock.method(store, 'save', () => Promise.reject(new Error('disk full')));
    const payment = { recipient: payee.address, amount: 5n, reference: 'order' };
    const result = await payer.pay(payment);
    assertStatus(result, 'not_sent');
    assert.match(String(result.cause), /disk full/);
    assertStatus(await payer.pay({ ...payment, reference: 'next' }), 'not_sent');
    assert.equal(await payee.getBalance(), 0n);
    save.mock.restore();
    assertStatus(await payer.pay(payment), 'final');
    assert.equal(await payee.getBalance(), 5n);
  });

  test('a corrupted receipt is not reported as final', async () => {
    const fetch = createEditingFetch('/v1/transfers', (body) => body.with(100, (body[100] ?? 0) ^ 1));
    const [payer, payee] = await Promise.all([
      openWallet(cluster, { fetch, balance: 100n }),
      openWallet(cluster),
    ]);
    const result = await payer.pay({ recipient: payee.address, amount: 5n });
    assertStatus(result, 'unknown');
    assert.ok(result.cause instanceof VerificationError);
  });

  test('invalid parameters are rejected before anything is signed', async () => {
    const payer = await openWallet(cluster);
    const valid = { recipient: payer.ledgerAccount, amount: 1n };
    const scenarios: [object, RegExp][] = [
      [{ amount: 12.5 }, /amount: expected a bigint/],
      [{ amount: -1n }, /amount: .* got -1/],
      [{ recipient: payer.address }, /is this wallet/],
      [{ recipient: 'alice' }, /recipient: expected an address/],
      [{ recipient: formatAddress(1, '02' + '00'.repeat(31)) }, /can never sign/],
      [{ recipient: formatAddress(1, '01' + '00'.repeat(31)) }, /can never sign/],
      [{ reference: 'M\ufffdrz' }, /decoded wrongly/],
      [{ reference: '' }, /reference: "" is empty/],
      [{ reference: 'refund:1' }, /reserved/],
    ];
    for (const [change, expected] of scenarios)
      await assert.rejects(payer.pay({ ...valid, ...change }), expected);
    await assert.rejects(payer.pay(valid, { timeoutMillis: Infinity }), /timeoutMillis/);
  });

  test('a deposit is made once, and a withdrawal reaches the ledger account', async () => {
    const key = SigningKey.generate();
    const wallet = await openWallet(cluster, { key, balance: 500n });
    const repeated = await wallet.deposit({
      amount: 500n,
      reference: 'funding',
      from: await loadKey(cluster.treasuryKeyFile),
    });
    assert.deepEqual([repeated.source, repeated.sequence], ['deposit', 1n]);
    await assert.rejects(wallet.deposit({ amount: 1n, reference: 'unfunded' }), /claim_rejected/);

    const result = await wallet.withdraw({ amount: 200n });
    assertStatus(result, 'withdrawal');
    await nereid.ledger.waitForWithdrawal(result.debit);
    assert.deepEqual(
      [await wallet.getBalance(), await nereid.ledger.getAccountBalance(key.publicKey)],
      [300n, 200n],
    );
    const audit = await nereid.getAudit({ epoch: 'next' });
    assert.equal(
      audit.pool,
      audit.titles + audit.uncreditedDeposits + audit.inFlight + audit.unpaidWithdrawals,
    );
    assert.equal((await wallet.getTitleProof()).title, 300n);
  });
});

describe('merchants', () => {
  test('concurrent refunds from two copies never exceed the payment', async () => {
    const key = SigningKey.generate();
    const payer = await openWallet(cluster, { balance: 100n });
    const copies = [
      await openWallet(cluster, { key, zone: 1, balance: 1000n }),
      await openWallet(cluster, { key, zone: 1 }),
    ] as const;
    const payment = await payer.pay({ recipient: copies[0].address, amount: 100n });
    assertStatus(payment, 'final');
    const { receipt } = payment;
    const results = await runConcurrently(8, (index) =>
      copies[index % 2 === 0 ? 0 : 1].refund({ receipt, amount: 30n, key: `item-${index}` }),
    );

    assert.deepEqual(results.map(describeResult).sort(), [
      ...Array<string>(3).fill('final'),
      ...Array<string>(5).fill('refund_exceeds_payment'),
    ]);
    assert.equal(describeResult(await copies[0].refund({ receipt })), 'refund_exceeds_payment');
    assertStatus(await copies[1].refund({ receipt, amount: 10n, key: 'rest' }), 'final');
    assertStatus(await copies[0].refund({ receipt, amount: 10n, key: 'rest' }), 'final');
    assert.equal(await payer.getBalance(), 100n);
    await assert.rejects(copies[0].refund({ receipt, amount: 1n }), /needs a non-empty key/);
    await assert.rejects(payer.refund({ receipt }), /the payment went to/);
  });

  test('an expired invoice is not paid', async () => {
    const key = SigningKey.generate();
    const [payer, merchant] = await Promise.all([
      openWallet(cluster, { balance: 100n }),
      openWallet(cluster, { key }),
    ]);
    const terms = await merchant.createInvoice({ amount: 5n, reference: 'order' });
    const invoice = await signInvoice(key, { ...terms, expiresAt: terms.expiresAt - 7_200_000n });
    assert.equal(describeResult(await payer.payInvoice(invoice.uri)), 'invoice_expired');
  });

  test('invoices, deposits, receipts and refunds interoperate with the CLI', async () => {
    await cluster.runCli('wallet', 'create', '-w', 'cli-wallet', '--zone', '1');
    const runWallet = (command: string, ...args: string[]) =>
      cluster.runCli('wallet', command, '-w', 'cli-wallet', ...args);
    await runWallet('deposit', '50', '-r', 'funding');
    const sameChannel = await openWallet(cluster, {
      key: await loadKey(join(cluster.directory, 'cli-wallet/key.json')),
      zone: 1,
      balance: 5000n,
    });
    assert.equal(await sameChannel.getBalance(), 5000n);

    const wallet = await openWallet(cluster);
    await runWallet(
      'pay',
      (await wallet.createInvoice({ amount: 1250n, reference: 'order é' })).uri,
      '12.50',
    );
    const payment = await wallet.pay({ recipient: sameChannel.address, amount: 1000n });
    assertStatus(payment, 'final');
    await writeFile(join(cluster.directory, 'receipt.json'), JSON.stringify(Receipt.toJson(payment.receipt)));
    await runWallet('refund', '--receipt', 'receipt.json', '7', '--key', 'first');
    assert.equal(
      describeResult(await sameChannel.refund({ receipt: payment.receipt, amount: 301n, key: 'second' })),
      'refund_exceeds_payment',
    );
    assert.equal(await wallet.getBalance(), 950n);
  });
});

describe('reads', () => {
  test('pages, searches, delegates and watchtowers agree', async () => {
    const payerKey = SigningKey.generate();
    const [payer, payee] = await Promise.all([
      openWallet(cluster, { key: payerKey, balance: 2000n }),
      openWallet(cluster, { zone: 1 }),
    ]);
    await runConcurrently(1100, (index) =>
      payer.pay({ recipient: payee.address, amount: 1n, reference: index === 1050 ? 'needle' : undefined }),
    );
    const ids = (await listEntries(payer.debits)).map((debit) => debit.id);
    assert.equal(ids.length, 1100);
    assert.deepEqual(
      (await listEntries(payee.credits)).map((credit) => credit.id),
      ids,
    );
    const page = await payee.credits.getPage({ from: 1099n, limit: 1 });
    assert.deepEqual([page.entries[0]?.id, page.next, page.headSequence], [ids[1098], 1100n, 1100n]);
    assert.deepEqual(
      (await payee.credits.getPage({ reference: 'needle' })).entries.map((credit) => credit.id),
      [ids[1050]],
    );

    // This chain is too long to scan for one payment, so a restored wallet asks the zone.
    const restored = await openWallet(cluster, { key: payerKey });
    const repeated = await restored.pay({ recipient: payee.address, amount: 1n, reference: 'needle' });
    assert.equal(repeated.status === 'final' && repeated.id, ids[1050]);
    assertStatus(await restored.withdraw({ amount: 100n, reference: 'needle' }), 'withdrawal');

    const key = SigningKey.generate();
    const delegation = await payee.createDelegation({ delegate: key.publicKey, expiresInMillis: 600_000 });
    assert.equal(await nereid.getChannel({ key, delegation }).getBalance(), 1100n);
    assert.equal(
      (await nereid.getChannel({ key, delegation, useWatchtowers: true }).credits.getPage({ limit: 1 }))
        .entries[0]?.id,
      ids[0],
    );
    await assert.rejects(
      nereid.getChannel({ key: SigningKey.generate(), delegation }).getBalance(),
      /unauthorized/,
    );

    await payee.revokeDelegate(key.publicKey);
    await assert.rejects(nereid.getChannel({ key, delegation }).getBalance(), /has revoked the delegate/);
    await assert.rejects(
      nereid.getChannel({ key, delegation, useWatchtowers: true }).credits.getPage({ limit: 1 }),
      /has revoked the delegate/,
    );
  });

  test('a page that skips an entry is rejected', async () => {
    const skippingFetch: Fetch = (url, init) =>
      fetch(url.replace('credits?from=1&limit=7', 'credits?from=2&limit=7'), init);
    const wallet = await openWallet(cluster, { fetch: skippingFetch, balance: 1n });
    await wallet.deposit({ amount: 2n, reference: 'second', from: await loadKey(cluster.treasuryKeyFile) });
    await assert.rejects(wallet.credits.getPage({ limit: 7 }), /the next sequence is 2, expected 1/);
  });

  test("HTTPS trusts the network's CA and no other", async (context) => {
    const readClusterFile = (path: string) => readFile(join(cluster.directory, 'cluster', path), 'utf8');
    const tlsOptions = {
      key: await readClusterFile('nodes/ledger/tls.key'),
      cert: await readClusterFile('nodes/ledger/tls.crt'),
    };
    const server = createServer(tlsOptions, (_, response) => response.end('{"balance": "7"}')).listen(
      0,
      '127.0.0.1',
    );
    context.after(() => server.close().closeAllConnections());
    await once(server, 'listening');
    const clientFile = join(cluster.directory, 'https-client.json');
    const url = `https://127.0.0.1:${(server.address() as AddressInfo).port}`;
    await writeFile(clientFile, (await readClusterFile('client.json')).replaceAll(/http:[^"]+/g, url));

    const { ledgerKey } = nereid.genesis;
    assert.equal(await (await loadClient(clientFile)).ledger.getAccountBalance(ledgerKey), 7n);
    const untrusting = await loadClient(clientFile, { fetch: createFetch(undefined), timeoutMillis: 2000 });
    await assert.rejects(
      untrusting.ledger.getAccountBalance(ledgerKey),
      (error) => error instanceof TimeoutError && /certificate/.test(error.message),
    );
  });
});

describe('faults', () => {
  test('payments and a stream continue with no gap or duplicate when the leader is killed', async () => {
    const [payer, payee] = await Promise.all([openWallet(cluster, { balance: 1000n }), openWallet(cluster)]);
    const references: (string | undefined)[] = [];
    const streaming = (async () => {
      for await (const credit of payee.credits.stream({ signal: AbortSignal.timeout(240_000) })) {
        if (references.push(credit.reference) === 300) return;
      }
    })();
    const payHundred = async (first: number) => {
      const results = await runConcurrently(100, (index) =>
        payer.pay({ recipient: payee.address, amount: 1n, reference: String(first + index) }),
      );
      for (const result of results) assertStatus(result, 'final');
    };
    await payHundred(0);
    await cluster.runWithLeaderKilled(0, () => payHundred(100));
    await payHundred(200);
    await streaming;
    assert.deepEqual(
      references,
      Array.from({ length: 300 }, (_, index) => String(index)),
    );
    assert.equal(await payer.getBalance(), 700n);
  });

  test("a payment is pending while the recipient's zone is paused, and final afterwards", async () => {
    const controller = new AbortController();
    let isPaused = false;
    const pausingFetch: Fetch = (url, init) => {
      if (isSubmission(url) && !isPaused) cluster.signalZone(1, 'SIGSTOP');
      isPaused ||= isSubmission(url);
      // Only a wallet that holds the pending debit polls its state.
      if (url.endsWith('/states?from=1&limit=1')) {
        if (controller.signal.aborted) cluster.signalZone(1, 'SIGCONT');
        controller.abort();
      }
      return fetch(url, init);
    };
    const [payer, payee] = await Promise.all([
      openWallet(cluster, { fetch: pausingFetch, balance: 100n }),
      openWallet(cluster, { zone: 1 }),
    ]);
    try {
      const result = await payer.pay({ recipient: payee.address, amount: 5n }, { signal: controller.signal });
      assertStatus(result, 'pending');
      assertStatus(await payer.pay(result), 'final');
    } finally {
      cluster.signalZone(1, 'SIGCONT');
    }
    assert.equal(await payee.getBalance(), 5n);
  });

  test("an open wallet follows its zone's key rotation, and its store remembers the new key", async () => {
    const stored = { key: SigningKey.generate(), store: new MemoryStore() };
    const [payer, payee] = await Promise.all([
      openWallet(cluster, { ...stored, balance: 100n }),
      openWallet(cluster),
    ]);
    assertStatus(await payer.pay({ recipient: payee.address, amount: 1n }), 'final');
    await cluster.runCli('operator', 'rotate-key', '--zone', '0', '--deployment', 'cluster');
    const result = await payer.pay({ recipient: payee.address, amount: 1n });
    assertStatus(result, 'final');
    assert.equal(result.debit.inclusion.block.header.generation, 1);
    assert.equal((await listEntries(payee.credits)).length, 2);
    const fetchWithoutLedger: Fetch = (url, init) =>
      url.endsWith('/v1/ledger/head') ? Promise.reject(new Error('unreachable')) : fetch(url, init);
    const restarted = await openWallet(cluster, { ...stored, fetch: fetchWithoutLedger });
    assertStatus(await restarted.pay({ recipient: payee.address, amount: 1n }), 'final');
  });
});
