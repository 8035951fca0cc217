import { randomBytes } from 'node:crypto';
import { existsSync } from 'node:fs';
import { mkdir, readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { parseArgs } from 'node:util';
import { FileStore, loadClient, loadKeyFile } from '@nereid/sdk/node';
import { createShopServer } from './server.js';
import { Shop } from './shop.js';

const { values: options } = parseArgs({
  options: {
    wallet: { type: 'string' },
    data: { type: 'string', default: 'data' },
    port: { type: 'string', default: '8080' },
  },
});
const adminToken = process.env.SHOP_ADMIN_TOKEN;
if (!options.wallet || !adminToken) {
  console.error(
    'Usage: SHOP_ADMIN_TOKEN=TOKEN [NEREID_PASSPHRASE=TEXT] node main.js --wallet DIR [--data DIR] [--port PORT]',
  );
  process.exit(2);
}

// The wallet directory comes from `nereid wallet create`. `nereid listen` reads the same secret.
const secretFile = join(options.wallet, 'webhook.secret');
const nereid = await loadClient(join(options.wallet, 'client.json'));
const keyFile = join(options.wallet, 'key.json');
const { key, zone } = await loadKeyFile(keyFile, { passphrase: process.env.NEREID_PASSPHRASE });
if (zone === undefined) throw new Error(`${keyFile} names no zone`);
const wallet = await nereid.openWallet({
  key,
  zone,
  store: await FileStore.open(join(options.data, 'wallet')),
});
if (!existsSync(secretFile)) {
  await writeFile(secretFile, `whsec_${randomBytes(32).toString('base64')}\n`, { mode: 0o600, flag: 'wx' });
}
const orderDirectory = join(options.data, 'orders');
await mkdir(orderDirectory, { recursive: true });

const shop = new Shop(nereid, wallet, orderDirectory, await readFile(secretFile, 'utf8'));
const server = createShopServer(shop, adminToken).listen(Number(options.port), '127.0.0.1', () => {
  console.log(`http://127.0.0.1:${/** @type {import('node:net').AddressInfo} */ (server.address()).port}`);
});
for (const signal of ['SIGINT', 'SIGTERM']) process.once(signal, () => server.close(() => wallet.close()));
