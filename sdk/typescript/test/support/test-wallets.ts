import assert from 'node:assert/strict';
import {
  type Chain,
  type Credit,
  type Debit,
  type Fetch,
  MemoryStore,
  type PaymentResult,
  type PaymentStatus,
  SigningKey,
  type Wallet,
  type WalletOptions,
  type WalletStore,
} from '../../src/index.js';
import { loadClient, loadKey } from '../../src/node/index.js';
import type { TestCluster } from './test-cluster.js';

export type TestWalletOptions = Partial<WalletOptions> & {
  readonly fetch?: Fetch;
  readonly balance?: bigint;
};

/** Opens a wallet with its own client, and deposits `balance`. */
export async function openWallet(cluster: TestCluster, options: TestWalletOptions = {}): Promise<Wallet> {
  const { key = SigningKey.generate(), zone = 0, store = new MemoryStore(), fetch, balance } = options;
  const nereid = await loadClient(cluster.clientFile, { fetch, timeoutMillis: 120_000 });
  const wallet = await nereid.openWallet({ key, zone, store });
  if (balance)
    await wallet.deposit({
      amount: balance,
      reference: 'funding',
      from: await loadKey(cluster.treasuryKeyFile),
    });
  return wallet;
}

export function assertStatus<S extends PaymentResult['status']>(
  result: PaymentResult,
  expected: S,
): asserts result is PaymentResult & { status: S } {
  assert.equal(
    result.status === 'abandoned' && expected !== 'abandoned' ? result.reason : result.status,
    expected,
  );
}

export async function listEntries<E extends Credit | Debit>(chain: Chain<E>): Promise<E[]> {
  const entries: E[] = [];
  for await (const entry of chain.list()) entries.push(entry);
  return entries;
}

export function runConcurrently<T>(count: number, run: (index: number) => Promise<T>): Promise<T[]> {
  return Promise.all(Array.from({ length: count }, (_, index) => run(index)));
}

/** Returns a payer in zone 0 that has made `paymentCount` payments to a shop in zone 1. */
export async function createHistory(cluster: TestCluster, paymentCount: number) {
  const key = SigningKey.generate();
  const [payer, shop] = await Promise.all([
    openWallet(cluster, { key, balance: 1_000_000n }),
    openWallet(cluster, { zone: 1 }),
  ]);
  for (let paidCount = 0; paidCount < paymentCount; paidCount += 5000) {
    await runConcurrently(Math.min(5000, paymentCount - paidCount), () =>
      payer.pay({ recipient: shop.address, amount: 1n }),
    );
  }
  return { key, payer, shop };
}

export const describeResult = (result: PaymentResult | PaymentStatus): string =>
  result.status === 'abandoned' ? result.reason : result.status;

/** Returns a store with the current document of `store`, as a process would find it after a crash. */
export async function copyStore(store: WalletStore): Promise<WalletStore> {
  const copy = new MemoryStore();
  await copy.save((await store.load()) ?? assert.fail('the store is empty'));
  return copy;
}

/**
 * Returns a `fetch` that fails from the first request to `path` on. `request` resolves with a function that
 * delivers that request, as a network may do much later.
 */
export function interceptRequest(path: string): { fetch: Fetch; request: Promise<() => Promise<unknown>> } {
  let isOffline = false;
  let reportRequest!: (deliver: () => Promise<unknown>) => void;
  return {
    request: new Promise((resolve) => (reportRequest = resolve)),
    fetch(url, init) {
      if (!isOffline && !url.endsWith(path)) return fetch(url, init);
      isOffline = true;
      reportRequest(async () => (await fetch(url, { ...init, signal: null })).arrayBuffer());
      return Promise.reject(new Error('the connection was reset'));
    },
  };
}
