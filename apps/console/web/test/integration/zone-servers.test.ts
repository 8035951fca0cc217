// A network of zone servers without a gateway, where the URLs of zone 3 have the path /zones/3.
import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { MemoryStore, Nereid, SigningKey } from '@nereid/sdk';
import { openPage, page, readConsoleUrl, TestCluster, waitForText } from './browser.js';

const cluster = await TestCluster.startDev('--zones', '4', '--servers', '3', '--gateways', '0');
after(() => cluster.stop());
await page.goto(await readConsoleUrl(cluster.devOutput));

test('the console shows every zone of a group, and the server of each replica', async () => {
  await waitForText('All zones healthy');
  await waitForText('Audit verified');
  await waitForText(/^zone-3-\d$/, 'Zones');
  await openPage('Nodes');
  await waitForText(/^zone-3-0 on server-\d$/);
  for (const zone of [0, 1, 2, 3])
    assert.match(await page.getByRole('row', { name: `zone-${zone}-0 on` }).innerText(), /MiB|GiB/);
});

test('the SDK pays from a zone whose URL has a path', async () => {
  assert.ok(cluster.clientJson.topology.nodes.some(({ url }) => url.endsWith('/zones/3')));
  const nereid = new Nereid(cluster.clientJson, { timeoutMillis: 120_000 });
  const openWallet = (zone: number) =>
    nereid.openWallet({ key: SigningKey.generate(), zone, store: new MemoryStore() });
  const [payer, payee] = await Promise.all([openWallet(3), openWallet(0)]);
  await cluster.runCli('wallet', 'create', '-w', 'funds', '--zone', '3');
  await cluster.runCli('wallet', 'deposit', '-w', 'funds', '1');
  await cluster.runCli('wallet', 'pay', '-w', 'funds', payer.address, '1');
  assert.equal((await payer.pay({ recipient: payee.address, amount: 30n })).status, 'final');
  assert.deepEqual([await payer.getBalance(), await payee.getBalance()], [70n, 30n]);
  await Promise.all([payer.close(), payee.close()]);
});

test('an audit that proves no zone is not called balanced', async () => {
  await page.route('**/api/audit', async (route) => {
    const proof = (await (await route.fetch()).json()) as { zones: { exits: unknown }[] };
    await route.fulfill({
      json: {
        ...proof,
        zones: proof.zones.map(({ exits }) => ({ exits, position: { type: 'unavailable' } })),
      },
    });
  });
  await openPage('Solvency');
  await waitForText('The signed books of 0 of 4 zones');
  assert.equal(await page.getByText(/Balanced|Verified in this browser/).count(), 0);
  await page.unrouteAll({ behavior: 'ignoreErrors' });
});
