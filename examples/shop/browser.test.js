// The shop's page in Chromium, with the console's wallet. SCREENSHOT_DIRECTORY, if set, receives a picture of each step.
import assert from 'node:assert/strict';
import { join } from 'node:path';
import { after, test } from 'node:test';
import { GrantEvidence } from '@nereid/sdk';
import { chromium } from 'playwright-core';
import { findChromium, readConsoleUrl } from '../../sdk/typescript/dist/test/support/browser.js';
import { TestCluster } from '../../sdk/typescript/dist/test/support/test-cluster.js';
import { openWallet } from '../../sdk/typescript/dist/test/support/test-wallets.js';
import { ADMIN_TOKEN, startShop } from './start-shop.js';

const cluster = await TestCluster.startDev();
after(() => cluster.stop());
const browser = await chromium.launch({ executablePath: findChromium() });
after(() => browser.close());
const page = await browser.newPage({ viewport: { width: 1280, height: 720 } });
page.setDefaultTimeout(120_000);

/** @type {(role: 'button' | 'link', name: string | RegExp) => Promise<void>} */
const clickElement = (role, name) => page.getByRole(role, { name, exact: true }).first().click();
/** @type {(region: string, term: string, value: string) => Promise<void>} */
const waitForDetail = (region, term, value) =>
  page
    .getByRole('region', { name: region })
    .locator(`dt:text-is("${term}") + dd:has-text("${value}")`)
    .first()
    .waitFor();

/** @param {string} name */
async function saveScreenshot(name) {
  const outputDirectory = process.env.SCREENSHOT_DIRECTORY;
  if (outputDirectory)
    await page.screenshot({ path: join(outputDirectory, `shop-${name}.png`), fullPage: true });
}

test('a shopper pays with a device, subscribes and authorizes a hold', async (context) => {
  /** @type {string[]} */
  const pageErrors = [];
  page.on('pageerror', (error) => pageErrors.push(error.message));
  const walletUrl = await readConsoleUrl(cluster.devOutput);
  const platform = await openWallet(cluster);
  const shopUrl = await startShop(cluster, context, '--wallet', walletUrl, '--platform', platform.address);
  await page.goto(new URL('#wallet', walletUrl).href);
  await clickElement('button', 'Get test money');
  await page.getByLabel('Balance').getByText('100.00 USD').waitFor();
  await page.getByLabel('Name of a new device').fill('phone');
  await clickElement('button', 'Add the device');
  await page.getByLabel('Sign with').waitFor();

  await page.goto(shopUrl);
  await clickElement('button', 'Buy a teacup');
  await waitForDetail('Tea ware', 'To the platform', '0.50 USD');
  await clickElement('link', 'Pay with your wallet');
  assert.match(await page.getByRole('region', { name: 'Parts' }).innerText(), /6\.50 USD.*0\.50 USD/s);
  await page.getByLabel('Sign with').selectOption({ label: 'Device: phone' });
  await saveScreenshot('split');
  await clickElement('button', 'Pay');
  await page.getByText('Paid 7.00 USD.').waitFor();
  await page.goBack();
  await waitForDetail('Tea ware', 'Paid by', 'device');
  assert.equal(await platform.getBalance(), 50n);

  await clickElement('link', 'Subscribe with your wallet');
  await waitForDetail('A shop asks', 'May charge', '9.00 USD every 30 days');
  await saveScreenshot('offer');
  await clickElement('button', 'Approve');
  await clickElement('link', /^Return to/);
  await waitForDetail('Tea club', 'Period 1', '9.00 USD, paid');

  await clickElement('link', 'Authorize with your wallet');
  await waitForDetail('A shop asks', 'Reserves', '40.00 USD');
  await clickElement('button', 'Approve');
  await clickElement('link', /^Return to/);
  await clickElement('button', 'Void the rest');
  await page.getByRole('alert').getByText('SHOP_ADMIN_TOKEN').waitFor();
  await page.getByLabel('Staff token').fill(ADMIN_TOKEN);
  await clickElement('button', 'Capture 12.50 USD for day');
  await waitForDetail('Rent', 'Captured', '12.50 USD');
  await clickElement('button', 'Capture 6.50 USD for breakage');
  await waitForDetail('Rent', 'Captured', '19.00 USD');
  await saveScreenshot('active');
  const holdId = await page.evaluate(() => localStorage.getItem('holds'));
  assert.doesNotMatch(await (await fetch(`${shopUrl}/holds/${holdId}`)).text(), /reference/);
  await clickElement('button', 'Void the rest');
  await waitForDetail('Rent', 'Status', 'voided');
  await clickElement('button', 'Cancel the subscription');
  await waitForDetail('Tea club', 'Status', 'cancelled');
  await page.setViewportSize({ width: 390, height: 800 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  await saveScreenshot('ended');

  // The hold's link is still in the history, and must not reserve the money again.
  await page.goBack();
  await page.getByText('Approved.').waitFor();
  await page.getByText('Nobody can charge this wallet.').waitFor();
  await page.getByLabel('Balance').getByText('65.00 USD').waitFor();

  // The shopper chooses the terms of a grant, so the shop must not trust them.
  const { offers } = await (await fetch(`${shopUrl}/catalog`)).json();
  const cheater = await openWallet(cluster, { balance: 100n });
  const params = { recipient: offers.holds.recipient, amount: 1n, expiresInMillis: 8 * 86_400_000 };
  for (const label of ['cheap', '../balance']) {
    const body = JSON.stringify(GrantEvidence.toJson(await cheater.placeHold({ ...params, label })));
    assert.equal((await fetch(`${shopUrl}/holds`, { method: 'POST', body })).status, 400, label);
  }
  assert.deepEqual(pageErrors, []);
});
