import assert from 'node:assert/strict';
import { test } from 'node:test';
import {
  AuditProof,
  CreditRecord,
  Genesis,
  InputError,
  type Json,
  type LedgerHead,
  Receipt,
  Refusal,
  SigningKey,
  StateRecord,
  TitleProof,
  VerificationError,
  Verifier,
} from '../src/index.js';
import { checkAuditTerms } from '../src/protocol/audit.js';
import { SignedTransfer } from '../src/protocol/channel-types.js';
import { LedgerHeader, LedgerSummary, type ZoneAccount } from '../src/protocol/ledger-types.js';
import { encodeMessage, hashMessage, Tag } from '../src/protocol/messages.js';
import { ZoneKeys } from '../src/protocol/zone-keys.js';
import { evidenceVectors, listMutations, recorded, vectors } from './support/fixtures.js';

const vectorVerifier = new Verifier(Genesis.fromJson(vectors.genesis));
const recordedVerifier = new Verifier(Genesis.fromJson(recorded.genesis));
const refusedTransfer = SignedTransfer.fromJson(vectors.refused_transfer).terms;

const scenarios: [string, Json | undefined, (json: unknown) => Promise<unknown>][] = [
  ['a receipt', vectors.receipt, (json) => vectorVerifier.verifyReceipt(Receipt.fromJson(json))],
  [
    'a state record',
    vectors.state_record,
    (json) => vectorVerifier.verifyStateRecord(StateRecord.fromJson(json)),
  ],
  [
    'a credit record',
    vectors.credit_record,
    (json) => vectorVerifier.verifyCreditRecord(CreditRecord.fromJson(json)),
  ],
  [
    'a refusal',
    vectors.refused_outcome,
    (json) => vectorVerifier.verifyRefusal(refusedTransfer, Refusal.fromJson(json)),
  ],
  [
    'a title proof',
    evidenceVectors.cases.find(({ type, valid }) => type === 'title_proof' && valid)?.evidence,
    (json) => vectorVerifier.verifyTitleProof(TitleProof.fromJson(json)),
  ],
  ['an audit', recorded.audit, (json) => recordedVerifier.verifyAudit(AuditProof.fromJson(json))],
];

for (const [name, json, verifyJson] of scenarios) {
  test(`${name} verifies, and fails if any field is changed`, async () => {
    await verifyJson(json);
    for (const [path, mutated] of listMutations(json)) {
      await assert.rejects(
        async () => verifyJson(mutated),
        (error) => error instanceof VerificationError || error instanceof InputError,
        path,
      );
    }
  });
}

test('valid evidence does not prove another claim', async () => {
  const receipt = Receipt.fromJson(vectors.receipt);
  const refusal = Refusal.fromJson(vectors.refused_outcome);
  const stateRecord = StateRecord.fromJson(vectors.state_record);
  const longPath = { ...refusal.inclusion, path: [...refusal.inclusion.path, refusedTransfer.networkId] };
  const checks = [
    () => recordedVerifier.verifyReceipt(receipt),
    () => vectorVerifier.verifyRefusal(receipt.debit.transfer.terms, refusal),
    () => vectorVerifier.verifyRefusal(refusedTransfer, { ...refusal, reason: 'expired' }),
    () => vectorVerifier.verifyRefusal(refusedTransfer, { ...refusal, inclusion: longPath }),
    () => vectorVerifier.verifyStateRecord({ ...stateRecord, credit: undefined }),
    () => vectorVerifier.verifyStateRecord({ ...stateRecord, credit: undefined, status: 'withdrawal' }),
    () =>
      vectorVerifier.verifyCreditRecord({
        ...CreditRecord.fromJson(vectors.credit_record),
        debit: undefined,
      }),
  ];
  for (const check of checks) await assert.rejects(check, VerificationError);
});

test('the audit arithmetic rejects inconsistent terms even if they are signed', () => {
  const checkedFields =
    /^\/(ledger\/summary|zones)\/.*(pool|slice|_total|_paid|_seen|sum|_amount|received_count)$/;
  const mutations = [...listMutations(recorded.audit)].filter(([path]) => checkedFields.test(path));
  assert.ok(mutations.length > 30);
  for (const [path, mutated] of mutations) {
    // The ledger's summary has no count of deposits to compare with.
    if (path.endsWith('ledger/received_count')) continue;
    assert.throws(() => checkAuditTerms(AuditProof.fromJson(mutated), 2), VerificationError, path);
  }
});

test("a partial audit accepts a zone's latest block, but not the omission of its books", async () => {
  const proof = AuditProof.fromJson(recorded.audit);
  const [first] = proof.zones;
  assert.ok(first?.position.type === 'checkpoint');
  const { block, checkpoint } = first.position.evidence;
  const verifyWithPosition = (position: AuditProof['zones'][number]['position']) =>
    recordedVerifier.verifyPartialAudit({ ...proof, zones: proof.zones.with(0, { ...first, position }) });

  const result = await verifyWithPosition({ type: 'latest_block', block, books: checkpoint.books });
  assert.deepEqual(
    result.zones.map((zone) => zone.hasCheckpoint),
    [false, true],
  );
  await assert.rejects(verifyWithPosition({ type: 'no_block' }), /below its books_height/);
});

test("a rotation's cut divides the heights between two keys", async () => {
  const ledgerKey = SigningKey.generate();
  const genesis = { ...Genesis.fromJson(recorded.genesis), ledgerKey: ledgerKey.publicKey };
  const { signedHeader, summary: original } = AuditProof.fromJson(recorded.audit).ledger;
  const account = original.zones[0] as ZoneAccount;
  const newKey = {
    key: SigningKey.generate().publicKey,
    cutHeight: 10n,
    cutHash: '00'.repeat(32),
    retired: false,
  };
  const summary = {
    ...original,
    zones: original.zones.with(0, { ...account, keys: [...account.keys, newKey] }),
  };
  const zoneKeys: ZoneKeys = new ZoneKeys(genesis, async (): Promise<LedgerHead> => {
    const header = {
      ...signedHeader.header,
      networkId: zoneKeys.networkId,
      summaryHash: hashMessage(Tag.LEDGER_SUMMARY, LedgerSummary, summary),
    };
    return {
      summary,
      signedHeader: {
        header,
        signature: await ledgerKey.sign(encodeMessage(Tag.LEDGER_HEADER, LedgerHeader, header)),
      },
    };
  });
  const { header } = Receipt.fromJson(vectors.receipt).debit.inclusion.block;
  const findKey = (generation: number, height: bigint) => zoneKeys.findKey({ ...header, generation, height });

  await assert.rejects(findKey(0, 11n), /not valid at height 11/);
  assert.equal(await findKey(0, 10n), genesis.zones[0]?.key);
  assert.equal(await findKey(1, 11n), newKey.key);
  await assert.rejects(findKey(1, 10n), /not valid at height 10/);
  await assert.rejects(findKey(2, 12n), /no known key of generation 2/);
});
