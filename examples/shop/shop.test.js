import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { loadClient } from '@nereid/sdk/node';
import { TestCluster, waitUntil } from '../../sdk/typescript/dist/test/support/test-cluster.js';
import { openWallet } from '../../sdk/typescript/dist/test/support/test-wallets.js';
import { Shop } from './shop.js';
import { ADMIN_TOKEN, SHOP_ZONE, startShop } from './start-shop.js';

const cluster = await TestCluster.startDeployment(2);
after(() => cluster.stop());

/**
 * Repeats a payment as its caller should. A slow failover makes the peer refuse with `link_down`.
 * @template {{status: string, reason?: string}} T
 * @param {() => Promise<T>} pay
 */
function payUntilDecided(pay) {
  return waitUntil('a decided payment', async () => {
    const result = await pay();
    return ['unknown', 'not_sent', 'pending'].includes(result.status) || result.reason === 'link_down'
      ? undefined
      : result;
  });
}

test("the shop sells, refunds and reconciles while its zone's leader is killed", async (context) => {
  const [shopUrl, shopper] = await Promise.all([
    startShop(cluster, context),
    openWallet(cluster, { zone: 0, balance: 10_000n }),
  ]);

  /** @type {(path: string, body?: object, token?: string) => Promise<any>} */
  const callShop = async (path, body, token = ADMIN_TOKEN) => {
    const response = await fetch(shopUrl + path, {
      method: body ? 'POST' : 'GET',
      headers: { authorization: `Bearer ${token}` },
      body: JSON.stringify(body),
    });
    return response.json();
  };
  /** @param {string} id */
  const waitUntilPaid = (id) =>
    waitUntil(`the webhook of order ${id}`, async () => (await callShop(`/orders/${id}`)).status === 'paid');

  // Once this order is paid, the merchant server has a stream open for the first kill to break.
  const firstOrder = await callShop('/orders', { items: ['teacup'] });
  assert.equal((await payUntilDecided(() => shopper.payInvoice(firstOrder.invoice))).status, 'final');
  await waitUntilPaid(firstOrder.id);

  const order = await callShop('/orders', { items: ['teapot', 'teacup'] });
  const underpaidOrder = await callShop('/orders', { items: ['teapot'] });
  const nereid = await loadClient(cluster.clientFile);
  const { merchant, amount } = await nereid.parseInvoice(order.invoice);
  assert.equal(amount, 3050n);
  await payUntilDecided(() => shopper.pay({ recipient: merchant, amount: 1n, reference: underpaidOrder.id }));
  await waitUntil('the automatic refund', async () => (await shopper.getBalance()) === 10_000n - 650n);

  await cluster.runWithLeaderKilled(SHOP_ZONE, async () => {
    assert.equal((await payUntilDecided(() => shopper.payInvoice(order.invoice))).status, 'final');
    await waitUntilPaid(order.id);
  });
  assert.equal((await callShop(`/orders/${underpaidOrder.id}`)).status, 'unpaid');
  assert.match((await callShop('/webhooks', {})).error, /headers/);

  const refundTeacup = () => callShop(`/orders/${order.id}/refunds`, { itemIndex: 1 });
  await cluster.runWithLeaderKilled(SHOP_ZONE, () =>
    waitUntil('the refund', async () => (await refundTeacup()).status === 'final'),
  );
  assert.equal((await refundTeacup()).status, 'final');
  assert.equal(await shopper.getBalance(), 10_000n - 650n - 3050n + 650n);

  assert.match(
    (await callShop(`/orders/${order.id}/refunds`, { itemIndex: 0 }, 'another-token')).error,
    /Authorization/,
  );
  assert.match((await callShop(`/orders/${order.id}/refunds`, { itemIndex: 0 })).error, /daily limit/);

  const statement = JSON.parse(await cluster.runCli('wallet', 'statement', '-w', 'shop', '--json'));
  assert.deepEqual(
    statement.rows.map((/** @type {Record<string, string>} */ row) => [row.type, row.amount, row.balance]),
    [
      ['payment_received', '650', '650'],
      ['payment_received', '1', '651'],
      ['refund_sent', '-1', '650'],
      ['payment_received', '3050', '3700'],
      ['refund_sent', '-650', '3050'],
    ],
  );
  assert.equal(statement.rows[4].refunded_payment_id, statement.rows[3].id);
});

test('a repeated request retries a refund that has failed', async () => {
  /** @type {string[]} */
  const paths = [];
  const merchant = {
    /** @param {string} path */
    post: async (path) => {
      paths.push(path);
      return { id: 'order.0', status: path.endsWith('/retry') ? 'final' : 'failed' };
    },
  };
  const shop = new Shop(/** @type {any} */ (merchant), cluster.directory, 'whsec_AAAA');

  const refund = await shop.refundItem(
    { id: 'order', items: ['teacup'], total: 650, invoice: '', status: 'paid', paymentSequence: '1' },
    0,
  );

  assert.equal(refund.status, 'final');
  assert.equal(paths.at(-1), '/v1/refunds/order.0/retry');
});
