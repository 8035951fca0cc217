import { mkdir } from 'node:fs/promises';
import { parseArgs } from 'node:util';
import { MerchantApi } from './merchant-api.js';
import { createShopServer } from './server.js';
import { Shop } from './shop.js';

const { values: options } = parseArgs({
  options: {
    merchant: { type: 'string', default: 'http://127.0.0.1:7390' },
    data: { type: 'string', default: 'data' },
    port: { type: 'string', default: '8080' },
  },
});
const { NEREID_API_KEY, NEREID_WEBHOOK_SECRET, SHOP_ADMIN_TOKEN } = process.env;
if (!NEREID_API_KEY || !NEREID_WEBHOOK_SECRET || !SHOP_ADMIN_TOKEN) {
  console.error(
    'Usage: NEREID_API_KEY=KEY NEREID_WEBHOOK_SECRET=SECRET SHOP_ADMIN_TOKEN=TOKEN node main.js [--merchant URL] [--data DIR] [--port PORT]',
  );
  process.exit(2);
}

await mkdir(options.data, { recursive: true });
const shop = new Shop(new MerchantApi(options.merchant, NEREID_API_KEY), options.data, NEREID_WEBHOOK_SECRET);
const server = createShopServer(shop, SHOP_ADMIN_TOKEN).listen(Number(options.port), '127.0.0.1', () => {
  console.log(`http://127.0.0.1:${/** @type {import('node:net').AddressInfo} */ (server.address()).port}`);
});
for (const signal of ['SIGINT', 'SIGTERM']) process.once(signal, () => server.close());
