// Times the SDK against its own development cluster: npm run bench -- [HISTORY_LENGTH]
import assert from 'node:assert/strict';
import { join } from 'node:path';
import {
  createFeedCursor,
  type DeviceAuthorization,
  type GrantEvidence,
  MemoryStore,
  SigningKey,
} from '../src/index.js';
import { FileStore, loadClient, loadKey } from '../src/node/index.js';
import { TestCluster } from '../test/support/test-cluster.js';
import { assertStatus, openWallet, runConcurrently } from '../test/support/test-wallets.js';

const historyLength = Number(process.argv[2] ?? 100_000);

async function measure(name: string, runCount: number, run: () => Promise<unknown>): Promise<void> {
  const durations: number[] = [];
  for (let runIndex = 0; runIndex < runCount; runIndex++) {
    const start = performance.now();
    await run();
    durations.push(performance.now() - start);
  }
  durations.sort((first, second) => first - second);
  const [minimum, median, maximum] = [0, runCount >> 1, runCount - 1].map((index) =>
    durations[index]?.toFixed(1),
  );
  console.log(
    `${name}: median ${String(median)} ms, ${String(minimum)} to ${String(maximum)} in ${runCount} runs`,
  );
}

const cluster = await TestCluster.startDev();
try {
  const nereid = await loadClient(cluster.clientFile, { timeoutMillis: 120_000 });
  const key = SigningKey.generate();
  const openPayer = async () =>
    openWallet(cluster, {
      key,
      balance: 10n ** 9n,
      store: await FileStore.open(join(cluster.directory, 'payer')),
    });
  let payer = await openPayer();
  const [archive, payee, localPayee] = await Promise.all([
    openWallet(cluster, { zone: 1 }),
    openWallet(cluster, { zone: 1 }),
    openWallet(cluster),
  ]);
  let referenceCount = 0;
  const pay = async (recipient: string, hasReference: boolean) =>
    assertStatus(
      await payer.pay({
        recipient,
        amount: 1n,
        reference: hasReference ? `order-${referenceCount++}` : undefined,
      }),
      'final',
    );

  // This comes first, so that it also warms up the servers.
  await measure(`${historyLength} payments, 10,000 at a time`, 1, async () => {
    for (let paidCount = 0; paidCount < historyLength; paidCount += 10_000) {
      await runConcurrently(Math.min(10_000, historyLength - paidCount), () => pay(archive.address, false));
    }
  });
  for (const hasReference of [false, true]) {
    const suffix = hasReference ? 'with a reference' : 'without a reference';
    await measure(`1 payment ${suffix}`, 201, () => pay(payee.address, hasReference));
    await measure(`1,000 concurrent payments ${suffix}`, 5, () =>
      runConcurrently(1000, () => pay(payee.address, hasReference)),
    );
  }
  // A process that starts on a long chain has no index, so the zone searches each reference.
  await payer.close();
  payer = await openPayer();
  await measure('1,000 concurrent payments with a reference, after a restart', 3, () =>
    runConcurrently(1000, () => pay(payee.address, true)),
  );
  const deviceKeys = Array.from({ length: 31 }, () => SigningKey.generate());
  const devices: { key: SigningKey; device: DeviceAuthorization }[] = [];
  await measure('add a device', deviceKeys.length, async () => {
    const key = deviceKeys[devices.length] ?? assert.fail();
    devices.push({ key, device: await payer.addDevice({ device: key.publicKey, periodLimit: 1000n }) });
  });
  const phone = await nereid.openWallet({
    ...(devices[0] ?? assert.fail()),
    store: await FileStore.open(join(cluster.directory, 'phone')),
  });
  await measure('1 payment of a device', 201, async () =>
    assertStatus(await phone.pay({ recipient: payee.address, amount: 1n }), 'final'),
  );
  await phone.close();
  await measure('revoke a device', deviceKeys.length, () =>
    payer.revokeDevice((deviceKeys.pop() ?? assert.fail()).publicKey),
  );
  const shares = [
    { recipient: archive.address, amount: 1n },
    { recipient: localPayee.address, amount: 1n },
  ];
  const paySplit = async () =>
    assertStatus(await payer.pay({ recipient: payee.address, amount: 3n, shares }), 'final');
  await measure('1 split of 3 parts', 201, paySplit);
  await measure('1,000 concurrent splits of 3 parts', 3, () => runConcurrently(1000, paySplit));

  const shopStore = await FileStore.open(join(cluster.directory, 'shop'));
  const shop = await openWallet(cluster, { zone: 1, store: shopStore });
  const draw = async (method: 'charge' | 'capture', grant: GrantEvidence) =>
    assertStatus(
      await shop.payee[method]({ grant, amount: 1n, reference: `draw-${referenceCount++}` }),
      'final',
    );
  const terms = {
    recipient: shop.address,
    amount: 1000n,
    periodLimit: 1000n,
    periodMillis: 3_600_000,
    expiresInMillis: 3_600_000,
  };
  for (const [create, method] of [
    ['createMandate', 'charge'],
    ['placeHold', 'capture'],
  ] as const) {
    const grants: GrantEvidence[] = [];
    await measure(create, 31, async () =>
      grants.push(await payer[create]({ ...terms, label: `${grants.length}` })),
    );
    const first = grants[0] ?? assert.fail();
    await measure('listGrants, with 31', 31, () => payer.listGrants());
    await measure('verifyGrant', 31, () => shop.payee.verifyGrant(first));
    await measure(method, 201, () => draw(method, first));
    await measure('getCharge', 31, () =>
      shop.payee.getCharge({ grant: first, reference: `draw-${referenceCount - 1}` }),
    );
    await measure(method === 'charge' ? 'endMandate' : 'voidHold', grants.length, () => {
      const grant = grants.pop() ?? assert.fail();
      return method === 'charge' ? payer.endMandate(grant.grants.grant.terms) : shop.payee.voidHold(grant);
    });
  }
  const mandates = await runConcurrently(1000, async () => {
    const subscriber = await nereid.openWallet({
      key: SigningKey.generate({ homeZone: 0 }),
      store: new MemoryStore(),
    });
    assertStatus(await payer.pay({ recipient: subscriber.address, amount: 10n }), 'final');
    return subscriber.createMandate({ ...terms, label: 'club' });
  });
  await measure('1,000 concurrent charges of 1,000 payers', 3, () =>
    Promise.all(mandates.map((grant) => draw('charge', grant))),
  );
  await shop.close();

  const openService = async (role: string) => {
    await cluster.runCli(
      ...`operator issue-key ${role} --role ${role} --key ${role}.key --cluster cluster`.split(' '),
    );
    return nereid.getService(await loadKey(join(cluster.directory, `${role}.key`)));
  };
  const [compliance, feed] = [await openService('compliance'), await openService('feed')];
  await measure('setFrozen', 31, () => compliance.setFrozen(payee.address, true));
  await measure(`feed of zone 1, with over ${historyLength} credits`, 3, async () => {
    let creditCount = 0;
    for (let cursor = createFeedCursor(1); creditCount < historyLength;) {
      for (const block of await feed.readBlocks(cursor)) {
        creditCount += block.entries.filter(({ type }) => type === 'credit').length;
        cursor = block.cursor;
      }
    }
  });
  await measure('balance', 101, () => payer.getBalance());
  await measure('audit', 21, () => nereid.getAudit());
  await measure(`stream of ${historyLength} credits`, 3, async () => {
    let total = 0n;
    for await (const credit of archive.credits.stream()) {
      total += credit.amount;
      if (credit.sequence === BigInt(historyLength)) break;
    }
    assert.equal(total, BigInt(historyLength));
  });
  await payer.close();
} finally {
  await cluster.stop();
}
