// Random payments, splits and charges of one channel, by its owner, a device and a payee, under lost requests,
// lost and cut answers, late deliveries and crashes. Every status is checked against the state chain.
import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import {
  type Fetch,
  MemoryStore,
  type PaymentResult,
  type PaymentStatus,
  SigningKey,
  type Wallet,
  type WalletOptions,
  type WalletStore,
} from '../../src/index.js';
import { loadClient } from '../../src/node/index.js';
import { createRandom } from '../scenarios/random-scenario.js';
import { TestCluster, waitUntil } from '../support/test-cluster.js';
import { assertStatus, copyStore, describeResult, listEntries, openWallet } from '../support/test-wallets.js';

const QUIET_REFERENCE_COUNT = 12;
const BUSY_REFERENCE_COUNT = 24;
const ATTEMPT_COUNT = 4;
const AMOUNT = 10n;
const [firstSeed = 1, lastSeed = firstSeed] = (process.env.GRANT_SEEDS ?? '1-2').split('-').map(Number);

const cluster = await TestCluster.startDev();
after(() => cluster.stop());

/** A wallet behind a faulty network, whose process can crash. */
class Actor {
  wallet!: Wallet;
  isFaulty = true;
  /** Set by a late submission, so that its call ends without an outcome. The next call clears it. */
  isOffline = false;
  readonly lateDeliveries: Promise<unknown>[] = [];
  #store: WalletStore = new MemoryStore();
  #restart: Promise<void> | undefined;

  constructor(
    private readonly options: Omit<WalletOptions, 'store'>,
    private readonly chooseIndex: (count: number) => number,
  ) {}

  /** The next process has only what was saved before, and the crashed one sends nothing more. */
  restart(): Promise<void> {
    return (this.#restart ??= this.#replaceWallet().finally(() => (this.#restart = undefined)));
  }

  async #replaceWallet(): Promise<void> {
    const crashed = this.wallet as Wallet | undefined;
    const store = crashed ? await copyStore(this.#store) : this.#store;
    this.#store = store;
    const fetch: Fetch = (url, init) =>
      this.#store === store ? this.#sendRequest(url, init) : Promise.reject(new Error('crashed'));
    const nereid = await loadClient(cluster.clientFile, { fetch, timeoutMillis: 120_000 });
    this.wallet = await nereid.openWallet({ ...this.options, store });
    await crashed?.close();
  }

  readonly #sendRequest: Fetch = async (url, init) => {
    const isSubmission = /\/v1\/(transfers\/batch|draws)$/.test(url);
    const fault = this.isFaulty ? this.chooseIndex(isSubmission ? 6 : 24) : -1;
    if (fault === 0 || this.isOffline) throw new Error('the request was lost');
    if (fault === 1 || (isSubmission && fault === 4)) {
      this.isOffline = isSubmission;
      const delivery = sleep(this.chooseIndex(1500)).then(() => fetch(url, { ...init, signal: null }));
      this.lateDeliveries.push(delivery.then((response) => response.arrayBuffer()));
      throw new Error('the request is late');
    }
    const response = await fetch(url, init);
    if (fault !== 2 && fault !== 3) return response;
    const body = await response.arrayBuffer();
    if (fault === 2) throw new Error('the answer was lost');
    return new Response(body.slice(0, this.chooseIndex(body.byteLength)), response);
  };
}

async function runSeed(seed: number): Promise<string> {
  const chooseIndex = createRandom(seed);
  const [ownerKey, shopKey] = [0, 1].map((homeZone) => SigningKey.generate({ homeZone })) as [
    SigningKey,
    SigningKey,
  ];
  const [channel, sponsor, shop, platform] = await Promise.all([
    openWallet(cluster, { key: ownerKey, balance: 8n * AMOUNT }),
    openWallet(cluster, { zone: 1, balance: 1000n }),
    openWallet(cluster, { key: shopKey, zone: 1 }),
    openWallet(cluster),
  ]);
  const key = SigningKey.generate();
  const device = await channel.addDevice({ device: key.publicKey, periodLimit: 9n * AMOUNT });
  const grant = await channel.createMandate({
    recipient: shop.address,
    periodLimit: 9n * AMOUNT,
    periodMillis: 3_600_000,
    label: 'club',
  });
  const actors = [{ key: ownerKey }, { key, device }, { key: shopKey }].map(
    (options) => new Actor(options, chooseIndex),
  );
  const [, , payee] = actors;
  await Promise.all(actors.map((actor) => actor.restart()));
  const shares = [
    { recipient: platform.address, amount: 2n },
    { recipient: sponsor.address, amount: 1n },
  ];

  /** An exclusive reference has one signer and no call after "not paid", so that answer must stay true. */
  const runCalls = async (index: number) => {
    const isSplit = index % 2 === 0;
    const isExclusive = index % 3 !== 0;
    const chooseActor = () => (!isSplit && chooseIndex(3) > 0 ? payee : actors[chooseIndex(2)]) as Actor;
    const terms = { grant, recipient: shop.address, amount: AMOUNT, reference: `order-${index}` };
    const results: (PaymentResult | PaymentStatus)[] = [];
    let actor = chooseActor();
    if (index % 3 === 0)
      assertStatus(await sponsor.pay({ recipient: channel.address, amount: AMOUNT }), 'final');
    while (results.length < ATTEMPT_COUNT) {
      if (!isExclusive) actor = chooseActor();
      await (chooseIndex(12) === 0 && actor.restart());
      actor.isOffline = false;
      const { wallet } = actor;
      const options = { timeoutMillis: 1 + chooseIndex(600) };
      const isLookup = results.length > 0 && chooseIndex(2) === 0;
      const result = await (
        actor === payee
          ? wallet.payee[isLookup ? 'getCharge' : 'charge'](terms, options)
          : isLookup
            ? wallet.getPayment(terms, options)
            : wallet.pay({ ...terms, shares: isSplit ? shares : undefined }, options)
      ).catch((error: unknown) => {
        // The crash of another call's process has closed this wallet.
        if (String(error).includes('the wallet is closed')) return undefined;
        throw error;
      });
      if (!result) continue;
      results.push(result);
      const isUnsent = results.every(({ status }) => status === 'not_sent');
      if (
        isExclusive &&
        (['abandoned', 'not_found'].includes(result.status) || (isUnsent && chooseIndex(3) === 0))
      )
        return { terms, isSplit, results, isUnpaid: true };
    }
    return { terms, isSplit, results, isUnpaid: false };
  };
  const waitForDeliveries = () => Promise.all(actors.flatMap((actor) => actor.lateDeliveries));
  const histories = [];
  // On a quiet channel no other payment takes a late transfer's sequence, so it is signed when it arrives.
  while (histories.length < QUIET_REFERENCE_COUNT) {
    histories.push(await runCalls(histories.length));
    await waitForDeliveries();
  }
  const busyCalls = Array.from({ length: BUSY_REFERENCE_COUNT }, (_, index) =>
    sleep(chooseIndex(3000)).then(() => runCalls(QUIET_REFERENCE_COUNT + index)),
  );
  histories.push(...(await Promise.all(busyCalls)));

  // With funds, any transfer that is still valid is signed when it arrives.
  for (const actor of actors) actor.isFaulty = actor.isOffline = false;
  assertStatus(await sponsor.pay({ recipient: channel.address, amount: 500n }), 'final');
  await waitForDeliveries();
  const debits = await listEntries(channel.debits);
  for (const { terms, isSplit, results, isUnpaid } of histories) {
    const description = `${terms.reference}: ${results.map(describeResult).join(', ')}`;
    const [debit, ...repeats] = debits.filter(({ reference }) => reference === terms.reference);
    assert.deepEqual(repeats, [], description);
    if (isUnpaid) assert.equal(debit, undefined, description);
    if (debit) {
      const members = debits.slice(Number(debit.sequence) - 1).slice(0, isSplit ? 3 : 1);
      assert.deepEqual(
        members.map(({ amount }) => amount),
        isSplit ? [7n, 2n, 1n] : [AMOUNT],
        description,
      );
    }
    let isKnownPaid = false;
    for (const result of results) {
      assert.ok(!(isKnownPaid && ['abandoned', 'not_found'].includes(result.status)), description);
      if (!('debit' in result)) continue;
      isKnownPaid = true;
      assert.deepEqual([result.id, result.amount], [debit?.id, AMOUNT], description);
    }
  }
  for (const { wallet } of actors) {
    for (const payment of wallet.listUnresolvedPayments()) {
      assert.deepEqual([payment.amount, payment.reference.startsWith('order-')], [AMOUNT, true]);
      const debit = debits.find(({ reference }) => reference === payment.reference);
      if (debit)
        await waitUntil(
          `${payment.reference} to be final`,
          async () => (await wallet.getPayment(payment)).status === 'final',
        );
    }
    await wallet.close();
  }
  const statuses = histories.flatMap(({ results }) => results.map(describeResult));
  assert.ok(statuses.includes('final'));
  return [...new Set(statuses)]
    .map((name) => `${statuses.filter((other) => other === name).length} ${name}`)
    .join(', ');
}

for (let seed = firstSeed; seed <= lastSeed; seed++)
  test(`every status is true under the faults of seed ${seed}`, async (context) =>
    context.diagnostic(await runSeed(seed)));
