import assert from 'node:assert/strict';
import { test } from 'node:test';
import { bytesToHex, concatBytes, hexToBytes } from '@noble/hashes/utils.js';
import { int128 } from '../src/encoding/primitives.js';
import {
  decode,
  Delegation,
  encode,
  formatAddress,
  Genesis,
  InputError,
  parseAddress,
  Receipt,
  SigningKey,
  Transfer,
} from '../src/index.js';
import { Submission } from '../src/protocol/channel-types.js';
import { Claim } from '../src/protocol/claims.js';
import { computeNetworkId, computeTransferId, hashBooks, hashInitialState } from '../src/protocol/hashes.js';
import { DepositClaim } from '../src/protocol/ledger-types.js';
import {
  buildTransfer,
  computeDepositId,
  ReadRequest,
  Revocation,
  signDatedOrder,
  signDelegation,
  signReadRequest,
  signRevocation,
  signTransfer,
} from '../src/protocol/signing.js';
import { vectors } from './support/fixtures.js';

const senderKey = SigningKey.fromSeed(vectors.sender_seed as string);
const recipientKey = SigningKey.fromSeed(vectors.recipient_seed as string);
const submission = Submission.fromJson(vectors.submission);
const { terms } = submission.transfer;

test('identifiers match the vectors', () => {
  const link = { sentCount: 0n, sentAmount: 0n, receivedCount: 0n, receivedAmount: 0n };
  assert.equal(computeNetworkId(Genesis.fromJson(vectors.genesis)), vectors.network_id);
  assert.equal(formatAddress(0, senderKey.publicKey), terms.sender);
  assert.equal(formatAddress(1, recipientKey.publicKey), terms.recipient);
  assert.equal(hashInitialState(terms.networkId, terms.sender), terms.priorStateHash);
  assert.equal(bytesToHex(encode(Transfer, terms)), vectors.transfer_message);
  assert.equal(computeTransferId(terms), vectors.transfer_id);
  assert.equal(
    hashBooks({ titlesTotal: 0n, exitPayoutsSeen: 0n, ledger: link, peers: [link, link] }),
    vectors.empty_books_hash,
  );
});

test('signed messages match the vectors', async () => {
  const { totals, salt } = submission.opening;
  assert.deepEqual(
    Submission.toJson(await signTransfer(senderKey, buildTransfer(terms, totals, salt))),
    vectors.submission,
  );

  const request = ReadRequest.fromJson(vectors.read_request);
  const delegation = Delegation.fromJson(vectors.delegation);
  assert.equal(await signReadRequest(senderKey, request), vectors.owner_authorization);
  assert.deepEqual(await signDelegation(senderKey, delegation.terms), delegation);
  assert.equal(await signReadRequest(recipientKey, request, delegation), vectors.delegate_authorization);
  const revocation = Revocation.fromJson(vectors.revocation);
  assert.deepEqual(await signRevocation(senderKey, revocation.terms), revocation);

  const { order } = DepositClaim.fromJson(vectors.deposit_claim);
  assert.equal(computeDepositId(order), vectors.deposit_id);
  const signature = await signDatedOrder(senderKey, computeDepositId(order), 7n);
  assert.deepEqual(
    Claim.toJson({ type: 'expiring', signedAt: 7n, claim: { type: 'deposit', order, signature } }),
    { type: 'expiring', ...(vectors.expiring_deposit_claim as object) },
  );
});

test('a receipt converts between JSON and binary', () => {
  assert.equal(bytesToHex(encode(Receipt, Receipt.fromJson(vectors.receipt))), vectors.receipt_bytes);
  assert.deepEqual(
    Receipt.toJson(decode(Receipt, hexToBytes(vectors.receipt_bytes as string))),
    vectors.receipt,
  );
});

test('the decoder rejects every truncation, and trailing bytes', () => {
  const bytes = hexToBytes(vectors.receipt_bytes as string);
  for (let length = 0; length < bytes.length; length++) {
    assert.throws(() => decode(Receipt, bytes.subarray(0, length)), InputError);
  }
  assert.throws(() => decode(Receipt, concatBytes(bytes, Uint8Array.of(0))), /1 trailing bytes/);
});

test("Int128 is two's complement", () => {
  assert.equal(bytesToHex(encode(int128, -2n)), `${'ff'.repeat(15)}fe`);
  for (const value of [-(2n ** 127n), -1n, 2n ** 64n, 2n ** 127n - 1n]) {
    assert.equal(decode(int128, encode(int128, value)), value);
  }
});

test('an invalid field is rejected with its name and value', () => {
  const scenarios: [object, RegExp][] = [
    [{ amount: 1250 }, /^InputError: amount: .* got 1250$/],
    [{ amount: 0n }, /amount: .* got 0$/],
    [{ amount: 2n ** 63n }, /amount: .* got 9223372036854775808$/],
    [{ reference: 'é'.repeat(65) }, /reference: expected at most 128 bytes/],
    [{ reference: '\ud800' }, /reference: expected well-formed text/],
    [{ recipient: terms.recipient.replace('aaa2', 'aaa3') }, /recipient: .* valid checksum/],
    [{ priorStateHash: 'ab' }, /prior_state_hash: expected 64 hexadecimal digits, got "ab"/],
  ];
  for (const [change, expected] of scenarios)
    assert.throws(() => encode(Transfer, { ...terms, ...change }), expected);
  assert.throws(() => Receipt.fromJson({ debit: { transfer: [] } }), /debit\.transfer: expected an object/);
});

test('an address is read in either letter case', () => {
  assert.deepEqual(parseAddress(terms.recipient.toUpperCase()), {
    address: terms.recipient,
    zone: 1,
    publicKey: recipientKey.publicKey,
  });
});
