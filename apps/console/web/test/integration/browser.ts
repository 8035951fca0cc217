// Drives Chromium. CHROMIUM names the browser if it is not `chromium` on PATH.
// SCREENSHOT_DIRECTORY, if set, receives a picture of each step.
import assert from 'node:assert/strict';
import { join } from 'node:path';
import { after, afterEach } from 'node:test';
import { pathToFileURL } from 'node:url';
import { chromium } from 'playwright-core';

const REPOSITORY_ROOT = join(import.meta.dirname, '../../../../../..');
const importSupport = (name: string): Promise<unknown> =>
  import(pathToFileURL(join(REPOSITORY_ROOT, `sdk/typescript/dist/test/support/${name}.js`)).href);

export const { TestCluster } = (await importSupport(
  'test-cluster',
)) as typeof import('../../../../../sdk/typescript/dist/test/support/test-cluster.js');
export const { installPackedSdk } = (await importSupport(
  'packed-sdk',
)) as typeof import('../../../../../sdk/typescript/dist/test/support/packed-sdk.js');

const browserSupport = (await importSupport(
  'browser',
)) as typeof import('../../../../../sdk/typescript/dist/test/support/browser.js');
export const { readConsoleUrl } = browserSupport;

const browser = await chromium.launch({
  executablePath: browserSupport.findChromium(),
  args: ['--disable-quic'],
});
export const DESKTOP = { width: 1360, height: 860 };
export const browserContext = await browser.newContext({ viewport: DESKTOP });
browserContext.setDefaultTimeout(120_000);
export const page = await browserContext.newPage();

const pageErrors: string[] = [];
page.on('pageerror', (error) => pageErrors.push(error.message));
page.on('console', (message) => {
  if (/Content.Security.Policy|Trusted/i.test(message.text())) pageErrors.push(message.text());
});
afterEach(async ({ name }) => {
  await saveScreenshot(name);
  assert.deepEqual(pageErrors.splice(0), []);
});
after(() => browser.close());

export async function saveScreenshot(name: string): Promise<void> {
  const outputDirectory = process.env.SCREENSHOT_DIRECTORY;
  if (outputDirectory)
    await page.screenshot({
      path: join(outputDirectory, `${name.replace(/\W+/g, '-')}.png`),
      fullPage: true,
    });
}

export const getButton = (name: string) => page.getByRole('button', { name, exact: true }).first();
export const clickButton = (name: string) => getButton(name).click();
export const openPage = (name: string) => page.getByRole('link', { name, exact: true }).click();
export const waitForText = (text: string | RegExp, region?: string) =>
  (region === undefined
    ? page
    : page
        .getByRole('region', { name: region, exact: true })
        .or(page.getByRole('region', { name: `${region},` }))
  )
    .getByText(text)
    .first()
    .waitFor();

export const getRegion = (name: string) => page.getByRole('region', { name, exact: true });
export const waitForBalance = (amount: string) =>
  getRegion('Your wallet').getByLabel('Balance').getByText(`${amount} USD`, { exact: true }).waitFor();
