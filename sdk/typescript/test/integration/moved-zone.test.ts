import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { TestCluster } from '../support/test-cluster.js';
import { assertStatus, openWallet } from '../support/test-wallets.js';

const cluster = await TestCluster.startDev('--zones', '4', '--servers', '3', '--gateways', '0');
after(() => cluster.stop());

test('a client without gateways follows its zone from group to group', async () => {
  assert.equal(cluster.clientJson.topology.gateways, undefined);
  const payer = await openWallet(cluster, { zone: 3, balance: 100_000n });
  const payee = await openWallet(cluster);
  const pay = async () => {
    assertStatus(await payer.pay({ recipient: payee.address, amount: 1n }), 'final');
  };

  for (const target of [['--to-group', '1'], []]) {
    const progress = { isMoved: false };
    const move = cluster
      .runCli('operator', 'move-zone', '3', ...target, '--deployment', 'cluster')
      .finally(() => (progress.isMoved = true));
    while (!progress.isMoved) await pay();
    await move;
    await pay();
  }
});
