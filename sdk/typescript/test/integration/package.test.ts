// Pays with the packed SDK from each kind of program. The console's tests do so from a bundled page.
import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { after, test } from 'node:test';
import { promisify } from 'node:util';
import { build } from 'esbuild';
import { installPackedSdk, SDK_DIRECTORY } from '../support/packed-sdk.js';
import { TestCluster } from '../support/test-cluster.js';

const cluster = await TestCluster.startDev();
after(() => cluster.stop());
const { directory } = cluster;
await installPackedSdk(directory);

const runNode = async (...args: string[]) =>
  (await promisify(execFile)(process.execPath, args, { cwd: directory })).stdout.trim();
const quoteModule = (path: string) => JSON.stringify(join(SDK_DIRECTORY, 'node_modules', path));

const formatProgram = (clientOptions = '{}') => `
  async function payShop() {
    const nereid = await node.loadClient('cluster/client.json', { timeoutMillis: 120000, ...${clientOptions} });
    const openWallet = async (zone) => {
      const key = sdk.SigningKey.generate();
      return nereid.openWallet({ key, zone, store: await node.FileStore.open(key.publicKey) });
    };
    const [payer, shop] = [await openWallet(0), await openWallet(1)];
    const from = await node.loadKey('cluster/operator/treasury.key');
    await payer.deposit({ amount: 100n, reference: 'first', from });
    const credits = shop.credits.stream();
    const nextCredit = credits.next();
    const { status } = await payer.pay({ recipient: shop.address, amount: 7n, reference: 'order' });
    console.log(status, String((await nextCredit).value.amount), nereid instanceof sdk.Nereid);
    await credits.return();
  }
  payShop();`;
const IMPORTS = `import * as sdk from '@nereid/sdk'; import * as node from '@nereid/sdk/node';`;
const REQUIRES = `const sdk = require('@nereid/sdk'); const node = require('@nereid/sdk/node');`;
const EXPECTED_OUTPUT = 'final 7 true';

test('an ES module pays, also when it is bundled', async () => {
  await writeFile(join(directory, 'main.mjs'), IMPORTS + formatProgram());
  assert.equal(await runNode('main.mjs'), EXPECTED_OUTPUT);
  const options = { bundle: true, platform: 'node', format: 'esm' } as const;
  await build({ ...options, absWorkingDir: directory, entryPoints: ['main.mjs'], outfile: 'bundle.mjs' });
  assert.equal(await runNode('bundle.mjs'), EXPECTED_OUTPUT);
});

test('a CommonJS module pays without loading an ES module, which Jest cannot', async () => {
  await writeFile(join(directory, 'main.cjs'), REQUIRES + formatProgram());
  assert.equal(await runNode('--no-experimental-require-module', 'main.cjs'), EXPECTED_OUTPUT);
});

test("a program pays and follows its credits with React Native's fetch and AbortController", async () => {
  const polyfills = `
    globalThis.XMLHttpRequest = require(${quoteModule('xhr2')});
    globalThis.AbortController = require(${quoteModule('abort-controller')});
    const getRandomValues = crypto.getRandomValues.bind(crypto);
    Object.defineProperty(globalThis, 'crypto', { value: { getRandomValues } });
    const { fetch } = require(${quoteModule('whatwg-fetch/dist/fetch.umd.js')});`;
  await writeFile(join(directory, 'native.cjs'), polyfills + REQUIRES + formatProgram('{ fetch }'));
  assert.equal(await runNode('native.cjs'), EXPECTED_OUTPUT);
});

test('the types resolve for CommonJS and for ES modules', async () => {
  const source = `${IMPORTS} export const open = (path: string): Promise<sdk.Nereid> => node.loadClient(path);`;
  for (const [file, module] of [
    ['types.ts', 'commonjs'],
    ['types.cts', 'node16'],
    ['types.mts', 'node16'],
  ] as const) {
    await writeFile(join(directory, file), source);
    const compiler = join(SDK_DIRECTORY, 'node_modules/typescript/bin/tsc');
    assert.equal(
      await runNode(compiler, '--noEmit', '--strict', '--target', 'es2022', '--module', module, file),
      '',
    );
  }
});
