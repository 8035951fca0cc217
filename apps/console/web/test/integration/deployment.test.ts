// The read-only console on a network from `nereid init`, with TLS.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { writeFile } from 'node:fs/promises';
import { createServer, type IncomingMessage } from 'node:http';
import { get } from 'node:https';
import type { AddressInfo } from 'node:net';
import { join } from 'node:path';
import { text } from 'node:stream/consumers';
import { after, test } from 'node:test';
import { openPage, page, readConsoleUrl, TestCluster, waitForText } from './browser.js';

const cluster = await TestCluster.startDeployment(2);
after(() => cluster.stop());
const findNode = (name: string) => cluster.nodes.find((node) => node.name === name) ?? assert.fail(name);

// A test cannot fill a disk or stall a ledger, so a proxy edits what the ledger says about itself.
let editBody = (_path: string, body: string) => body;
const ledgerProxy = createServer((request, response) => {
  const path = request.url ?? '';
  new Promise<IncomingMessage>((resolve, reject) =>
    get(findNode('ledger').url + path, { ca: cluster.clientJson.ca_certificate }, resolve).on(
      'error',
      reject,
    ),
  )
    .then(async (answer) =>
      response.writeHead(answer.statusCode ?? 0).end(editBody(path, await text(answer))),
    )
    .catch(() => response.destroy());
});
await once(ledgerProxy.listen(0, '127.0.0.1'), 'listening');
after(() => ledgerProxy.close().closeAllConnections());
const proxyUrl = `http://127.0.0.1:${(ledgerProxy.address() as AddressInfo).port}`;
const clientFile = join(cluster.directory, 'console-client.json');
await writeFile(clientFile, JSON.stringify(cluster.clientJson).replace(findNode('ledger').url, proxyUrl));
const consoleUrl = await readConsoleUrl(
  cluster.startCli('console', '--cluster', clientFile, '--port', '0', '--json').stdout,
);

test('the read-only console has no wallet, and reaches every node over TLS', async () => {
  await page.goto(`${consoleUrl}#checkout`);
  await waitForText('All zones healthy');
  await waitForText('Audit verified');
  await waitForText('11 of 11', 'Nodes ready');
  assert.equal(await page.getByText(/Wallet|Checkout|test money/).count(), 0);
});

test('an expiring certificate is a warning', async () => {
  const renewCertificate = async (validity: string) => {
    const node = findNode('watchtower-1');
    await cluster.runCli('init', 'renew', node.name, '--validity', validity, '--deployment', 'cluster');
    await cluster.restartNode(node);
  };
  await renewCertificate('5d');
  await waitForText('Certificate expiring', 'Zones');
  await waitForText('its certificate expires in 5 d', 'Problems');
  await renewCertificate('365d');
  await waitForText('All zones healthy');
});

test('a full disk is a problem', async () => {
  const failures = [{ check: 'disk_full', disqualifying: false, message: 'its disk has 3 MiB left' }];
  editBody = (path, body) =>
    path === '/v1/node' ? JSON.stringify({ ...(JSON.parse(body) as object), failures }) : body;
  await waitForText('ledger: disk full');
  await waitForText('its disk has 3 MiB left', 'Problems');
});

test('a ledger that answers but makes no block is stalled', async () => {
  const frozenBodies = new Map<string, string>();
  editBody = (path, body) => {
    if (path !== '/v1/status' && path !== '/v1/ledger/head') return body;
    if (!frozenBodies.has(path)) frozenBodies.set(path, body);
    return frozenBodies.get(path) ?? body;
  };
  await page.locator('header').getByText('Ledger stalled').waitFor();
  editBody = (_, body) => body;
});

test('a killed leader degrades its zone', async () => {
  await waitForText('All zones healthy');
  const leader = await cluster.waitForLeader(1);
  process.kill(leader.pid, 'SIGKILL');
  await waitForText('Replica down', 'Zones');
  await waitForText('1 of 2 zones degraded');
  await openPage('Nodes');
  assert.match(await page.getByRole('row').nth(1).innerText(), new RegExp(`${leader.name}\\s+Unreachable`));
});

test('without a ledger, the audit is not shown as verified', async () => {
  await openPage('Overview');
  process.kill(findNode('ledger').pid, 'SIGKILL');
  await waitForText('Ledger unreachable');
  await waitForText(/Audit (behind|unavailable)/);
});
