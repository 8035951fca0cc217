// The vectors of what to accept and reject, which the Java verifiers and the ledger also pass.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import {
  ApiError,
  AuditProof,
  Genesis,
  type Json,
  LedgerHead,
  Nereid,
  VerificationError,
  Verifier,
} from '../src/index.js';
import { formatAddress, LEDGER_ZONE } from '../src/encoding/address.js';
import { parseInvoice, signInvoice } from '../src/merchant/invoice.js';
import { SigningKey } from '../src/protocol/ed25519.js';
import { CreditRecord, Receipt, StateRecord, TitleProof } from '../src/protocol/channel-types.js';
import { evidenceVectors as evidence, readJson } from './support/fixtures.js';

const verifyByType = {
  receipt: (verifier: Verifier, json: Json) => verifier.verifyReceipt(Receipt.fromJson(json)),
  state_record: (verifier: Verifier, json: Json) => verifier.verifyStateRecord(StateRecord.fromJson(json)),
  credit_record: (verifier: Verifier, json: Json) => verifier.verifyCreditRecord(CreditRecord.fromJson(json)),
  title_proof: (verifier: Verifier, json: Json) => verifier.verifyTitleProof(TitleProof.fromJson(json)),
  ledger_head: (verifier: Verifier, json: Json) => verifier.verifyLedgerHead(LedgerHead.fromJson(json)),
};

const audits = readJson('test-vectors/audits.json') as {
  genesis: Json;
  cases: {
    name: string;
    liabilities?: Record<string, string>;
    exit_payouts?: string[];
    is_earlier_release?: boolean;
    proof: Json;
  }[];
};

for (const vector of evidence.cases) {
  test(`the verifier ${vector.valid ? 'accepts' : 'rejects'} ${vector.name}`, async () => {
    const verifier = new Verifier(Genesis.fromJson(evidence.genesis));
    await verifier.verifyLedgerHead(LedgerHead.fromJson(evidence.heads[vector.head]));
    const result: Promise<unknown> = verifyByType[vector.type](verifier, vector.evidence);
    await (vector.valid ? assert.doesNotReject(result) : assert.rejects(result, VerificationError));
  });
}

for (const { name, liabilities, exit_payouts, is_earlier_release, proof } of audits.cases) {
  test(`the audit ${liabilities ? 'accepts' : 'rejects'}: ${name}`, async () => {
    const verification = new Verifier(Genesis.fromJson(audits.genesis)).verifyAudit(
      AuditProof.fromJson(proof),
      { isEarlierRelease: is_earlier_release },
    );
    if (!liabilities) return assert.rejects(verification, VerificationError);
    const result = await verification;
    assert.deepEqual(liabilities, {
      titles: String(result.titles),
      uncredited_deposits: String(result.uncreditedDeposits),
      transfers_in_flight: String(result.inFlight),
      unpaid_withdrawals: String(result.unpaidWithdrawals),
      unverified_remainder: String(result.unverifiedRemainder),
    });
    const payouts = [result.provedExitPayouts, result.attestedExitPayouts, result.unverifiedExitPayouts];
    assert.deepEqual(payouts.map(String), exit_payouts);
  });
}

test('a status that the known head does not allow is checked against a new head', async () => {
  const vector = evidence.cases.find(({ name }) => name === 'status RECLAIMED to zone 1 at reclaimed');
  const heads = ['reclaimed'].map((name) => LedgerHead.fromJson(evidence.heads[name]));
  const verifier = new Verifier(
    Genesis.fromJson(evidence.genesis),
    () => Promise.resolve(heads.pop() as LedgerHead),
    {
      refreshesInBackground: true,
    },
  );
  await verifier.verifyStateRecord(StateRecord.fromJson(vector?.evidence));
  assert.equal(heads.length, 0);
});

test("a watchtower's old head does not make evidence forged", async () => {
  const vector = evidence.cases.find(({ name }) => name === 'status RECLAIMED to zone 1 at reclaimed');
  const record = StateRecord.fromJson(vector?.evidence);
  const { header } = record.state.debit.inclusion.block;
  const nodes = ['ledger', 'watchtower-0', 'zone-0-0', 'zone-1-0'].map((name) => ({
    name,
    url: 'http://127.0.0.1:26000',
  }));
  const { verifier } = new Nereid(
    {
      genesis: evidence.genesis,
      topology: { nodes, zone_watchtowers: [['watchtower-0'], ['watchtower-0']] },
    },
    {
      fetch: (url) =>
        Promise.resolve(
          url.endsWith('?consistency=current')
            ? Response.json(
                { code: 'not_found', message: 'no ledger', outcome_known: true, retry_after_millis: 0 },
                { status: 404 },
              )
            : Response.json(evidence.heads.sender_live),
        ),
    },
  );

  await assert.rejects(verifier.verifyStateRecord(record), ApiError);
  Object.assign(header, { generation: 1 });
  await assert.rejects(verifier.verifyStateRecord(record), ApiError);
});

test('parseInvoice rejects a merchant that is a ledger account, as Java does', async () => {
  const key = SigningKey.generate();
  const networkId = '00'.repeat(32);
  const merchant = formatAddress(LEDGER_ZONE, key.publicKey);
  const { uri } = await signInvoice(key, {
    networkId,
    merchant,
    amount: 1n,
    reference: 'a',
    expiresAt: 1n,
    description: '',
  });
  await assert.rejects(parseInvoice(uri, networkId), /is a ledger account/);
});

/** Yields `value` without each of its fields in turn, and with each one changed so that it still parses. */
function* listMutations(value: unknown, path = ''): Generator<[string, unknown]> {
  if (typeof value === 'boolean') yield [path, !value];
  if (typeof value === 'number') yield [path, value + 1];
  if (typeof value === 'string') yield [path, value.slice(0, -1) + (value.endsWith('1') ? '2' : '1')];
  if (typeof value !== 'object' || value === null) return;
  const entries = Object.entries(value);
  const rebuild = (kept: [string, unknown][]) =>
    Array.isArray(value) ? kept.map(([, child]) => child) : Object.fromEntries(kept);
  for (const [index, [name, child]] of entries.entries()) {
    yield [`${path}/${name} removed`, rebuild(entries.filter((_, other) => other !== index))];
    for (const [childPath, changed] of listMutations(child, `${path}/${name}`))
      yield [childPath, rebuild(entries.with(index, [name, changed]))];
  }
}

test('the audit of a zone that is down and one that is lost fails after a change of any field', async () => {
  const proof = audits.cases.find(({ name }) => name === 'a zone that is down')?.proof;
  const verifyJson = async (json: unknown) =>
    new Verifier(Genesis.fromJson(audits.genesis)).verifyAudit(AuditProof.fromJson(json));
  const { zones } = await verifyJson(proof);
  assert.deepEqual(
    zones.map(({ status }) => status),
    ['proved', 'attested', 'sealed'],
  );
  const mutations = [...listMutations(proof)];
  assert.ok(mutations.length > 500);
  for (const [path, changed] of mutations) await assert.rejects(verifyJson(changed), path);
});

test('getAudit rejects a replayed cut, unless its epoch is named', async () => {
  const proof = audits.cases[1]?.proof as { latest_ledger: Json };
  const nodes = ['ledger', 'watchtower-0', 'zone-0-0', 'zone-1-0', 'zone-2-0'].map((name) => ({
    name,
    url: 'http://127.0.0.1:26000',
  }));
  const topology = { nodes, zone_watchtowers: [['watchtower-0'], ['watchtower-0'], ['watchtower-0']] };
  const nereid = new Nereid(
    { genesis: audits.genesis, topology },
    {
      fetch: (url) =>
        Promise.resolve(Response.json(new Request(url).url.includes('/audit') ? proof : proof.latest_ledger)),
    },
  );

  await assert.rejects(nereid.getAudit(), /s old by this device's clock/);
  await assert.rejects(
    nereid.verifier.verifyAudit(AuditProof.fromJson(proof), { now: new Date(0) }),
    /40 s ahead/,
  );
  await assert.rejects(nereid.getAudit({ epoch: 'next' }), /the ledger was at block 21 before/);
  await assert.rejects(nereid.getAudit({ epoch: 19n }), /epoch is 20, expected 19/);
  assert.deepEqual((await nereid.getAudit({ epoch: 20n })).unverifiedZones, [2]);
});
