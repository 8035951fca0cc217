// While a zone's key is retired and has no successor yet, only a later ledger head confirms its newest blocks.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import {
  CreditRecord,
  type Json,
  LedgerHead,
  SigningKey,
  TimeoutError,
  VerificationError,
} from '../src/index.js';
import { LedgerHeader } from '../src/protocol/ledger-types.js';
import { encodeMessage, Tag } from '../src/protocol/messages.js';
import { signDelegation } from '../src/protocol/signing.js';
import { createClient, createCreditPage, createStream, findEvidence } from './support/fake-network.js';
import { evidenceVectors } from './support/fixtures.js';

const creditJson = findEvidence('a credit at recipient_live');
const record = CreditRecord.fromJson(creditJson);
const { channel, opening } = record.credit.state;
const from = opening.creditSequence;

/** Returns the vectors' head `name`, signed again one block later. */
async function createLaterHead(name: string): Promise<Json> {
  const { signedHeader, summary } = LedgerHead.fromJson(evidenceVectors.heads[name]);
  const header = { ...signedHeader.header, height: signedHeader.header.height + 1n };
  const ledgerKey = SigningKey.fromSeed('0000000000000005'.repeat(4));
  const signature = await ledgerKey.sign(encodeMessage(Tag.LEDGER_HEADER, LedgerHeader, header));
  return LedgerHead.toJson({ signedHeader: { header, signature }, summary });
}

/** The ledger serves the retirement for four requests, and `laterHeadName` from then on. */
async function openCredits(laterHeadName: string, { isStreamed = false } = {}) {
  const laterHead = await createLaterHead(laterHeadName);
  let headCount = 0;
  let hasStreamed = false;
  const nereid = createClient(({ pathname }) => {
    if (pathname === '/v1/ledger/head')
      return Response.json(headCount++ < 4 ? evidenceVectors.heads.recipient_retired_above_books : laterHead);
    if (!pathname.endsWith('/stream')) return createCreditPage(isStreamed && !hasStreamed ? [] : [record]);
    hasStreamed = true;
    return createStream(creditJson);
  });
  await nereid.ledger.getHead();
  const key = SigningKey.generate();
  const terms = { networkId: nereid.networkId, channel, delegate: key.publicKey, expiresAt: 1n };
  const delegation = await signDelegation(key, terms);
  return nereid.getChannel({ key, delegation }).credits;
}

test('a page waits for the rebuild that confirms a retired key', async () => {
  const credits = await openCredits('recipient_rebuilt_above');
  assert.deepEqual((await credits.getPage({ from })).entries[0]?.record, record);
});

test('a stream outlasts the retirement of a key', async () => {
  const stream = (await openCredits('recipient_rebuilt_above', { isStreamed: true })).stream({ from });
  assert.equal((await stream.next()).value?.sequence, from);
  await stream.return();
});

test('a credit that the rebuild omits is rejected', async () => {
  const credits = await openCredits('recipient_rebuilt_below');
  await assert.rejects(credits.getPage({ from }), {
    constructor: VerificationError,
    message: /not valid at height/,
  });
});

test('a read times out, and returns nothing, while the key stays retired', async () => {
  const credits = await openCredits('recipient_retired_above_books');
  await assert.rejects(credits.getPage({ from, timeoutMillis: 700 }), TimeoutError);
});
