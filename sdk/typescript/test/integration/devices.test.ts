// Devices on real processes, also between this SDK and the CLI.
import assert from 'node:assert/strict';
import { readFile } from 'node:fs/promises';
import { join } from 'node:path';
import { after, test } from 'node:test';
import {
  DeviceAuthorization,
  type Fetch,
  formatAddress,
  formatSeedPhrase,
  MemoryStore,
  parseSeedPhrase,
  ReferenceConflictError,
  SigningKey,
  VerificationError,
} from '../../src/index.js';
import { loadClient } from '../../src/node/index.js';
import { Submission } from '../../src/protocol/channel-types.js';
import { computeGrantId } from '../../src/protocol/grant-rules.js';
import { buildTransfer, signTransfer } from '../../src/protocol/signing.js';
import { TestCluster } from '../support/test-cluster.js';
import { assertStatus, listEntries, openWallet, runConcurrently } from '../support/test-wallets.js';

const cluster = await TestCluster.startDev('--servers', '3');
after(() => cluster.stop());
const nereid = await loadClient(cluster.clientFile, { timeoutMillis: 120_000 });
const openDevice = (key: SigningKey, device: DeviceAuthorization) =>
  nereid.openWallet({ key, device, store: new MemoryStore() });

test('a phone pays within its limits, and a copy is useless after a revocation from the phrase', async () => {
  const [ownerKey, key] = [SigningKey.generate({ homeZone: 0 }), SigningKey.generate()];
  const owner = await openWallet(cluster, { key: ownerKey, balance: 1000n });
  const shop = await openWallet(cluster, { zone: 1 });
  const params = { device: key.publicKey, paymentLimit: 60n, periodLimit: 100n, label: 'phone' };
  await assert.rejects(owner.addDevice({ ...params, paymentLimit: 101n }), /paymentLimit/);
  const device = await owner.addDevice(params);
  assert.deepEqual(await owner.addDevice(params), device);
  await assert.rejects(owner.addDevice({ ...params, periodLimit: 200n }), /other terms/);
  await assert.rejects(openDevice(SigningKey.generate(), device), /grantee/);
  const [phone, copy] = await Promise.all([openDevice(key, device), openDevice(key, device)]);
  const order = (amount: bigint, reference: string) => ({ recipient: shop.address, amount, reference });

  const results = await runConcurrently(30, (index) =>
    ([owner, phone, copy][index % 3] ?? owner).pay(order(1n, `order-${index % 10}`)),
  );
  for (const result of results) assertStatus(result, 'final');
  const tea = await phone.pay(order(60n, 'tea'));
  assertStatus(tea, 'final');
  for (const amount of [61n, 41n]) {
    const refused = await phone.pay(order(amount, 'cake'));
    assertStatus(refused, 'abandoned');
    assert.equal(refused.reason, 'grant_limit');
  }
  assert.equal((await listEntries(shop.credits)).length, 11);
  assertStatus(await shop.refund({ receipt: tea.receipt }), 'final');
  assert.equal(await phone.getBalance(), 990n);
  await owner.importEvidence(await phone.exportEvidence());
  await assert.rejects(phone.exit(), /needs the owner's key/);
  assertStatus(await copy.pay(order(1n, 'theft')), 'final');

  const restored = await nereid.restoreWallet({
    key: parseSeedPhrase(formatSeedPhrase(ownerKey)),
    store: new MemoryStore(),
  });
  assert.equal((await restored.revokeDevice(key.publicKey)).length, 1);

  await assert.rejects(copy.pay(order(1n, 'again')), /has revoked/);
  await assert.rejects(copy.getBalance(), /has revoked/);
  assert.deepEqual((await restored.listGrants()).grants, []);
  assert.equal(await restored.getBalance(), 989n);
});

test("a stolen device's repeat of a paid reference does not replace the payment", async () => {
  const [ownerKey, key] = [SigningKey.generate({ homeZone: 0 }), SigningKey.generate()];
  const owner = await openWallet(cluster, { key: ownerKey, balance: 1000n });
  const shop = await openWallet(cluster, { zone: 1 });
  const device = await owner.addDevice({ device: key.publicKey, periodLimit: 100n });
  const payment = { recipient: shop.address, amount: 500n, reference: 'rent' };
  const rent = await owner.pay(payment);
  assertStatus(rent, 'final');
  const { terms } = rent.debit.transfer;
  const unsigned = buildTransfer(
    {
      ...terms,
      amount: 1n,
      sequence: 2n,
      priorStateHash: terms.nextStateHash,
      grantId: computeGrantId(device.grant.terms),
    },
    { debitTotal: 501n, creditTotal: 0n, depositTotal: 1000n },
  );
  const response = await fetch(`${(await cluster.waitForLeader(0)).url}/v1/transfers`, {
    method: 'POST',
    headers: { 'content-type': 'application/json' },
    body: JSON.stringify(Submission.toJson(await signTransfer(key, unsigned, { grant: device.grant }))),
  });
  assert.match(await response.text(), /"status":"final"/);
  const restore = () => nereid.restoreWallet({ key: ownerKey, store: new MemoryStore() });

  for (const wallet of [owner, await restore(), await openDevice(key, device)]) {
    assert.equal(await wallet.getBalance(), 499n);
    for (const result of [await wallet.getPayment(payment), await wallet.pay(payment)])
      assert.deepEqual(result, { ...rent, duplicate: true });
    await assert.rejects(wallet.pay({ ...payment, amount: 1n }), ReferenceConflictError);
  }
  // A batch scans the chain instead of searching it.
  const scanner = await restore();
  for (const result of await runConcurrently(8, () => scanner.pay(payment)))
    assert.deepEqual(result, { ...rent, duplicate: true });
});

test("a gateway cannot confirm a revocation with another order's proof", async () => {
  const key = SigningKey.generate({ homeZone: 0 });
  let firstProof: Promise<string> | undefined;
  const replayProof: Fetch = async (url, init) =>
    url.endsWith('/v1/key-revocations')
      ? new Response(await (firstProof ??= fetch(url, init).then((response) => response.text())))
      : fetch(url, init);
  const owner = await openWallet(cluster, { key, balance: 100n, fetch: replayProof });
  const { publicKey: device } = SigningKey.generate();
  await owner.addDevice({ device, periodLimit: 10n });
  await owner.revokeDelegate(SigningKey.generate().publicKey);

  await assert.rejects(owner.revokeDevice(device), VerificationError);

  assert.equal((await owner.listGrants()).grants.length, 1);
});

test('a grant counts as the first payment of a key without a home zone', async () => {
  const key = SigningKey.generate();
  const first = await openWallet(cluster, { key, zone: 0, balance: 100n });
  const second = await openWallet(cluster, { key: parseSeedPhrase(formatSeedPhrase(key)), zone: 1 });
  await (await openWallet(cluster, { balance: 50n })).pay({ recipient: second.address, amount: 50n });

  await first.addDevice({ device: SigningKey.generate().publicKey, periodLimit: 10n });

  const result = await second.pay({ recipient: first.address, amount: 1n });
  assertStatus(result, 'abandoned');
  assert.equal(result.reason, 'other_channel_open');
});

test("a device pays with the CLI's authorization, and sees a freeze", async () => {
  const key = SigningKey.generate();
  await cluster.runCli('wallet', 'create', '-w', 'owner');
  await cluster.runCli('wallet', 'deposit', '-w', 'owner', '10');
  await cluster.runCli(
    ...`wallet device add -w owner ${formatAddress(0, key.publicKey)} --period-limit 5 -o device.json`.split(
      ' ',
    ),
  );
  const phone = await openDevice(
    key,
    DeviceAuthorization.fromJson(JSON.parse(await readFile(join(cluster.directory, 'device.json'), 'utf8'))),
  );

  assertStatus(await phone.withdraw({ amount: 200n }), 'withdrawal');
  assert.match(await cluster.runCli('wallet', 'balance', '-w', 'owner'), /^8\.00/);
  await cluster.runCli(
    ...'operator issue-key aml --role compliance --key aml.key --cluster cluster'.split(' '),
  );
  await cluster.runCli('policy', 'freeze', phone.address, '--key', 'aml.key');

  const result = await phone.withdraw({ amount: 200n });
  assertStatus(result, 'abandoned');
  assert.equal(result.reason, 'channel_frozen');
  assert.equal((await phone.listGrants()).policy?.terms.frozen, true);
});
