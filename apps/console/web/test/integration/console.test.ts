// Drives Chromium against `nereid dev`. CHROMIUM names the browser if it is not `chromium` on PATH.
// SCREENSHOT_DIRECTORY, if set, receives a picture of each step.
import assert from 'node:assert/strict';
import { type ChildProcess, execFile, spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync } from 'node:fs';
import { mkdtemp, rm } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { delimiter, join } from 'node:path';
import { after, afterEach, before, test } from 'node:test';
import { promisify } from 'node:util';
import jsqr from 'jsqr';
import { type Browser, chromium, type Page } from 'playwright-core';

const NEREID = join(import.meta.dirname, '../../../../../../nereid');
const MARKUP = '<img src=x onerror=alert(1)> & "quotes"';

interface Server {
  readonly console_url: string;
  readonly nodes: readonly { readonly name: string; readonly pid: number; readonly url: string }[];
}

const directory = await mkdtemp(join(tmpdir(), 'nereid-console-'));
const clusterDirectory = join(directory, 'cluster');
const children: ChildProcess[] = [];
const pageErrors: string[] = [];
let cluster: Server;
let browser: Browser | undefined;
let page: Page;

async function startServer(...commandArguments: string[]): Promise<Server> {
  const child = spawn(NEREID, [...commandArguments, '--json'], { stdio: ['ignore', 'pipe', 'inherit'] });
  children.push(child);
  let output = '';
  for await (const chunk of child.stdout.iterator({ destroyOnReturn: false })) {
    output += String(chunk);
    if (/console_url.*\n}/.test(output)) return JSON.parse(output) as Server;
  }
  throw new Error(`nereid ${commandArguments.join(' ')} exited after printing: ${output}`);
}

async function runWallet(...commandArguments: string[]): Promise<string> {
  const env = { ...process.env, NEREID_CLUSTER: clusterDirectory, NEREID_WALLET: join(directory, 'wallet') };
  return (await promisify(execFile)(NEREID, ['wallet', ...commandArguments], { env })).stdout;
}

function findChromium(): string {
  const path =
    process.env.CHROMIUM ??
    process.env.PATH?.split(delimiter)
      .map((entry) => join(entry, 'chromium'))
      .find(existsSync);
  assert.ok(path, 'chromium is not on PATH; install it, or set CHROMIUM to the path of Chromium or Chrome');
  return path;
}

const openPage = (name: string) => page.getByRole('link', { name, exact: true }).click();
const clickButton = (name: string) => page.getByRole('button', { name, exact: true }).click();
const waitForText = (text: string | RegExp, region?: string) =>
  (region === undefined ? page : page.getByRole('region', { name: region }))
    .getByText(text)
    .first()
    .waitFor();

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

before(async () => {
  browser = await chromium.launch({ executablePath: findChromium(), args: ['--disable-quic'] });
  cluster = await startServer('dev', '--data-dir', clusterDirectory, '--block-interval', '250ms');
  page = await browser.newPage({ viewport: { width: 1360, height: 860 } });
  page.setDefaultTimeout(60_000);
  page.on('pageerror', (error) => pageErrors.push(error.message));
  page.on('console', (message) => {
    if (/Content.Security.Policy|Trusted/i.test(message.text())) pageErrors.push(message.text());
  });
  await page.goto(cluster.console_url);
});

afterEach(async ({ name }) => {
  const outputDirectory = process.env.SCREENSHOT_DIRECTORY;
  if (outputDirectory)
    await page.screenshot({ path: join(outputDirectory, `${name.replace(/\W+/g, '-')}.png`) });
  assert.deepEqual(pageErrors.splice(0), []);
});

after(async () => {
  await browser?.close();
  for (const child of children) if (child.kill()) await once(child, 'exit');
  await rm(directory, { recursive: true });
});

test('the overview shows a healthy, audited network', async () => {
  await waitForText('All zones healthy');
  await waitForText('Audit verified');
  await waitForText('10 of 10', 'Nodes ready');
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
  await clickButton('Pay with your wallet');
  await waitForText('Already paid.');
  await waitForText('92.50 USD', 'Your wallet');
  assert.equal(await page.locator('main img').count(), 0);
});

test('the command line pays the QR code', async () => {
  await page.getByLabel('Amount').fill('1,250');
  await clickButton('Create invoice');
  await waitForText('is ambiguous');
  await page.getByLabel('Amount').fill('12,5');
  await clickButton('Create invoice');
  await waitForText('Awaiting payment');
  const uri = await scanQrCode();
  assert.ok(uri);
  await runWallet('create', '--zone', '0');
  await runWallet('deposit', '50');
  await runWallet('pay', uri, '12.50');
  await waitForText('Received by the shop');
});

test('the wallet survives a reload and reports a refusal', async () => {
  await openPage('Wallet');
  await page.reload();
  await waitForText('92.50 USD', 'Your wallet');
  await page.getByLabel('Address or invoice').fill((await runWallet('address')).trim());
  await page.getByLabel('Amount').fill('500');
  await clickButton('Pay');
  await waitForText('Not paid: insufficient funds.');
  await page.getByLabel('Amount').fill('2.50');
  await page.getByLabel('Reference').fill(MARKUP);
  await clickButton('Pay');
  await waitForText('Paid 2.50 USD.');
  await waitForText(MARKUP, 'Recent activity');
  assert.equal(await page.locator('main img').count(), 0);
});

test('the netting page shows the cross-zone flow', async () => {
  await openPage('Netting');
  await waitForText('20.00', 'Gross flow');
});

test('the downloaded proof verifies offline', async () => {
  await openPage('Solvency');
  const [download] = await Promise.all([page.waitForEvent('download'), clickButton('Download proof')]);
  const options = ['--proof', await download.path(), '--genesis', join(clusterDirectory, 'genesis.json')];
  assert.match((await promisify(execFile)(NEREID, ['audit', ...options])).stdout, /Pool +150\.00 USD/);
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
  await waitForText('40.00', 'Exits, oldest first');
});

test('another origin cannot use the faucet', async () => {
  const address = (await runWallet('address')).trim();
  const otherPage = await (browser as Browser).newPage();
  await otherPage.goto(`${cluster.nodes[0]?.url ?? ''}/v1/health`);
  const status = await otherPage.evaluate(
    async (request) => (await fetch(request.url, { method: 'POST', body: request.body })).status,
    { url: `${cluster.console_url}api/faucet`, body: JSON.stringify({ address }) },
  );
  assert.equal(status, 401);
  await otherPage.close();
});

test('the read-only console has no wallet, and reports a killed leader', async () => {
  const { console_url } = await startServer('console', '--cluster', clusterDirectory, '--port', '0');
  await page.goto(`${console_url}#checkout`);
  await waitForText('Audit verified');
  assert.equal(await page.getByText(/Wallet|Checkout|test money/).count(), 0);
  const leader = await page.getByRole('cell', { name: /^zone-1-\d$/ }).innerText();
  const node = cluster.nodes.find(({ name }) => name === leader);
  assert.ok(node);
  process.kill(node.pid, 'SIGKILL');
  await waitForText('Replica down', 'Zones');
  await waitForText('1 of 2 zones degraded');
  await openPage('Nodes');
  assert.match(await page.getByRole('row').nth(1).innerText(), new RegExp(`${leader}\\s+Unreachable`));
});
