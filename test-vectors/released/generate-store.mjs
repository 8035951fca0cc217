// Writes typescript-store.json with a released SDK, for generate.py: generate-store.mjs LAUNCHER RECIPIENT
import { readFile, writeFile } from 'node:fs/promises';
import { dirname, join } from 'node:path';

const [launcher, recipient] = process.argv.slice(2);
const importModule = (path) => import(join(dirname(launcher), 'sdk/typescript/dist/src', path));
const { formatKeyFile, Nereid, SigningKey } = await importModule('index.js');
const { FileStore, loadKey } = await importModule('node/index.js');

let dropsSubmissions = false;
const client = JSON.parse(await readFile('cluster/client.json', 'utf8'));
const nereid = new Nereid(client, {
  fetch: (url, init) =>
    dropsSubmissions && url.includes('/transfers') ? Promise.reject(new Error('reset')) : fetch(url, init),
});
const key = SigningKey.generate();
const store = await FileStore.open('wallets/typescript');
const wallet = await nereid.openWallet({ key, zone: 0, store });
const from = await loadKey('cluster/operator/treasury.key');
await wallet.deposit({ amount: 700n, reference: 'first', from });
await wallet.deposit({ amount: 500n, reference: 'second', from });
await wallet.withdraw({ amount: 200n, reference: 'withdrawn' });
await wallet.pay({ recipient, amount: 100n, reference: 'paid' });
await wallet.createInvoice({ amount: 1n, reference: 'invoiced' });
const evidence = await wallet.exportEvidence();
dropsSubmissions = true;
await wallet.pay({ recipient, amount: 30n, reference: 'in-doubt' }, { timeoutMillis: 2000 });
const keyFile = await formatKeyFile({ key, zone: 0, networkId: nereid.networkId }, { passphrase: 'correct horse' });
const fixture = { client, seed: key.exportSeed(), keyFile, recipient, document: await store.load(), evidence };
await writeFile('typescript-store.json', JSON.stringify(fixture, null, 2) + '\n');
await wallet.close();
