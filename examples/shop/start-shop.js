// Starts the merchant server and the shop for a test.
import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { readFile } from 'node:fs/promises';
import { createServer } from 'node:net';
import { join } from 'node:path';
import { createInterface } from 'node:readline';
import { fileURLToPath } from 'node:url';

export const SHOP_ZONE = 1;
export const ADMIN_TOKEN = 'test-token';

/**
 * Returns the shop's URL.
 * @param {import('../../sdk/typescript/dist/test/support/test-cluster.js').TestCluster} cluster
 * @param {import('node:test').TestContext} context
 * @param {string[]} options Those of `main.js`.
 */
export async function startShop(cluster, context, ...options) {
  await cluster.runCli('wallet', 'create', '-w', 'shop', '--zone', String(SHOP_ZONE));
  const apiKey = await cluster.runCli(
    ...'merchant create-key -w shop web --scopes invoice,refund,charge,read --daily-limit 10'.split(' '),
  );
  // The port stays bound until the shop starts, so that nothing else takes it.
  const placeholder = createServer().listen(0, '127.0.0.1');
  await once(placeholder, 'listening');
  const { port } = /** @type {import('node:net').AddressInfo} */ (placeholder.address());
  const merchant = cluster.startCli(
    ...'merchant serve -w shop --json --port 0 --auto-refund late,duplicate,wrong_amount'.split(' '),
    `--webhook-url=http://127.0.0.1:${port}/webhooks`,
  );
  assert.ok(merchant.stdout);
  const { url } = JSON.parse(await readFirstLine(merchant.stdout).finally(() => placeholder.close()));
  const shop = spawn(
    process.execPath,
    [
      fileURLToPath(new URL('main.js', import.meta.url)),
      '--merchant',
      url,
      '--port',
      String(port),
      ...options,
    ],
    {
      cwd: cluster.directory,
      env: {
        ...process.env,
        SHOP_ADMIN_TOKEN: ADMIN_TOKEN,
        NEREID_API_KEY: apiKey.trim(),
        NEREID_WEBHOOK_SECRET: await readFile(join(cluster.directory, 'shop/webhook.secret'), 'utf8'),
      },
      stdio: ['ignore', 'pipe', 'inherit'],
    },
  );
  const exited = once(shop, 'exit');
  context.after(async () => {
    shop.kill();
    await exited;
  });
  return readFirstLine(shop.stdout);
}

/** @param {import('node:stream').Readable} output */
async function readFirstLine(output) {
  for await (const line of createInterface(output)) return line;
  throw new Error('the process exited before it printed its URL');
}
