// Policy orders and the feed on real processes.
import assert from 'node:assert/strict';
import { join } from 'node:path';
import { after, test } from 'node:test';
import { decodeVersioned, encodeVersioned } from '../../src/encoding/codec.js';
import {
  type BlockEntry,
  computeTransferId,
  createFeedCursor,
  type FeedBlock,
  FeedCursor,
  type Fetch,
  type ServiceClient,
  SigningKey,
  VerificationError,
} from '../../src/index.js';
import { loadClient, loadKey } from '../../src/node/index.js';
import { FeedPage } from '../../src/protocol/block-types.js';
import { listMutations } from '../support/fixtures.js';
import { TestCluster, waitUntil } from '../support/test-cluster.js';
import { assertStatus, openWallet, runConcurrently } from '../support/test-wallets.js';

const cluster = await TestCluster.startDev('--servers', '3');
after(() => cluster.stop());
for (const role of ['compliance', 'feed'])
  await cluster.runCli(
    ...`operator issue-key ${role} --role ${role} --key ${role}.key --cluster cluster`.split(' '),
  );

async function openService(role: string, fetch?: Fetch): Promise<ServiceClient> {
  const nereid = await loadClient(cluster.clientFile, { fetch, timeoutMillis: 120_000 });
  return nereid.getService(await loadKey(join(cluster.directory, `${role}.key`)));
}

/** Reads from `start` up to the block with an entry that `isLast` accepts. */
async function readFeed(service: ServiceClient, start: FeedCursor, isLast: (entry: BlockEntry) => boolean) {
  const blocks: FeedBlock[] = [];
  await waitUntil('the last entry in the feed', async () => {
    const cursor = FeedCursor.fromJson(FeedCursor.toJson(blocks.at(-1)?.cursor ?? start));
    const page = await service.readBlocks(cursor);
    blocks.push(...page);
    return page.some(({ entries }) => entries.some(isLast));
  });
  return blocks;
}

const isCreditOf = (reference: string) => (entry: BlockEntry) =>
  entry.type === 'credit' && entry.transfer.terms.reference === reference;

/** Returns a `fetch` that passes each page of the feed through `change`. */
const changePages =
  (change: (page: FeedPage, url: URL) => FeedPage): Fetch =>
  async (url, init) => {
    const response = await fetch(url, init);
    if (!url.includes('/blocks?') || !response.ok) return response;
    const page = decodeVersioned(FeedPage, new Uint8Array(await response.arrayBuffer()));
    return new Response(encodeVersioned(FeedPage, change(page, new URL(url))));
  };

test('a freeze and a limit hold on return, and stop no credit', async () => {
  const [service, otherService] = await Promise.all([openService('compliance'), openService('compliance')]);
  const [alice, bob] = await Promise.all([
    openWallet(cluster, { balance: 1000n }),
    openWallet(cluster, { zone: 1, balance: 1000n }),
  ]);
  const pay = async (amount: bigint) => {
    const result = await alice.pay({ recipient: bob.address, amount });
    return result.status === 'abandoned' ? result.reason : result.status;
  };
  assert.equal(await service.getPolicy(alice.address), undefined);

  // Both orders name number 1, and neither is lost.
  await Promise.all([
    service.setFrozen(alice.address, true),
    otherService.setLimits(alice.address, { paymentLimit: 30n, periodLimit: 50n, periodMillis: 2 ** 50 }),
  ]);

  assert.equal(await pay(1n), 'channel_frozen');
  assertStatus(await bob.pay({ recipient: alice.address, amount: 5n }), 'final');
  await service.setFrozen(alice.address, false);
  assert.deepEqual(
    [await pay(31n), await pay(30n), await pay(21n)],
    ['policy_limit', 'final', 'policy_limit'],
  );
  assert.equal((await service.getPolicy(alice.address))?.usage.spent, 30n);
  await service.setLimits(alice.address, undefined);
  assert.equal(await pay(100n), 'final');
  await assert.rejects(service.setLimits(alice.address, { periodLimit: 0n }), /periodLimit/);
  await assert.rejects(service.setFrozen(alice.ledgerAccount, true), /channel: .* is a ledger account/);
  await assert.rejects((await openService('feed')).setFrozen(alice.address, true), { code: 'unauthorized' });
  const rejection = { code: 'order_rejected', message: 'full', outcome_known: true, retry_after_millis: 0 };
  const rejectOrders: Fetch = async (url, init) =>
    url.endsWith('/policy-orders') ? Response.json(rejection, { status: 409 }) : fetch(url, init);
  await assert.rejects(
    (await openService('compliance', rejectOrders)).setFrozen(alice.address, true),
    /full/,
  );
  await assert.rejects(service.readBlocks(createFeedCursor(0)), { code: 'unauthorized' });
});

test('the feed has each payment once, and every kind of entry verifies', async () => {
  const service = await openService('feed');
  const [local, remote, shop] = await Promise.all([
    openWallet(cluster, { balance: 1000n }),
    openWallet(cluster, { zone: 1, balance: 1000n }),
    openWallet(cluster),
  ]);
  const { publicKey: device } = SigningKey.generate();
  await local.addDevice({ device, periodLimit: 1n });
  await local.revokeDevice(device);
  const mandate = { recipient: shop.address, periodLimit: 1n, periodMillis: 1000, label: 'club' };
  await shop.payee.endMandate(await local.createMandate(mandate));
  const results = await runConcurrently(40, (index) =>
    (index % 2 === 0 ? local : remote).pay({ recipient: shop.address, amount: 1n }),
  );
  await local.pay({ recipient: remote.address, amount: 1n });
  await local.pay({ recipient: shop.address, amount: 1n, reference: 'last' });

  const blocks = await readFeed(service, createFeedCursor(0), isCreditOf('last'));

  const entries = blocks.flatMap((block) => block.entries);
  const creditIds = entries.flatMap((entry) =>
    entry.type === 'credit' && entry.transfer.terms.recipient === shop.address
      ? [computeTransferId(entry.transfer.terms)]
      : [],
  );
  assert.deepEqual(
    creditIds.slice(0, -1).sort(),
    results.map((result) => 'id' in result && result.id).sort(),
  );
  const types = new Set<string>(entries.map(({ type }) => type));
  const expectedTypes =
    'debit ledger_credit refusal arrival confirmation checkpoint state_digest delegate_revoked granted grant_revoked policy_set';
  assert.deepEqual(
    expectedTypes.split(' ').filter((type) => !types.has(type)),
    [],
  );
});

test('the feed rejects a changed page, and leaves a watchtower that hides blocks', async () => {
  const blocks = await readFeed(await openService('feed'), createFeedCursor(0), isCreditOf('last'));
  const index = blocks.findIndex(({ entries }) => entries.some(isCreditOf('last')));
  const cursor = blocks[index - 1]?.cursor ?? assert.fail();
  let original: FeedPage | undefined;
  let changed: FeedPage | undefined;
  const service = await openService(
    'feed',
    changePages((page) => changed ?? (original = { blocks: page.blocks.slice(0, 1) })),
  );
  await waitUntil('the block', async () => (await service.readBlocks(cursor)).length === 1);
  await assert.rejects(service.readBlocks({ ...cursor, hash: '11'.repeat(32) }), /does not follow/);

  // No leaf covers a transfer's signature, or the `link_sequence` of a credit.
  const isUncovered = (path: string) => {
    const [, entryIndex, field] = /entries\/(\d+)\/(.*)/.exec(path) ?? [];
    const isCredit = blocks[index]?.entries[Number(entryIndex)]?.type === 'credit';
    return field === 'transfer/signature' || (isCredit && field === 'link_sequence');
  };
  const mutations = [...listMutations(FeedPage.toJson(original ?? assert.fail()))];
  assert.ok(mutations.length > 30);
  for (const [path, json] of mutations.filter(([name]) => !isUncovered(name))) {
    try {
      changed = FeedPage.fromJson(json);
    } catch {
      continue;
    }
    await assert.rejects(service.readBlocks(cursor, { timeoutMillis: 5000 }), VerificationError, path);
  }

  let hidingHost: string | undefined;
  const hideBlocks = (page: FeedPage, { host }: URL) =>
    host === (hidingHost ??= host) ? { blocks: [] } : page;
  const read = await readFeed(await openService('feed', changePages(hideBlocks)), cursor, isCreditOf('last'));
  assert.deepEqual(read[0], blocks[index]);
});
