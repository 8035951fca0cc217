// A key with a home zone: its requests do not depend on the number of zones, and it pays once across a move.
import assert from 'node:assert/strict';
import { after, before, describe, test } from 'node:test';
import {
  type Fetch,
  formatSeedPhrase,
  MemoryStore,
  parseAddress,
  parseSeedPhrase,
  SigningKey,
  type Wallet,
} from '../../src/index.js';
import { createFetch, loadClient, loadKey } from '../../src/node/index.js';
import { TestCluster, waitUntil } from '../support/test-cluster.js';
import { assertStatus, openWallet } from '../support/test-wallets.js';

const copyKey = (key: SigningKey) => parseSeedPhrase(formatSeedPhrase(key));

for (const zoneCount of [2, 256]) {
  describe(`with ${zoneCount} zones`, () => {
    let cluster: TestCluster;
    let shop: Wallet;
    let from: SigningKey;
    before(async () => {
      cluster = await TestCluster.startDeployment(zoneCount, {
        usesZoneServers: true,
        blockIntervalMillis: 2000,
      });
      from = await loadKey(cluster.treasuryKeyFile);
      shop = await openWallet(cluster, {
        key: SigningKey.generate({ homeZone: zoneCount - 1 }),
        zone: zoneCount - 1,
        balance: 1000n,
      });
    });
    after(() => cluster.stop());

    test('bounds the requests of a deposit, a first payment and a restore, and names no other zone', async (context) => {
      const key = SigningKey.generate({ homeZone: 0 });
      const send = createFetch(cluster.clientJson.ca_certificate);
      let paths: string[] = [];
      const fetch: Fetch = (url, init) => (paths.push(new URL(url).pathname), send(url, init));
      const limitRequests = async (name: string, limit: number, run: () => Promise<unknown>) => {
        paths = [];
        await run();
        context.diagnostic(
          `${name}: ${paths.length} requests: ${paths.join(' ').replace(/nrd1\w+|\w{64}/g, '')}`,
        );
        assert.ok(paths.length <= limit, `${name}: ${paths.join(' ')}`);
        for (const address of paths.join(' ').match(/nrd1\w+/g) ?? [])
          assert.equal(parseAddress(address).zone, 0);
      };
      const store = new MemoryStore();
      const wallet = await openWallet(cluster, { key, store, fetch });
      const rent = { recipient: shop.address, amount: 70n, reference: 'rent' };
      // The zone's first block and its link to the shop's zone are not part of any bound.
      assertStatus(await shop.pay({ recipient: wallet.address, amount: 1n }), 'final');

      await limitRequests('deposit', 15, () => wallet.deposit({ amount: 100n, reference: 'first', from }));
      await limitRequests('first payment', 6, async () => assertStatus(await wallet.pay(rent), 'final'));
      await limitRequests('restore', 10, async () => {
        const nereid = await loadClient(cluster.clientFile, { fetch });
        const restored = await nereid.restoreWallet({ key: copyKey(key), store: new MemoryStore() });
        assert.equal(restored.getStoredBalance(), 31n);
      });
      await wallet.close();
      const restarted = await openWallet(cluster, { key, store, fetch });
      const tea = { ...rent, amount: 5n, reference: 'tea' };
      await limitRequests('payment after a restart', 1, async () =>
        assertStatus(await restarted.pay(tea), 'final'),
      );
      const repeat = await restarted.pay(rent);
      assert.equal(repeat.status === 'final' && repeat.duplicate, true);
    });

    if (zoneCount > 2) return;

    test('pays elsewhere only after the exit of the home channel, and repeats nothing', async () => {
      const key = SigningKey.generate({ homeZone: 0 });
      const home = await openWallet(cluster, { key });
      const moved = await openWallet(cluster, { key: copyKey(key), zone: 1 });
      const rent = { recipient: shop.address, amount: 70n, reference: 'rent' };
      const tea = { ...rent, amount: 5n, reference: 'tea' };
      const savings = { amount: 100n, reference: 'savings', from };
      const bonus = { ...savings, reference: 'bonus' };
      assertStatus(await shop.pay({ recipient: moved.address, amount: 100n }), 'final');

      for (const reference of ['rent', undefined]) {
        const result = await moved.pay({ ...rent, reference });
        assert.equal(result.status === 'abandoned' && result.reason, 'other_channel_open');
      }
      await assert.rejects(moved.deposit(savings), /home channel/);
      await home.deposit(savings);
      assertStatus(await home.pay(rent), 'final');
      await home.exit();
      await waitUntil('the zone to close the channel', async () => (await home.getView()).exiting);

      assert.equal((await moved.deposit(savings)).duplicate, true);
      assert.equal((await moved.deposit(bonus)).duplicate, false);
      assertStatus(await moved.pay(tea), 'final');
      const restored = await (
        await loadClient(cluster.clientFile)
      ).restoreWallet({ key: copyKey(key), store: new MemoryStore() });
      assert.equal(restored.zone, 1);
      for (const wallet of [moved, restored, home]) {
        for (const payment of [rent, tea]) {
          const result = await wallet.pay(payment);
          assert.equal(result.status === 'final' && result.duplicate, true);
        }
      }
      assert.equal((await home.deposit(bonus)).duplicate, true);
    });
  });
}
