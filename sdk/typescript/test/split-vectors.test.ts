// The vectors of splits and their invoices, which the Java SDK also passes.
import { base64urlnopad } from '@scure/base';
import assert from 'node:assert/strict';
import { test } from 'node:test';
import {
  formatAddress,
  Genesis,
  getInvoiceSplit,
  hashSplit,
  type Json,
  LEDGER_ZONE,
  SigningKey,
  Split,
  type SplitPart,
  SplitReceipt,
  VerificationError,
  Verifier,
} from '../src/index.js';
import { parseInvoice, signInvoice } from '../src/merchant/invoice.js';
import { Submission } from '../src/protocol/channel-types.js';
import { buildTransfer, signTransfer } from '../src/protocol/signing.js';
import { listMemberTerms } from '../src/protocol/split.js';
import { readJson } from './support/fixtures.js';

const vectors = readJson('test-vectors/splits.json') as Record<'genesis' | 'split', Json> &
  Record<'invoice_uri' | 'merchant_seed' | 'payer_seed' | 'split_hash', string> & {
    members: Json[];
    cases: { name: string; valid: boolean; proof: Json }[];
  };
const verifier = new Verifier(Genesis.fromJson(vectors.genesis));
const merchantKey = SigningKey.fromSeed(vectors.merchant_seed);
const invoice = await parseInvoice(vectors.invoice_uri, verifier.networkId);

for (const { name, valid, proof } of vectors.cases) {
  test(`the verifier of a split ${valid ? 'accepts' : 'rejects'} ${name}`, async () => {
    const result = verifier.verifySplitReceipt(SplitReceipt.fromJson(proof));
    await (valid ? assert.doesNotReject(result) : assert.rejects(result, VerificationError));
  });
}

test('signs the same bytes of an invoice and of the transfers that pay it', async () => {
  const split = getInvoiceSplit(invoice) ?? assert.fail();
  assert.equal((await signInvoice(merchantKey, invoice)).uri, vectors.invoice_uri);
  assert.deepEqual(Split.toJson(split), vectors.split);
  assert.equal(hashSplit(split), vectors.split_hash);
  for (const [index, member] of listMemberTerms(split).entries()) {
    const { transfer, opening } = Submission.fromJson(vectors.members[index]);
    const unsigned = buildTransfer({ ...transfer.terms, ...member }, opening.totals, opening.salt);
    const submission = await signTransfer(SigningKey.fromSeed(vectors.payer_seed), unsigned);
    assert.deepEqual(Submission.toJson(submission), vectors.members[index]);
  }
});

test('rejects a signed invoice whose shares are invalid, and parses the largest valid one', async () => {
  const parseShares = async (shares: SplitPart[], terms = invoice) =>
    parseInvoice((await signInvoice(merchantKey, { ...terms, shares })).uri, verifier.networkId);
  const share = { recipient: invoice.shares?.[0]?.recipient ?? assert.fail(), amount: 1n };
  const cases: [SplitPart[], RegExp][] = [
    [[], /expected 1 to 15 shares, got 0/],
    [Array<SplitPart>(16).fill(share), /got 16/],
    [[{ ...share, amount: invoice.amount }], /is not below the amount/],
    [[{ ...share, recipient: invoice.merchant }], /shares\.0\.recipient: .* is the payee/],
    [[{ ...share, recipient: formatAddress(LEDGER_ZONE, merchantKey.publicKey) }], /ledger account/],
  ];
  for (const [shares, message] of cases) await assert.rejects(parseShares(shares), message);
  const longest = { ...invoice, reference: 'r'.repeat(128), description: 'd'.repeat(256) };
  assert.equal((await parseShares(Array<SplitPart>(15).fill(share), longest)).shares?.length, 15);

  const [prefix, payload = ''] = (
    await signInvoice(merchantKey, { ...invoice, shares: undefined })
  ).uri.split('/');
  const bytes = base64urlnopad.decode(payload);
  const withoutShares = Uint8Array.of(2, ...bytes.subarray(1, -64), 0, ...bytes.subarray(-64));
  await assert.rejects(
    parseInvoice(`${prefix}/${base64urlnopad.encode(withoutShares)}`, verifier.networkId),
    /version 1 without shares/,
  );
});
