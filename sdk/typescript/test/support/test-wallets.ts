import assert from 'node:assert/strict';
import {
  type Chain,
  type Credit,
  type Debit,
  type Fetch,
  MemoryStore,
  type PaymentResult,
  SigningKey,
  type Wallet,
  type WalletOptions,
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
