// Mandates and holds on real processes.
import assert from 'node:assert/strict';
import { readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { after, test } from 'node:test';
import {
  type Fetch,
  GrantEvidence,
  MemoryStore,
  ReferenceConflictError,
  SigningKey,
  VerificationError,
} from '../../src/index.js';
import { loadClient } from '../../src/node/index.js';
import { TestCluster, waitUntil } from '../support/test-cluster.js';
import {
  assertStatus,
  copyStore,
  describeResult,
  interceptRequest,
  openWallet,
  runConcurrently,
} from '../support/test-wallets.js';

const HOUR_MILLIS = 3_600_000;

const cluster = await TestCluster.startDev();
after(() => cluster.stop());
const nereid = await loadClient(cluster.clientFile, { timeoutMillis: 120_000 });

async function createParties(balance: bigint) {
  const shopKey = SigningKey.generate({ homeZone: 1 });
  const [shopper, shop] = await Promise.all([
    openWallet(cluster, { balance }),
    openWallet(cluster, { key: shopKey, zone: 1 }),
  ]);
  const mandate = { recipient: shop.address, periodLimit: 100n, periodMillis: HOUR_MILLIS, label: 'club' };
  const hold = { recipient: shop.address, amount: 10_000n, expiresInMillis: HOUR_MILLIS, label: 'ride' };
  return { shopper, shop, shopKey, mandate, hold };
}

test('a shop charges once for a reference and within the limit, until the shopper ends the mandate', async () => {
  const { shopper, shop, shopKey, mandate } = await createParties(1000n);
  const grant = await shopper.createMandate({ ...mandate, paymentLimit: 60n });
  assert.deepEqual((await shopper.createMandate({ ...mandate, paymentLimit: 60n })).grants, grant.grants);
  await assert.rejects(shopper.createMandate(mandate), /label: "club" names a mandate/);
  await assert.rejects(shopper.createMandate({ ...mandate, recipient: shopper.address }), /recipient/);
  await assert.rejects(shopper.payee.verifyGrant(grant), /grant: it is for key/);
  await assert.rejects(
    shop.payee.verifyGrant({ ...grant, inclusion: { ...grant.inclusion, index: 99 } }),
    VerificationError,
  );
  const status = await shop.payee.verifyGrant(GrantEvidence.fromJson(GrantEvidence.toJson(grant)));
  assert.deepEqual([status.state, status.remainder, status.available], ['active', 100n, 60n]);
  const copy = await openWallet(cluster, { key: shopKey, zone: 1 });
  const charge = (amount: bigint, reference: string, { payee } = shop) =>
    payee.charge({ grant, amount, reference });

  const results = await runConcurrently(6, (index) => charge(60n, 'January', index % 2 ? copy : shop));

  assert.deepEqual([...new Set(results.map(describeResult))], ['final']);
  assert.equal(results.filter((result) => 'duplicate' in result && !result.duplicate).length, 1);
  await assert.rejects(charge(59n, ' January'), ReferenceConflictError);
  await assert.rejects(shop.payee.capture({ grant, amount: 1n, reference: 'a' }), /expected a hold/);
  for (const amount of [61n, 41n]) assert.equal(describeResult(await charge(amount, 'extra')), 'grant_limit');
  assert.equal((await shop.payee.getCharge({ grant, reference: 'extra' })).status, 'not_found');
  const repeat = await shopper.pay({ recipient: shop.address, amount: 60n, reference: 'January' });
  assert.deepEqual(repeat, await shop.payee.getCharge({ grant, reference: 'January' }));

  const [listed = assert.fail()] = (await shopper.listGrants()).grants;
  assert.deepEqual([listed.id, listed.usage.spent], [status.id, 60n]);
  await shopper.endMandate(listed.terms);
  await shopper.endMandate(listed.terms);

  assert.equal(describeResult(await charge(1n, 'February')), 'grant_ended');
  assertStatus(await charge(60n, 'January'), 'final');
  assert.equal((await shop.payee.getGrantStatus(grant)).state, 'ended');
  assert.deepEqual(await Promise.all([shopper.getBalance(), shop.getBalance()]), [940n, 60n]);
});

test("a hold reserves its money, also after its device's revocation, until the shop voids the rest", async () => {
  const { shopper, shop, mandate, hold } = await createParties(12_000n);
  const key = SigningKey.generate();
  const device = await shopper.addDevice({ device: key.publicKey, periodLimit: 11_000n });
  const phone = await nereid.openWallet({ key, device, store: new MemoryStore() });
  await assert.rejects(shopper.placeHold({ ...hold, amount: 12_001n }), /insufficient_funds/);
  await assert.rejects(shopper.placeHold({ ...hold, expiresInMillis: 721 * HOUR_MILLIS }), /30 days/);
  const grant = await phone.placeHold({ ...hold, expiresInMillis: 720 * HOUR_MILLIS });
  const subscription = await phone.createMandate(mandate);
  assertStatus(await shop.payee.charge({ grant: subscription, amount: 100n, reference: 'first' }), 'final');
  await shopper.revokeDevice(key.publicKey);
  const capture = (amount: bigint, reference: string) => shop.payee.capture({ grant, amount, reference });
  const spend = async (amount: bigint) =>
    describeResult(await shopper.pay({ recipient: shop.address, amount }));

  assert.equal((await shop.payee.getGrantStatus(subscription)).state, 'ended');
  await assert.rejects(shopper.endMandate(grant.grants.grant.terms), /it is a hold/);
  assert.deepEqual([await spend(1901n), await spend(1900n)], ['insufficient_funds', 'final']);
  assertStatus(await capture(5000n, 'fare'), 'final');
  assert.equal(describeResult(await capture(5001n, 'toll')), 'grant_limit');
  assert.equal((await shop.payee.getGrantStatus(grant)).available, 5000n);
  const [toll] = await Promise.all([capture(1250n, 'toll'), shop.payee.voidHold(grant)]);

  assertStatus(toll, 'final');
  assert.equal(describeResult(await capture(1n, 'tip')), 'grant_ended');
  assert.equal(await spend(3750n), 'final');
});

test('a payee draws only for the recipient that it names, and learns of an exit', async () => {
  const { shopper, shop, shopKey, hold } = await createParties(10_000n);
  const other = await openWallet(cluster);
  const grant = await shopper.placeHold({ ...hold, recipient: other.address, grantee: shopKey.publicKey });
  const params = { grant, amount: 10n, reference: 'fare' };
  await assert.rejects(shop.payee.verifyGrant(grant), /grant: it pays/);
  await assert.rejects(shop.payee.capture(params), /grant: it pays/);
  const payee = shop.payee.withRecipient(other.address);
  const { terms, signature } = grant.grants.grant;
  for (const change of [{ startsAt: terms.expiresAt }, { limits: { ...terms.limits, paymentLimit: 1n } }]) {
    const grants = { grant: { terms: { ...terms, ...change }, signature } };
    await assert.rejects(payee.verifyGrant({ ...grant, grants }), /expected its total/);
  }
  assertStatus(await payee.capture(params), 'final');

  await shopper.exit();

  await waitUntil('the exit', async () => (await payee.getGrantStatus(grant)).state === 'exited');
  assert.equal(describeResult(await payee.capture({ ...params, reference: 'tip' })), 'grant_ended');
  assert.equal(await other.getBalance(), 10n);
});

test("this SDK and the CLI use each other's grants and split invoices", async () => {
  const { shopper, shop, hold } = await createParties(10_000n);
  const runWallet = async (command: string) =>
    (await cluster.runCli('wallet', ...command.split(' '), '-w', 'cli')).trim();
  await runWallet('create');
  await runWallet('deposit 10');

  await runWallet(`mandate create ${shop.address} --period-limit 1 --period 30d --label club -o club.json`);
  const grant = GrantEvidence.fromJson(
    JSON.parse(await readFile(join(cluster.directory, 'club.json'), 'utf8')),
  );
  assertStatus(await shop.payee.charge({ grant, amount: 100n, reference: 'May' }), 'final');
  const evidence = await shopper.placeHold({ ...hold, recipient: grant.grants.grant.terms.channel });
  await writeFile(join(cluster.directory, 'ride.json'), JSON.stringify(GrantEvidence.toJson(evidence)));
  await runWallet('hold capture ride.json 62.50');
  assert.deepEqual(await shopper.getAvailableBalance(), { balance: 3750n, held: 3750n, available: 0n });
  await runWallet('hold void ride.json');
  assert.deepEqual(await shopper.getAvailableBalance(), { balance: 3750n, held: 0n, available: 3750n });
  const shares = [{ recipient: shopper.address, amount: 50n }];
  const invoice = await shop.createInvoice({ amount: 200n, reference: 'order-1', shares });
  await runWallet(`pay ${invoice.uri} 2.00`);

  assert.equal((await shop.getInvoiceState(invoice)).status, 'paid');
  assert.deepEqual((await shopper.listGrants()).grants, []);
  assert.deepEqual(await Promise.all([shopper.getBalance(), shop.getBalance()]), [3800n, 250n]);
});

test('false grant_ended errors of a gateway do not multiply a hold', async () => {
  const { shop, hold } = await createParties(1n);
  const forgeErrors: Fetch = async (url, init) => {
    const response = await fetch(url, init);
    if (!url.endsWith('/v1/grants') || !response.ok) return response;
    const grant = GrantEvidence.fromJson(JSON.parse(await response.text()) as never);
    await shop.payee.capture({ grant, amount: 100n, reference: `part-${grant.grants.grant.terms.number}` });
    // The zone has ended the captured hold, so it answers this repeat with grant_ended.
    return fetch(url, init);
  };
  const shopper = await openWallet(cluster, { balance: 500n, fetch: forgeErrors });

  const error = await shopper.placeHold({ ...hold, amount: 100n }).catch(String);

  assert.equal(await shop.getBalance(), 100n);
  assert.match(error as string, /grant number 1/);
});

const createErrorResponse = (code: string, status: number): Response =>
  Response.json({ code, message: 'forged', outcome_known: true, retry_after_millis: 0 }, { status });

test('a gateway cannot end a live mandate, or make its paid charge unpaid', async () => {
  const { shopper, shop, shopKey, mandate } = await createParties(1000n);
  const live = await shopper.createMandate(mandate);
  const ended = await shopper.createMandate({ ...mandate, label: 'ended' });
  const params = { grant: live, amount: 10n, reference: 'January' };
  assertStatus(await shop.payee.charge(params), 'final');
  await shop.payee.endMandate(ended);
  const answersByPath = new Map<string, string>();
  let mode: 'record' | 'replay' | 'error' = 'record';
  const forgeAnswers: Fetch = async (url, init) => {
    const { pathname } = new URL(url);
    if (!['/v1/draws/prepare', '/v1/grant-status'].includes(pathname)) return fetch(url, init);
    if (mode === 'error') return createErrorResponse('grant_ended', 410);
    if (mode === 'replay') return new Response(answersByPath.get(pathname));
    const response = await fetch(url, init);
    answersByPath.set(pathname, await response.clone().text());
    return response;
  };
  const { payee } = await openWallet(cluster, { key: shopKey, zone: 1, fetch: forgeAnswers });
  assert.equal(
    describeResult(await payee.charge({ grant: ended, amount: 10n, reference: 'May' })),
    'grant_ended',
  );
  assert.equal((await payee.getGrantStatus(ended)).state, 'ended');

  for (mode of ['replay', 'error'] as const) {
    const expectedError = mode === 'replay' ? VerificationError : /forged/;
    await assert.rejects(payee.charge(params), expectedError);
    await assert.rejects(payee.getCharge(params), expectedError);
    await assert.rejects(payee.getGrantStatus(live), expectedError);
  }
});

test('a charge whose draw a gateway keeps and answers with an error stays unknown', async () => {
  const { shopper, shop, shopKey, mandate } = await createParties(1000n);
  const grant = await shopper.createMandate(mandate);
  for (const [code, status] of [
    ['grant_ended', 410],
    ['bad_signature', 400],
  ] as const) {
    const keptDraws = new Map<unknown, () => Promise<Response>>();
    const keepDraws: Fetch = (url, init) => {
      if (!url.endsWith('/v1/draws')) return fetch(url, init);
      keptDraws.set(init.body, () => fetch(url, { ...init, signal: null }));
      return Promise.resolve(createErrorResponse(code, status));
    };
    const { payee } = await openWallet(cluster, { key: shopKey, zone: 1, fetch: keepDraws });
    const params = { grant, amount: 10n, reference: code };

    assertStatus(await payee.charge(params, { timeoutMillis: 3000 }), 'unknown');
    assert.equal((await payee.getCharge(params)).status, 'unknown');

    assert.equal(keptDraws.size, 1);
    for (const deliver of keptDraws.values()) await (await deliver()).arrayBuffer();
    assertStatus(await payee.charge(params), 'final');
  }
  assert.equal(await shop.getBalance(), 20n);
});

test('concurrent grants get consecutive numbers, and a lifetime of 12 periods has no 13th', async () => {
  const { shopper, mandate } = await createParties(1n);

  const results = await Promise.all(
    ['a', 'b', 'c', 'b'].map((label) =>
      shopper.createMandate({ ...mandate, label, expiresInMillis: 12 * HOUR_MILLIS }),
    ),
  );

  const terms = results.map(({ grants }) => grants.grant.terms);
  assert.deepEqual(
    terms.map(({ number }) => number),
    [1n, 2n, 3n, 2n],
  );
  for (const { startsAt, expiresAt } of terms)
    assert.equal(Number(expiresAt - startsAt), 12 * HOUR_MILLIS - 1);
});

test('an expired hold captures nothing and releases its money', async () => {
  const { shopper, shop, hold } = await createParties(10_000n);
  const grant = await shopper.placeHold({ ...hold, expiresInMillis: 4000 });

  await waitUntil('the expiry', async () => (await shop.payee.getGrantStatus(grant)).state === 'expired');

  assert.equal(
    describeResult(await shop.payee.capture({ grant, amount: 1n, reference: 'late' })),
    'grant_ended',
  );
  assertStatus(await shopper.pay({ recipient: shop.address, amount: 10_000n }), 'final');
});

test('a charge that was in flight at a crash stays unknown until it is decided, and is paid once', async () => {
  const { shopper, shop, shopKey, mandate } = await createParties(1000n);
  const params = { grant: await shopper.createMandate(mandate), amount: 10n, reference: 'March' };
  const { fetch, request } = interceptRequest('/v1/draws');
  const store = new MemoryStore();
  const crashed = await openWallet(cluster, { key: shopKey, zone: 1, store, fetch });
  const result = crashed.payee.charge(params);
  const deliver = await request;
  const { payee } = await openWallet(cluster, { key: shopKey, zone: 1, store: await copyStore(store) });
  const offline = await crashed.payee.charge({ ...params, reference: 'April' }, { timeoutMillis: 200 });
  await crashed.close();
  assert.deepEqual([(await result).status, offline.status], ['unknown', 'not_sent']);
  assert.equal((await payee.getCharge(params)).status, 'unknown');
  await assert.rejects(payee.charge({ ...params, amount: 11n }), ReferenceConflictError);

  assertStatus(await payee.charge(params), 'final');
  await deliver();

  assert.equal(await shop.getBalance(), 10n);
});

test("charges and the shopper's own payments are each paid once while the leader is killed", async () => {
  const { shopper, shop, mandate } = await createParties(1000n);
  const grant = await shopper.createMandate(mandate);
  const payUntilFinal = (index: number) =>
    waitUntil(`payment ${index}`, async () => {
      const payment = { grant, recipient: shop.address, amount: 1n, reference: `order-${index >> 1}` };
      return (await (index % 2 ? shop.payee.charge(payment) : shopper.pay(payment))).status === 'final';
    });

  await cluster.runWithLeaderKilled(0, () => runConcurrently(40, payUntilFinal));
  const charges = runConcurrently(30, (index) => payUntilFinal(41 + 2 * index));
  await cluster.runWithLeaderKilled(0, () => charges);

  assert.deepEqual(await Promise.all([shopper.getBalance(), shop.getBalance()]), [950n, 50n]);
});
