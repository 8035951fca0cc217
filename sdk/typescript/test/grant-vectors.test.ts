// The vectors of grants and version 2 transfers, which the Java verifier also passes.
import { bytesToHex, hexToBytes } from '@noble/hashes/utils.js';
import assert from 'node:assert/strict';
import { test } from 'node:test';
import {
  type BlockEntry,
  decode,
  DeviceAuthorization,
  encode,
  Genesis,
  type Json,
  parseAddress,
  Receipt,
  SigningKey,
  VerificationError,
  Verifier,
} from '../src/index.js';
import { DEBIT_CHAIN } from '../src/client/entries.js';
import { GrantEvidence, Inclusion, StateOpening } from '../src/protocol/channel-types.js';
import { computeGrantId } from '../src/protocol/grant-rules.js';
import {
  GrantRevocation,
  GrantRevocationTerms,
  GrantTerms,
  PolicyOrder,
  PolicyTerms,
} from '../src/protocol/grant-types.js';
import { computeTransferId, hashState } from '../src/protocol/hashes.js';
import { encodeMessage, hashMessage, Tag } from '../src/protocol/messages.js';
import { buildTransfer, Revocation, signTransfer } from '../src/protocol/signing.js';
import { verifyAuthorization } from '../src/wallet/devices.js';
import { listMutations, readJson } from './support/fixtures.js';

type OrderName = 'grant_revocation' | 'key_revocation' | 'policy_order';

const vectors = readJson('test-vectors/grants.json') as Record<
  'genesis' | 'device_authorization' | 'grant_evidence' | OrderName | `${OrderName}_inclusion`,
  Json
> &
  Record<
    | 'owner_seed'
    | 'device_seed'
    | 'grant_message'
    | 'grant_id'
    | 'policy_hash'
    | 'compact_page_of_valid_cases',
    string
  > & {
    cases: { name: string; valid: boolean; id: string; opening: Json; receipt: Json; encoding: string }[];
  };
const verifier = new Verifier(Genesis.fromJson(vectors.genesis));
const deviceKey = SigningKey.fromSeed(vectors.device_seed);

for (const vector of vectors.cases) {
  test(`the verifier ${vector.valid ? 'accepts' : 'rejects'} ${vector.name}`, async () => {
    const receipt = Receipt.fromJson(vector.receipt);
    const { terms } = receipt.debit.transfer;
    assert.equal(computeTransferId(terms), vector.id);
    assert.equal(hashState(terms, StateOpening.fromJson(vector.opening)), terms.nextStateHash);
    assert.equal(bytesToHex(encode(Receipt, receipt)), vector.encoding);
    assert.deepEqual(Receipt.toJson(decode(Receipt, hexToBytes(vector.encoding))), vector.receipt);
    const result = verifier.verifyReceipt(receipt);
    await (vector.valid ? assert.doesNotReject(result) : assert.rejects(result, VerificationError));
  });
}

test("signs the same bytes of a grant, its revocation and a device's transfer", async () => {
  const ownerKey = SigningKey.fromSeed(vectors.owner_seed);
  const { grant } = DeviceAuthorization.fromJson(vectors.device_authorization);
  const revocation = GrantRevocation.fromJson(vectors.grant_revocation);
  const { transfer } = Receipt.fromJson(vectors.cases[0]?.receipt).debit;
  const { totals, salt } = StateOpening.fromJson(vectors.cases[0]?.opening);

  assert.equal(bytesToHex(encodeMessage(Tag.GRANT, GrantTerms, grant.terms)), vectors.grant_message);
  assert.equal(computeGrantId(grant.terms), vectors.grant_id);
  assert.equal(
    await ownerKey.sign(encodeMessage(Tag.GRANT_REVOCATION, GrantRevocationTerms, revocation.terms)),
    revocation.signature,
  );
  assert.deepEqual(
    (await signTransfer(deviceKey, buildTransfer(transfer.terms, totals, salt), { grant })).transfer,
    transfer,
  );
});

test("accepts a grant's evidence and an authorization, and no change of their grant", async () => {
  await verifier.verifyGrant(GrantEvidence.fromJson(vectors.grant_evidence));
  const verify = async (json: Json) =>
    verifyAuthorization(DeviceAuthorization.fromJson(json), verifier.networkId, deviceKey.publicKey);
  await verify(vectors.device_authorization);
  for (const [path, json] of listMutations(vectors.grant_evidence))
    await assert.rejects(async () => verifier.verifyGrant(GrantEvidence.fromJson(json)), path);
  for (const [path, json] of listMutations(vectors.device_authorization))
    await assert.rejects(verify(json), path);
});

test('accepts the proof of each order, and no change of either', async () => {
  const policy = PolicyOrder.fromJson(vectors.policy_order).terms;
  assert.equal(hashMessage(Tag.POLICY_ORDER, PolicyTerms, policy), vectors.policy_hash);
  const parsers: [OrderName, number, (json: Json) => BlockEntry][] = [
    [
      'grant_revocation',
      0,
      (json) => ({ type: 'grant_revoked', revocation: GrantRevocation.fromJson(json) }),
    ],
    ['key_revocation', 0, (json) => ({ type: 'delegate_revoked', revocation: Revocation.fromJson(json) })],
    [
      'policy_order',
      parseAddress(policy.channel).zone,
      (json) => ({ type: 'policy_set', order: PolicyOrder.fromJson(json) }),
    ],
  ];
  for (const [name, zone, parseEntry] of parsers) {
    const [order, proof] = [vectors[name], vectors[`${name}_inclusion`]];
    const verify = async (orderJson: Json, proofJson: Json) =>
      verifier.verifyEntry(zone, parseEntry(orderJson), Inclusion.fromJson(proofJson));
    await verify(order, proof);
    for (const [path, json] of listMutations(order)) await assert.rejects(verify(json, proof), name + path);
    for (const [path, json] of listMutations(proof)) await assert.rejects(verify(order, json), name + path);
  }
});

test('expands a compact page with grants and splits', () => {
  const { records } = DEBIT_CHAIN.decodePage(hexToBytes(vectors.compact_page_of_valid_cases));
  assert.deepEqual(
    records.map(({ state, credit }) => credit && Receipt.toJson({ debit: state.debit, credit })),
    vectors.cases.filter(({ valid }) => valid).map(({ receipt }) => receipt),
  );
});
