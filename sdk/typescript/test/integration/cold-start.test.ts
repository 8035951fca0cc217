import assert from 'node:assert/strict';
import { mkdir, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { after, before, describe, test, type TestContext } from 'node:test';
import type { Invoice, SigningKey } from '../../src/index.js';
import { DriverProcess, type Sdk } from '../scenarios/driver-process.js';
import { SlowLink } from '../support/slow-link.js';
import { TestCluster } from '../support/test-cluster.js';
import { createHistory } from '../support/test-wallets.js';

/** HISTORY_LENGTH=100000 repeats the cold start at full size. */
const HISTORY_LENGTH = Number(process.env.HISTORY_LENGTH ?? 1500);

type LinkSpeed = readonly [roundTripMillis: number, kilobitsPerSecond: number];
const MOBILE_LINK: LinkSpeed = [150, 1600];
const SLOW_LINK: LinkSpeed = [700, 128];

type History = Awaited<ReturnType<typeof createHistory>>;
type Cost = Awaited<ReturnType<typeof measureColdStart>>;

let cluster: TestCluster;

/** Starts a device's process behind a new link, and pays `invoice`. */
async function measureColdStart(sdk: Sdk, key: SigningKey, invoice: Invoice, speed: LinkSpeed) {
  const link = await SlowLink.start(cluster.clientJson, ...speed);
  const driver = new DriverProcess(sdk);
  try {
    const directory = join(cluster.directory, key.publicKey.slice(0, 16), sdk, String(speed[0]));
    await mkdir(directory, { recursive: true });
    const client_file = join(directory, 'client.json');
    await writeFile(client_file, JSON.stringify(link.clientJson));
    // Loading classes must not look like a silent zone, about which the wallet would ask the ledger.
    await driver.call('open', {
      client_file: cluster.clientFile,
      directory: join(directory, 'warm-up'),
      seed: key.exportSeed(),
      zone: 0,
      clock_offset_millis: 0,
    });
    await driver.call('get_balance', { offline: false, timeout_millis: 120_000 });
    await driver.call('open', {
      client_file,
      directory,
      seed: key.exportSeed(),
      zone: 0,
      clock_offset_millis: 0,
    });
    const startTime = performance.now();
    const { status } = await driver.call('pay_invoice', { uri: invoice.uri, timeout_millis: 120_000 });
    assert.equal(status, 'final');
    const { roundTripCount, byteCount } = link;
    return { roundTripCount, byteCount, millis: Math.round(performance.now() - startTime) };
  } finally {
    await driver.kill();
    link.stop();
  }
}

/** Measures a cold start of each SDK on each link, and returns the costs on `MOBILE_LINK`. */
async function measureDevices(context: TestContext, { key, shop }: History, start: string): Promise<Cost[]> {
  const mobileCosts: Cost[] = [];
  for (const sdk of ['typescript', 'java'] as const) {
    for (const speed of [MOBILE_LINK, SLOW_LINK]) {
      const reference = `${sdk} at ${speed[0]} ms, from ${start}`;
      const invoice = await shop.createInvoice({ amount: 450n, reference });
      const cost = await measureColdStart(sdk, key, invoice, speed);
      context.diagnostic(`${reference}: ${JSON.stringify(cost)}`);
      if (speed === MOBILE_LINK) mobileCosts.push(cost);
    }
  }
  return mobileCosts;
}

function assertCosts(costs: readonly Cost[], maxRoundTripCount: number, maxByteCount: number): void {
  for (const cost of costs)
    assert.ok(
      cost.roundTripCount <= maxRoundTripCount && cost.byteCount <= maxByteCount,
      JSON.stringify(cost),
    );
}

for (const zoneCount of [2, 48]) {
  describe(`a cold start on ${zoneCount} zones`, () => {
    before(
      async () => void (cluster = await TestCluster.startDeployment(zoneCount, { usesZoneServers: true })),
    );
    after(() => cluster.stop());
    let history: History;

    for (const paymentCount of [5, HISTORY_LENGTH]) {
      test(`pays within 5 round trips and 25 KB after ${paymentCount} payments`, async (context) => {
        history = await createHistory(cluster, paymentCount);
        const newStoreCosts = await measureDevices(context, history, 'the key alone');
        // A new store makes one request for each other zone, six at a time.
        if (zoneCount === 2) assertCosts(newStoreCosts, 5, 25_000);
        else assertCosts(newStoreCosts, 20, 90_000);
        assertCosts(await measureDevices(context, history, 'its store'), 5, 25_000);
      });
    }

    if (zoneCount === 48) {
      test('downloads a rotated key once', async (context) => {
        await cluster.runCli('operator', 'rotate-key', '--zone', '1', '--deployment', 'cluster');
        // A ledger head has 47 KB, so a second one would exceed this limit.
        assertCosts(await measureDevices(context, history, 'a store without the new key'), 8, 90_000);
        assertCosts(await measureDevices(context, history, 'a store with the new key'), 5, 25_000);
      });
    }
  });
}
