// Drives Chromium. CHROMIUM names the browser if it is not `chromium` on PATH.
// SCREENSHOT_DIRECTORY, if set, receives a picture of each step.
import assert from 'node:assert/strict';
import { existsSync } from 'node:fs';
import { delimiter, join } from 'node:path';
import type { Readable } from 'node:stream';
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

function findChromium(): string {
  const path =
    process.env.CHROMIUM ??
    process.env.PATH?.split(delimiter)
      .map((entry) => join(entry, 'chromium'))
      .find(existsSync);
  assert.ok(path, 'chromium is not on PATH; install it, or set CHROMIUM to the path of Chromium or Chrome');
  return path;
}

const browser = await chromium.launch({ executablePath: findChromium(), args: ['--disable-quic'] });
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

/** Returns the URL that `nereid dev` or `nereid console` prints with `--json`. */
export async function readConsoleUrl(output: Readable | null): Promise<string> {
  let text = '';
  for await (const chunk of output?.iterator({ destroyOnReturn: false }) ?? []) {
    text += String(chunk);
    const url = /"console_url"\s*:\s*"([^"]+)"/.exec(text)?.[1];
    if (url) return url;
  }
  throw new Error(`the console exited after printing: ${text}`);
}
