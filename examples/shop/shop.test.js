import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { after, test } from 'node:test';
import { fileURLToPath } from 'node:url';
import { loadClient, loadKey } from '@nereid/sdk/node';
import { PASSPHRASE, TestCluster, waitUntil } from '../../sdk/typescript/dist/test/support/test-cluster.js';
import { openWallet } from '../../sdk/typescript/dist/test/support/test-wallets.js';

const SHOP_ZONE = 1;
const ADMIN_TOKEN = 'test-token';

const cluster = await TestCluster.startDeployment(2);
after(() => cluster.stop());

/** @param {import('node:test').TestContext} context */
async function startShop(context) {
  await cluster.runCli('wallet', 'create', '-w', 'shop', '--zone', String(SHOP_ZONE));
  const shop = spawn(
    process.execPath,
    [fileURLToPath(new URL('main.js', import.meta.url)), '--wallet', 'shop', '--port', '0'],
    {
      cwd: cluster.directory,
      env: { ...process.env, SHOP_ADMIN_TOKEN: ADMIN_TOKEN, NEREID_PASSPHRASE: PASSPHRASE },
      stdio: ['ignore', 'pipe', 'inherit'],
    },
  );
  const exited = once(shop, 'exit');
  context.after(async () => {
    shop.kill();
    await exited;
  });
  for await (const url of createInterface(shop.stdout)) return url;
  throw new Error('the shop exited before it printed its URL');
}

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

test("the shop sells, refunds, reconciles and withdraws while its zone's leader is killed", async (context) => {
  const [shopUrl, shopper] = await Promise.all([
    startShop(context),
    openWallet(cluster, { zone: 0, balance: 10_000n }),
  ]);
  cluster.startCli('listen', '-w', 'shop', '--url', `${shopUrl}/webhooks`);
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

  // Once this order is paid, `nereid listen` has a stream open for the first kill to break.
  const firstOrder = await callShop('/orders', { items: ['teacup'] });
  assert.equal((await payUntilDecided(() => shopper.payInvoice(firstOrder.invoice))).status, 'final');
  await waitUntilPaid(firstOrder.id);

  const order = await callShop('/orders', { items: ['teapot', 'teacup'] });
  const underpaidOrder = await callShop('/orders', { items: ['teapot'] });
  const nereid = await loadClient(cluster.clientFile);
  const { merchant, amount } = await nereid.parseInvoice(order.invoice);
  assert.equal(amount, 3050n);
  await payUntilDecided(() => shopper.pay({ recipient: merchant, amount: 1n, reference: underpaidOrder.id }));

  await cluster.runWithLeaderKilled(SHOP_ZONE, async () => {
    assert.equal((await payUntilDecided(() => shopper.payInvoice(order.invoice))).status, 'final');
    await waitUntilPaid(order.id);
  });
  assert.equal((await callShop(`/orders/${underpaidOrder.id}`)).status, 'unpaid');
  assert.match((await callShop('/webhooks', {})).error, /webhook-timestamp/);

  const refundTeacup = () => callShop(`/orders/${order.id}/refunds`, { itemIndex: 1 });
  const refund = await cluster.runWithLeaderKilled(SHOP_ZONE, () => payUntilDecided(refundTeacup));
  assert.equal(refund.status, 'final');
  assert.deepEqual(await refundTeacup(), { ...refund, duplicate: true });
  assert.equal(await shopper.getBalance(), 10_000n - 650n - 1n - 3050n + 650n);

  const withdrawal = { amount: '20.00', reference: 'week-1' };
  assert.match((await callShop('/withdrawals', withdrawal, 'another-token')).error, /Authorization/);
  const key = await loadKey(join(cluster.directory, 'shop/key.json'), { passphrase: PASSPHRASE });
  const statement = await cluster.runWithLeaderKilled(SHOP_ZONE, async () => {
    assert.equal((await payUntilDecided(() => callShop('/withdrawals', withdrawal))).status, 'withdrawal');
    return JSON.parse(await cluster.runCli('wallet', 'statement', '-w', 'shop', '--json'));
  });
  assert.deepEqual(
    statement.rows.map((/** @type {Record<string, string>} */ row) => [row.type, row.amount, row.balance]),
    [
      ['payment_received', '650', '650'],
      ['payment_received', '1', '651'],
      ['payment_received', '3050', '3701'],
      ['refund_sent', '-650', '3051'],
      ['withdrawal', '-2000', '1051'],
    ],
  );
  assert.equal(statement.rows[3].refunded_payment_id, statement.rows[2].id);
  assert.equal(
    BigInt(statement.closing.balance),
    await nereid.getChannel({ key, zone: SHOP_ZONE }).getBalance(),
  );

  await waitUntil(
    'the withdrawal',
    async () => (await nereid.ledger.getAccountBalance(key.publicKey)) === 2000n,
  );
  assert.equal((await nereid.getAudit({ epoch: 'next' })).pool, 8000n);
});
