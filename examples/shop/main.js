import { mkdir } from 'node:fs/promises';
import { parseArgs } from 'node:util';
import { ShopGrants } from './grants.js';
import { MerchantApi } from './merchant-api.js';
import { createShopServer } from './server.js';
import { Shop } from './shop.js';

const { values: options } = parseArgs({
  options: {
    merchant: { type: 'string', default: 'http://127.0.0.1:7390' },
    data: { type: 'string', default: 'data' },
    port: { type: 'string', default: '8080' },
    wallet: { type: 'string' },
    platform: { type: 'string' },
  },
});
const { NEREID_API_KEY, NEREID_WEBHOOK_SECRET, SHOP_ADMIN_TOKEN } = process.env;
if (!NEREID_API_KEY || !NEREID_WEBHOOK_SECRET || !SHOP_ADMIN_TOKEN) {
  console.error(
    'Usage: NEREID_API_KEY=KEY NEREID_WEBHOOK_SECRET=SECRET SHOP_ADMIN_TOKEN=TOKEN node main.js [--merchant URL] [--data DIR] [--port PORT] [--wallet CONSOLE_URL] [--platform ADDRESS]',
  );
  process.exit(2);
}

await mkdir(options.data, { recursive: true });
const merchant = new MerchantApi(options.merchant, NEREID_API_KEY);
const services = {
  shop: new Shop(merchant, options.data, NEREID_WEBHOOK_SECRET, options.platform),
  grants: new ShopGrants(merchant),
  adminToken: SHOP_ADMIN_TOKEN,
  walletUrl: options.wallet,
};
const server = createShopServer(services).listen(Number(options.port), '127.0.0.1', () => {
  console.log(`http://127.0.0.1:${/** @type {import('node:net').AddressInfo} */ (server.address()).port}`);
});
for (const signal of ['SIGINT', 'SIGTERM']) process.once(signal, () => server.close());
