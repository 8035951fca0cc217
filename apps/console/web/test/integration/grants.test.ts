// Devices, splits, subscriptions and holds in the console of `nereid dev`. The tests run in order.
import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import {
  clickButton,
  DESKTOP,
  getRegion,
  openPage,
  page,
  readConsoleUrl,
  saveScreenshot,
  TestCluster,
  waitForBalance,
  waitForText,
} from './browser.js';

const DEVICE_NAME = '<img src=x onerror=alert(1)> phone';

const cluster = await TestCluster.startDev();
after(() => cluster.stop());
await page.goto(await readConsoleUrl(cluster.devOutput));

const readAddress = (region: string) => getRegion(region).locator('code').first().innerText();
const selectDevice = (region: string) =>
  getRegion(region)
    .getByLabel('Sign with')
    .selectOption({ label: `Device: ${DEVICE_NAME}` });
const waitForDetail = (region: string, term: string, value: string) =>
  getRegion(region).locator(`dt:text-is("${term}") + dd:text-is("${value}")`).waitFor();

let shopAddress = '';

async function payShop(amount: string): Promise<void> {
  await page.getByLabel('Address or invoice').fill(shopAddress);
  await page.getByLabel('Amount').fill(amount);
  await clickButton('Pay');
}

test('a device pays within its limits', async () => {
  await openPage('Checkout');
  shopAddress = await readAddress('The shop');
  await clickButton('Get test money');
  await waitForBalance('100.00');
  await openPage('Wallet');
  await waitForText('No device can pay from this wallet.');
  await page.getByLabel('Name of a new device').fill(DEVICE_NAME);
  await page.getByLabel('Limit per payment').fill('51');
  await clickButton('Add the device');
  await waitForText('The limit of one payment is above that of a day.');
  await page.getByLabel('Limit per payment').fill('20');
  await clickButton('Add the device');
  await waitForText('50.00 USD a day, 20.00 USD at once', 'Devices');

  await selectDevice('Send a payment');
  await payShop('20.01');
  await waitForText('above what the device');
  await payShop('5');

  await waitForText('Paid 5.00 USD.');
  await waitForText(/^5\.00 USD$/, 'Devices');
  await waitForText(/^Device$/, 'Recent activity');
  assert.equal(await page.locator('main img').count(), 0);
});

test("a device's payment without an answer is resolved after a reload, and paid once", async () => {
  let isOutage = false;
  await page.route('**/v1/**', async (route) => {
    if (!isOutage && !route.request().url().includes('/v1/transfers')) return route.continue();
    if (!isOutage) await route.fetch();
    isOutage = true;
    return route.abort();
  });
  const failure = page.waitForEvent('requestfailed', (request) => request.url().includes('/v1/transfers'));
  await payShop('1');
  await failure;

  await page.reload();
  await waitForText('No answer yet about 1.00 USD.');
  await page.unrouteAll({ behavior: 'ignoreErrors' });

  await waitForText('Paid 1.00 USD.');
  await waitForBalance('94.00');
});

test("the shopper sees a split's parts before paying it", async () => {
  await openPage('Checkout');
  await page.getByLabel('Amount').fill('10');
  await page.getByLabel("A platform's fee").fill('10');
  await clickButton('Create invoice');
  await waitForText('The fee must be below the amount.');
  await page.getByLabel("A platform's fee").fill('1.50');
  await clickButton('Create invoice');
  await waitForText('Awaiting payment');
  assert.match(
    await getRegion('Parts').innerText(),
    /All 2 parts.*Merchant.*zone 1\s8\.50 USD.*Share.*zone 0\s1\.50 USD/s,
  );
  await saveScreenshot('a split before its payment');

  await selectDevice('Invoice');
  await clickButton('Pay with your wallet');

  await waitForText('Paid 10.00 USD.');
  await waitForText('Received by the shop');
  await waitForText('Part 1 of 2', 'Payments to the shop');
  await waitForText('14.50 USD', 'The shop');
  await waitForBalance('84.00');
});

test('the shop charges a subscription once in a period', async () => {
  await clickButton('Subscribe with your wallet');
  await waitForText('9.00 USD every 30 days', 'Subscription');
  await clickButton('Charge this period');
  await waitForText('Paid 9.00 USD.', 'Subscription');

  await page.reload();
  await clickButton('Charge this period');

  await waitForText('Already paid 9.00 USD.', 'Subscription');
  await waitForDetail('Subscription', 'Charged so far', '9.00 USD');
  await waitForBalance('75.00');
});

test('a hold keeps its money from other payments, and is captured in parts', async (context) => {
  await page.getByLabel('To authorize').fill('75.01');
  await clickButton('Authorize with your wallet');
  await waitForText('The balance is too low.', 'Hold');
  await page.getByLabel('To authorize').fill('70');
  await clickButton('Authorize with your wallet');
  await waitForText('70.00 USD of it is held', 'Your wallet');
  for (const [amount, rest] of [
    ['20.00', '50.00'],
    ['12.50', '37.50'],
  ] as const) {
    await page.getByLabel('To capture').fill(amount);
    await clickButton('Capture');
    await waitForDetail('Hold', 'Still held', `${rest} USD`);
  }
  await page.getByLabel('To capture').fill('37.51');
  await clickButton('Capture');
  await waitForText('37.51 USD was not paid.', 'Hold');
  await saveScreenshot('the checkout with a subscription and a hold');

  await openPage('Wallet');
  await payShop('5.01');

  await waitForText('The balance is too low.');
  await waitForText('Only its payee can release it', 'Subscriptions and holds');
  await waitForText(/^32\.50 USD$/, 'Subscriptions and holds');
  context.after(() => page.setViewportSize(DESKTOP));
  await saveScreenshot('the wallet with a device, a subscription and a hold');
  await page.setViewportSize({ width: 390, height: 800 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  await saveScreenshot('the wallet with grants at 390 px');
});

test('the shopper ends the subscription and revokes the device, and the shop voids the hold', async () => {
  await clickButton('End');
  await clickButton('Confirm');
  await getRegion('Subscriptions and holds').getByText('Coffee club').first().waitFor({ state: 'detached' });
  await clickButton('Revoke');
  await saveScreenshot('the confirmation of a revocation');
  await clickButton('Confirm');
  await waitForText('No device can pay from this wallet.');
  await selectDevice('Send a payment');
  await payShop('1');
  await waitForText('This device is revoked or has expired.');

  await openPage('Checkout');
  await waitForText(/^Ended$/, 'Subscription');
  await clickButton('Void the rest');

  await waitForText(/^Ended$/, 'Hold');
  await waitForDetail('Hold', 'Captured', '32.50 USD');
  await page.getByText('of it is held').waitFor({ state: 'detached' });
  await waitForBalance('42.50');
});

test('the wallet shows a freeze', async () => {
  await cluster.runCli(
    ...'operator issue-key aml --role compliance --key aml.key --cluster cluster'.split(' '),
  );
  await cluster.runCli('policy', 'freeze', await readAddress('Your wallet'), '--key', 'aml.key');

  await waitForText('The operator has frozen this wallet.');
  await page.getByLabel('To authorize').fill('1');
  await clickButton('Authorize with your wallet');
  await waitForText('The operator has frozen payments from this wallet.', 'Hold');
});
