// The console of `nereid dev`. The tests share one browser and run in order.
import assert from 'node:assert/strict';
import { readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { MemoryStore, Nereid, parseSeedPhrase } from '@nereid/sdk';
import { build } from 'esbuild';
import jsqr from 'jsqr';
import {
  browserContext,
  clickButton,
  DESKTOP,
  getButton,
  installPackedSdk,
  openPage,
  page,
  readConsoleUrl,
  saveScreenshot,
  TestCluster,
  waitForBalance,
  waitForText,
} from './browser.js';

const MARKUP = '<img src=x onerror=alert(1)> & "quotes"';
const API_PATTERN = '**/v1/**';

const cluster = await TestCluster.startDev('--challenge-window', '80');
after(() => cluster.stop());
const consoleUrl = await readConsoleUrl(cluster.devOutput);
await page.goto(consoleUrl);

const runWallet = async (command: string, ...args: string[]) =>
  (await cluster.runCli('wallet', command, '-w', 'near', ...args)).trim();
/** A wallet in the shop's zone, which the last tests lose. */
const runFarWallet = async (command: string, ...args: string[]) =>
  (await cluster.runCli('wallet', command, '-w', 'far', ...args)).trim();

const readInvoiceUri = () =>
  page.evaluate(
    () => Object.entries(localStorage).find(([name]) => name.endsWith(':invoice'))?.[1] as string,
  );

const readShopAddress = () =>
  page.getByRole('region', { name: 'The shop', exact: true }).locator('code').first().innerText();

async function createInvoice(amount: string): Promise<void> {
  await page.getByLabel('Amount').fill(amount);
  await clickButton('Create invoice');
  await waitForText(`${amount} USD`, 'Invoice');
  await waitForText('Awaiting payment');
}

async function enterPayment(recipient: string, amount: string, reference = ''): Promise<void> {
  await page.getByLabel('Address or invoice').fill(recipient);
  await page.getByLabel('Amount').fill(amount);
  await page.getByLabel('Reference').fill(reference);
}

/** Lets the next transfer reach its zone, and then fails its answer and every later request. */
async function startOutageAtSubmission(): Promise<{ submission: Promise<void> }> {
  let isOutage = false;
  let reportSubmission!: () => void;
  const submission = new Promise<void>((resolve) => (reportSubmission = resolve));
  await page.route(API_PATTERN, async (route) => {
    if (!isOutage && !route.request().url().includes('/v1/transfers')) return route.continue();
    if (!isOutage) {
      isOutage = true;
      await route.fetch();
      reportSubmission();
    }
    return route.abort();
  });
  return { submission };
}

/** Rasterizes the QR code's path, and decodes it with an independent library. */
async function scanQrCode(): Promise<string | undefined> {
  const { size, pixels } = await page.getByRole('img', { name: 'QR code' }).evaluate((svg: SVGSVGElement) => {
    const canvas = new OffscreenCanvas(4 * svg.viewBox.baseVal.width, 4 * svg.viewBox.baseVal.width);
    const context = canvas.getContext('2d') as OffscreenCanvasRenderingContext2D;
    context.fillStyle = 'white';
    context.fillRect(0, 0, canvas.width, canvas.height);
    context.fillStyle = 'black';
    context.scale(4, 4);
    context.fill(new Path2D(svg.querySelector('path')?.getAttribute('d') ?? ''));
    return { size: canvas.width, pixels: [...context.getImageData(0, 0, canvas.width, canvas.height).data] };
  });
  return jsqr.default(Uint8ClampedArray.from(pixels), size, size)?.data;
}

test('the overview shows a healthy, audited network', async () => {
  await waitForText('All zones healthy');
  await waitForText('Audit verified');
  await waitForText('11 of 11', 'Nodes ready');
  await waitForText(/^zone-1-\d$/, 'Zones');
});

test('a newcomer pays an invoice once', async () => {
  await openPage('Make the first payment');
  await page.getByLabel('Description').fill(MARKUP);
  await clickButton('Create invoice');
  await waitForText(MARKUP, 'Invoice');
  await clickButton('Get test money');
  await waitForText('100.00 USD', 'Your wallet');
  await clickButton('Pay with your wallet');
  await waitForText('Paid 7.50 USD.');
  await waitForText('Received by the shop');
  assert.equal(await getButton('Pay with your wallet').getAttribute('aria-disabled'), 'true');
  await waitForBalance('92.50');
  assert.equal(await page.locator('main img').count(), 0);
});

test('an invoice survives a reload, and is not paid again once the command line has paid its QR code', async () => {
  await page.getByLabel('Amount').fill('1,250');
  await clickButton('Create invoice');
  await waitForText('is ambiguous');
  await page.getByLabel('Amount').fill('12,5');
  await clickButton('Create invoice');
  await waitForText('Awaiting payment');
  await page.reload();
  const uri = await scanQrCode();
  assert.ok(uri);
  await runWallet('create', '--zone', '0');
  await runWallet('deposit', '50');
  await runWallet('pay', uri, '12.50');
  await waitForText('Received by the shop');
  await getButton('Pay with your wallet').click({ force: true });
  await openPage('Wallet');
  await page.getByLabel('Address or invoice').fill(uri);
  await clickButton('Pay');
  await waitForText('Someone else has already paid this invoice.');
  await waitForBalance('92.50');
});

test('the shop finds a payment by its reference, downloads the receipt and refunds it', async () => {
  await openPage('Checkout');
  await waitForText('20.00 USD', 'The shop');
  const payments = page.getByRole('region', { name: 'Payments to the shop' });
  const reference = await payments.getByRole('row', { name: '12.50' }).getByRole('cell').nth(1).innerText();
  await page.getByLabel('Find by reference').fill(reference.toUpperCase());
  await payments.getByText('7.50 USD').waitFor({ state: 'detached' });
  await clickButton('Receipt');
  await page.getByRole('dialog').getByText(reference.trim()).waitFor();
  await saveScreenshot('a receipt');
  const [download] = await Promise.all([page.waitForEvent('download'), clickButton('Download')]);
  assert.match(await cluster.runCli('receipt', 'verify', await download.path()), /12\.50 USD/);
  await clickButton('Close');
  await getButton('Refund').dblclick();
  await getButton('Confirm the refund').dblclick();
  await waitForText('7.50 USD', 'The shop');
  await page.reload();
  await getButton('Refunded').waitFor();
  assert.match(await runWallet('balance'), /50\.00/);
});

test('an expired invoice cannot be paid, and shows no outcome of an earlier one', async () => {
  // An invoice lasts an hour from the time on which a node and the browser agree.
  const json = { time_micros: String(1000 * (Date.now() - 3_601_000)) };
  await page.route(
    '**/v1/time',
    (route) => route.fulfill({ json, headers: { 'access-control-allow-origin': '*' } }),
    { times: 1 },
  );
  const shiftClock = (offsetMillis: number) =>
    page.evaluate((offset) => {
      Date.now = () => new Date().getTime() + offset;
    }, offsetMillis);
  await shiftClock(-3_601_000);
  await clickButton('Create invoice');
  await waitForText('7.50 USD', 'Invoice');
  await shiftClock(0);
  await waitForText('Expired', 'Invoice');
  assert.equal(await getButton('Pay with your wallet').getAttribute('aria-disabled'), 'true');
  assert.equal(
    await page
      .getByRole('region', { name: 'Invoice', exact: true })
      .getByText(/Paid|Received/)
      .count(),
    0,
  );
  await openPage('Wallet');
  await page.getByLabel('Address or invoice').fill(await readInvoiceUri());
  await waitForText('Expired', 'Send a payment');
  await waitForText(/^order-/, 'Send a payment');
});

test('support finds a payment by its address, its id and its reference', async () => {
  const find = async (subject: string, reference = '') => {
    await page.getByLabel('Transfer id or address').fill(subject);
    await page.getByLabel('Reference').fill(reference);
    await clickButton('Find');
  };
  const payments = page.getByRole('region', { name: 'Payment', exact: true });
  await openPage('Support');
  await find(await runWallet('address'));
  await waitForText('50.00 USD', 'Channel');
  assert.equal(await payments.count(), 2);
  const [, , reference = '', , merchant = '', id = ''] = await payments.last().locator('dd').allInnerTexts();
  for (const [subject, text, channelCount] of [
    [id, '', 2],
    [merchant, reference, 1],
  ] as const) {
    await find('order 17');
    await waitForText('is neither a transfer id');
    await find(subject, text);
    await waitForText(id, 'Payment');
    assert.equal(await payments.count(), 1);
    assert.equal(await page.getByRole('region', { name: 'Channel' }).count(), channelCount);
  }
});

test("the wallet survives a reload, and explains each refusal in the shopper's terms", async () => {
  await openPage('Wallet');
  await page.reload();
  const recipient = await runWallet('address');
  for (const [address, amount, expected] of [
    [recipient, '500', 'The balance is too low.'],
    [recipient, '0', 'The amount must be above zero.'],
    [recipient.slice(1), '1', 'The address is not valid.'],
    [recipient, '2.50', 'Paid 2.50 USD.'],
    [recipient, '2.51', 'already used for 2.50 USD'],
  ] as const) {
    await enterPayment(address, amount, MARKUP);
    await page.getByRole('alert').first().waitFor({ state: 'detached' });
    await clickButton('Pay');
    await waitForText(expected);
  }
  await waitForText(MARKUP, 'Recent activity');
  assert.equal(await page.locator('main img').count(), 0);

  const secondTab = await browserContext.newPage();
  await secondTab.goto(`${consoleUrl}#wallet`);
  await secondTab.getByText('This wallet is open in another tab.').waitFor();
  await secondTab.close();
});

test('a double click pays once, and keeps the focus', async () => {
  const recipient = await runWallet('address');
  for (const [delayMillis, amount] of [
    [0, '1.00'],
    [150, '2.00'],
    [1000, '3.00'],
  ] as const) {
    await enterPayment(recipient, amount);
    await clickButton('Pay');
    await sleep(delayMillis);
    await getButton('Pay').click({ force: true });
    await waitForText(`Paid ${amount} USD.`);
  }
  assert.ok(await getButton('Pay').evaluate((button) => button === document.activeElement));
  assert.match(await runWallet('balance'), /58\.50/);
  await waitForBalance('84.00');
});

test('a payment without an answer stays visible across a reload, and entering it again pays once', async () => {
  const recipient = await runWallet('address');
  const { submission } = await startOutageAtSubmission();
  await enterPayment(recipient, '4.00');
  await clickButton('Pay');
  await submission;
  await waitForText('Paying 4.00 USD…');
  await page.reload();
  await waitForText('No answer yet about 4.00 USD.');
  await openPage('Checkout');
  await waitForText('No answer yet about 4.00 USD.');
  await openPage('Wallet');
  await waitForText('This is the last verified balance.');
  await saveScreenshot('a wallet during an outage');
  await enterPayment(recipient, '4.00');
  await clickButton('Pay');
  await waitForText('Paying 4.00 USD…');
  await page.unrouteAll({ behavior: 'ignoreErrors' });
  await waitForText('Already paid 4.00 USD.');
  await waitForBalance('80.00');
});

test('a pending payment becomes final by itself, and blocks no later one', async (context) => {
  await runFarWallet('create', '--zone', '1');
  const recipient = await runFarWallet('address');
  // The first payment opens the recipient's channel, which needs an answer from its zone.
  await runWallet('pay', recipient, '1');
  context.after(() => cluster.signalZone(1, 'SIGCONT'));
  await page.route(
    '**/v1/transfers/**',
    (route) => {
      cluster.signalZone(1, 'SIGSTOP');
      return route.continue();
    },
    { times: 1 },
  );
  await enterPayment(recipient, '5.00');
  await clickButton('Pay');
  await waitForText('On its way', 'Recent activity');
  await page.reload();
  await waitForText('5.00 USD is on its way.');
  cluster.signalZone(1, 'SIGCONT');
  await waitForText('Paid 5.00 USD.');
  await waitForText('All zones healthy');
  await enterPayment(recipient, '5.00');
  await clickButton('Pay');
  await waitForBalance('70.00');
});

test('the netting page shows the cross-zone flow, also from now', async () => {
  await openPage('Netting');
  await waitForText('43.50', 'Gross flow');
  const recipient = await runFarWallet('address');
  await runWallet('pay', recipient, '1');
  await clickButton('Count from now');
  await getButton('Count from the genesis').waitFor();
  await runWallet('pay', recipient, '0.04');
  await page.reload();
  await page.getByRole('img', { name: 'Flows between zones' }).getByText('0.04', { exact: true }).waitFor();
});

test("at a phone's width no page scrolls sideways, and no amount breaks or is hidden", async (context) => {
  context.after(() => page.setViewportSize(DESKTOP));
  for (const width of [1280, 1024, 390]) {
    await page.setViewportSize({ width, height: 800 });
    for (const [name, region] of [
      ['Overview', 'Pool'],
      ['Exits', 'Paid to exits'],
      ['Solvency', 'The pool equation'],
      ['Netting', 'Gross flow'],
      ['Checkout', 'Payments to the shop'],
      ['Wallet', 'Recent activity'],
    ] as const) {
      await openPage(name);
      await waitForText(/\d\.\d\d/, region);
      const faults = await page
        .locator('.amount, .stat strong, .stackable td.numeric')
        .evaluateAll((elements) =>
          elements.flatMap((element) => {
            const range = document.createRange();
            range.selectNodeContents(element);
            const lines = [...range.getClientRects()];
            const limit = element.closest('.card')?.getBoundingClientRect().right ?? 0;
            return lines.every(({ top, right }) => top === lines[0]?.top && right <= limit)
              ? []
              : [element.textContent];
          }),
        );
      assert.deepEqual(faults, [], `${name} at ${width} px`);
      if (width !== 1024) {
        const hiddenWidths = await page
          .locator('.stackable')
          .evaluateAll((tables) => tables.map((table) => table.scrollWidth - table.clientWidth));
        assert.deepEqual(hiddenWidths.filter(Boolean), [], `${name} at ${width} px`);
      }
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width, name);
      await saveScreenshot(`${name} at ${width} px`);
    }
  }
});

test('the downloaded proof verifies offline', async () => {
  await openPage('Solvency');
  const [download] = await Promise.all([page.waitForEvent('download'), clickButton('Download proof')]);
  const options = ['--proof', await download.path(), '--genesis', 'cluster/genesis.json'];
  assert.match(await cluster.runCli('audit', ...options), /Pool +150\.00 USD/);
});

test('the audit balances, and fails once it is altered', async () => {
  await openPage('Solvency');
  await waitForText('150.00 USD', 'The pool equation');
  await page.route('**/api/audit', async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, body: (await response.text()).replace('"titles_total":"', '$&1') });
  });
  await waitForText('The audit does not verify.');
  assert.equal(await page.getByText(/Balanced|Audit verified/).count(), 0);
  await page.unrouteAll({ behavior: 'wait' });
  await waitForText('Balanced');
});

test('an exit shows its challenge window', async () => {
  await runWallet('exit');
  await openPage('Exits');
  await waitForText('Challenge window', 'Exits, oldest first');
  await waitForText(/\d+ blocks left/, 'Exits, oldest first');
  await waitForText('60.46', 'Exits, oldest first');
});

test('another origin cannot use the faucet, but can pay with the packed SDK', async () => {
  const address = await runFarWallet('address');
  await installPackedSdk(cluster.directory);
  const { seed } = JSON.parse(await readFile(cluster.treasuryKeyFile, 'utf8')) as { seed: string };
  await writeFile(
    join(cluster.directory, 'page.js'),
    `import { IndexedDbStore, Nereid, SigningKey } from '@nereid/sdk';
    const nereid = new Nereid(${JSON.stringify(cluster.clientJson)});
    const store = await IndexedDbStore.open('page');
    const wallet = await nereid.openWallet({ key: SigningKey.generate(), zone: 0, store });
    await wallet.deposit({ amount: 9n, reference: 'first', from: SigningKey.fromSeed('${seed}') });
    document.body.textContent = 'Status: ' + (await wallet.pay({ recipient: '${address}', amount: 9n })).status;`,
  );
  await build({
    absWorkingDir: cluster.directory,
    entryPoints: ['page.js'],
    bundle: true,
    format: 'esm',
    outfile: 'bundle.js',
  });
  const otherPage = await browserContext.newPage();
  await otherPage.goto(`${cluster.nodes[0]?.url ?? ''}/v1/health`);
  const status = await otherPage.evaluate(
    async (request) => (await fetch(request.url, { method: 'POST', body: request.body })).status,
    { url: `${consoleUrl}api/faucet`, body: JSON.stringify({ address }) },
  );
  assert.equal(status, 401);
  await otherPage.addScriptTag({ path: join(cluster.directory, 'bundle.js'), type: 'module' });
  await otherPage.getByText('Status: final').waitFor();
  await otherPage.close();
});

test('the overview counts down to the seal of a lost zone, and then stops its alarm', async () => {
  await openPage('Overview');
  cluster.signalZone(1, 'SIGKILL');
  const exit = runFarWallet('exit');
  await waitForText(/Zone 1 is sealed in about \d+ s/);
  await saveScreenshot('the seal countdown');
  await exit;
  await waitForText('Open zones healthy, 1 sealed');
  await waitForText('Open zones audited');
  process.kill((await cluster.waitForLeader(0)).pid, 'SIGKILL');
  await waitForText('1 of 1 zones degraded');
});

test('a sealed zone is named to the shopper and to the shop, which can start again', async () => {
  await openPage('Wallet');
  await enterPayment(await runFarWallet('address'), '1.00');
  await clickButton('Pay');
  await waitForText("The recipient's zone is sealed.");
  await openPage('Checkout');
  await waitForText('Zone 1 is sealed', 'The shop');
  await saveScreenshot('a shop in a sealed zone');
  await clickButton('Start again in an open zone');
  await waitForText('Zone 0', 'The shop');
});

test('a refund returns only the payment that its confirmation names', async () => {
  const payments = page.getByRole('region', { name: 'Payments to the shop' });
  for (const amount of ['1.00', '2.00', '3.00', '4.00']) {
    await createInvoice(amount);
    await clickButton('Pay with your wallet');
    await payments.getByRole('row', { name: `${amount} USD` }).waitFor();
  }
  const getRefundButton = (amount: string) =>
    payments.getByRole('row', { name: `${amount} USD` }).getByRole('button', { name: 'Refund' });
  const getOffset = async () =>
    ((await getRefundButton('1.00').boundingBox())?.y ?? NaN) - ((await payments.boundingBox())?.y ?? NaN);

  const offset = await getOffset();
  await getRefundButton('1.00').click();
  await clickButton('Confirm the refund');
  await waitForText('Paid 1.00 USD.', 'Payments to the shop');
  assert.ok(Math.abs((await getOffset()) - offset) < 1, 'the notice has moved the rows');
  await getRefundButton('3.00').dblclick();
  await clickButton('Close');
  // A new payment moves every row while the confirmation is open.
  await getRefundButton('2.00').click();
  await cluster.runCli('wallet', 'create', '-w', 'other', '--zone', '0');
  await cluster.runCli('wallet', 'deposit', '-w', 'other', '50');
  await cluster.runCli('wallet', 'pay', '-w', 'other', await readShopAddress(), '0.50');
  await payments.getByText('0.50 USD').waitFor();
  await page.getByRole('dialog').getByText('2.00 USD on').waitFor();
  await page.getByLabel('To refund').fill('2.01');
  await clickButton('Confirm the refund');
  await waitForText('must be at most 2.00 USD');
  await saveScreenshot('a refund confirmation');
  await page.getByLabel('To refund').fill('1.25');
  await clickButton('Confirm the refund');
  await payments.getByRole('row', { name: '2.00 USD' }).getByText('1.25 USD refunded').waitFor();
  await waitForText('8.25 USD', 'The shop');
});

test('a notice names the amount that moved, whatever is typed later with its reference', async () => {
  await cluster.runCli('wallet', 'create', '-w', 'landlord', '--zone', '0');
  const recipient = (await cluster.runCli('wallet', 'address', '-w', 'landlord')).trim();
  await cluster.runCli('wallet', 'deposit', '-w', 'landlord', '50');
  await openPage('Wallet');
  const { submission } = await startOutageAtSubmission();
  await enterPayment(recipient, '40.00', 'rent');
  await clickButton('Pay');
  await submission;
  await clickButton('Cancel');
  await waitForText('No answer yet about 40.00 USD.');

  await enterPayment(recipient, '4.00', 'rent');
  await clickButton('Pay');
  await waitForText(/Another amount with this reference|Paying 4\.00 USD/);
  assert.equal(await page.getByText('Paying 4.00 USD').count(), 0);
  await page.unrouteAll({ behavior: 'ignoreErrors' });
  await waitForText('Paid 40.00 USD.');
});

test('a partial refund is shown, and the rest can be refunded', async () => {
  await openPage('Checkout');
  const row = page
    .getByRole('region', { name: 'Payments to the shop' })
    .getByRole('row', { name: '4.00 USD' });
  const reference = await row.getByRole('cell').nth(1).innerText();
  const phrase = await page.evaluate(
    () => Object.entries(localStorage).find(([name]) => name.endsWith(':shop'))?.[1] as string,
  );
  const nereid = new Nereid(cluster.clientJson, { timeoutMillis: 120_000 });
  const copy = await nereid.openWallet({ key: parseSeedPhrase(phrase), store: new MemoryStore() });
  const { entries } = await copy.credits.getPage({ reference: reference.trim() });
  assert.ok(entries[0]?.receipt);
  await copy.refund({ receipt: entries[0].receipt, amount: 150n, key: 'part' });
  await copy.close();

  await row.getByText('1.50 USD refunded').waitFor();
  await row.getByRole('button', { name: 'Refund the rest' }).click();
  await clickButton('Confirm the refund');
  await waitForText('Paid 2.50 USD.', 'Payments to the shop');
  await row.getByRole('button', { name: 'Refunded' }).waitFor();
});

test('an invoice that is paid in an outage gets an outcome', async () => {
  await page.getByLabel('Amount').fill('0.10');
  await clickButton('Create invoice');
  await waitForText('0.10 USD', 'Invoice');
  await waitForText('Awaiting payment');
  await page.route(API_PATTERN, (route) => route.abort());
  await clickButton('Pay with your wallet');
  await clickButton('Cancel');
  await waitForText('0.10 USD was not sent.');
  await page.unrouteAll({ behavior: 'ignoreErrors' });
});

test('a payment that a reload interrupts before its signature gets an outcome', async () => {
  const recipient = (await cluster.runCli('wallet', 'address', '-w', 'landlord')).trim();
  await openPage('Wallet');
  await page.reload();
  await waitForText('Your wallet');
  await page.route(API_PATTERN, (route) => route.abort());
  await enterPayment(recipient, '0.20');
  await clickButton('Pay');
  await waitForText('Paying 0.20 USD…');
  await page.reload();
  await waitForText('No answer yet about 0.20 USD.');
  await page.unrouteAll({ behavior: 'ignoreErrors' });
  await waitForText('0.20 USD was not paid.');
});

test("an invoice is paid while another tab has the shop's wallet", async () => {
  await page.reload();
  await waitForText('Your wallet');
  const secondTab = await browserContext.newPage();
  await secondTab.goto(`${consoleUrl}#checkout`);
  await secondTab.getByText('This wallet is open in another tab.').waitFor();
  await page.getByLabel('Address or invoice').fill(await readInvoiceUri());
  await clickButton('Pay');
  await waitForText('Paid 0.10 USD.');
  await secondTab.close();
});

test('the form explains a bad reference, and keeps what is typed during another payment', async () => {
  const recipient = (await cluster.runCli('wallet', 'address', '-w', 'landlord')).trim();
  for (const [reference, expected] of [
    ['x'.repeat(129), 'The reference is too long'],
    ['refund:1', 'The reference "refund:1" starts with the reserved'],
  ] as const) {
    await enterPayment(recipient, '0.30', reference);
    await clickButton('Pay');
    await waitForText(expected);
  }
  const { submission } = await startOutageAtSubmission();
  await enterPayment(recipient, '0.30');
  await clickButton('Pay');
  await submission;
  await enterPayment(recipient, '0.40');
  await waitForText('Another payment is in progress.');
  await page.unrouteAll({ behavior: 'ignoreErrors' });
  await waitForText('Paid 0.30 USD.');
  await page.getByText('Another payment is in progress.').waitFor({ state: 'detached' });
  assert.equal(await page.getByLabel('Amount').inputValue(), '0.40');
});

test('the shop marks and returns a second payment of an invoice', async () => {
  await openPage('Checkout');
  await createInvoice('0.70');
  await clickButton('Pay with your wallet');
  await waitForText('Received by the shop');
  await cluster.runCli('wallet', 'pay', '-w', 'other', await readInvoiceUri(), '0.70');

  const rows = page.getByRole('region', { name: 'Payments to the shop' }).getByRole('row', { name: '0.70' });
  await rows.filter({ hasText: 'Duplicate' }).getByRole('button', { name: 'Refunded' }).waitFor();
  assert.equal(await rows.getByRole('button', { name: 'Refund', exact: true }).count(), 1);
  assert.match(await cluster.runCli('wallet', 'balance', '-w', 'other'), /49\.50/);
});

test('a short payment is shown as such, and the rest can be paid', async () => {
  await createInvoice('10.00');
  const reference = await page
    .getByRole('region', { name: 'Invoice', exact: true })
    .locator('dd')
    .first()
    .innerText();
  const shopAddress = await readShopAddress();
  await openPage('Wallet');
  await enterPayment(shopAddress, '1.00', reference);
  await clickButton('Pay');
  await waitForText('Paid 1.00 USD.');
  await openPage('Checkout');
  await waitForText('1.00 of 10.00 USD received.');
  assert.equal(await page.getByText('Awaiting payment').count(), 0);
  await saveScreenshot('a short payment');

  await clickButton('Invoice the rest');
  await waitForText('9.00 USD', 'Invoice');
  await waitForText('Awaiting payment');
  await clickButton('Pay with your wallet');
  await waitForText('Received by the shop');
});

test("the shop and support page through older payments, and a shopper's refund names its order", async () => {
  const shopAddress = await readShopAddress();
  const rows = Array.from({ length: 20 }, (_, index) => `${shopAddress},0.01,tip ${index}`);
  await writeFile(join(cluster.directory, 'tips.csv'), ['recipient,amount,reference', ...rows].join('\n'));
  await cluster.runCli('wallet', 'payouts', '-w', 'other', 'tips.csv');
  const payments = page.getByRole('region', { name: 'Payments to the shop' });
  await payments.getByText('tip 19').waitFor();
  assert.equal(await payments.getByText(/^tip/).count(), 10);
  await clickButton('Show older');
  await payments.getByText('tip 0').waitFor();

  await openPage('Wallet');
  await waitForText(/^Refund of order-/, 'Recent activity');

  await openPage('Support');
  await page.getByLabel('Transfer id or address').fill(shopAddress);
  await clickButton('Find');
  await waitForText('tip 19');
  assert.equal(await page.getByText('tip 0').count(), 0);
  await clickButton('Show older');
  await waitForText('tip 0');
  await page.getByLabel('Reference').fill('refused or pending');
  await clickButton('Find');
  await waitForText('The search cannot tell');
});

test('every badge has a contrast of at least 4.5, in both colour schemes', async (context) => {
  context.after(() => page.emulateMedia({ colorScheme: 'light' }));
  for (const colorScheme of ['light', 'dark'] as const) {
    await page.emulateMedia({ colorScheme });
    const contrasts = await page.evaluate(() => {
      const canvas = new OffscreenCanvas(1, 1).getContext('2d') as OffscreenCanvasRenderingContext2D;
      const paintLuminance = (color: string) => {
        canvas.fillStyle = color;
        canvas.fillRect(0, 0, 1, 1);
        const [red = 0, green = 0, blue = 0] = [...canvas.getImageData(0, 0, 1, 1).data].map((value) =>
          value <= 10 ? value / 255 / 12.92 : ((value / 255 + 0.055) / 1.055) ** 2.4,
        );
        return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
      };
      const surfaces = [document.body, document.querySelector('.card') as Element];
      return ['primary', 'secondary', 'good', 'warning', 'critical', 'neutral'].flatMap((tone) =>
        surfaces.map((surface) => {
          const badge = surface.appendChild(document.createElement('span'));
          badge.className = `badge ${tone}`;
          paintLuminance(getComputedStyle(surface).backgroundColor);
          const background = paintLuminance(getComputedStyle(badge).backgroundColor);
          const text = paintLuminance(getComputedStyle(badge).color);
          badge.remove();
          return Math.max(background / text, text / background);
        }),
      );
    });
    assert.ok(Math.min(...contrasts) >= 4.5, `${colorScheme}: ${contrasts.join(', ')}`);
  }
});
