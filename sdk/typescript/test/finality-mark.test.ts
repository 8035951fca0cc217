import assert from 'node:assert/strict';
import { test } from 'node:test';
import { encodeVersioned } from '../src/encoding/codec.js';
import { type Fetch, Nereid, SigningKey, StateRecord } from '../src/index.js';
import { StatePage } from '../src/protocol/api-types.js';
import { describeDebit } from '../src/wallet/payment.js';
import { createStream } from './support/fake-network.js';
import { vectors } from './support/fixtures.js';

const record: StateRecord = { state: StateRecord.fromJson(vectors.state_record).state, status: 'pending' };
const { sequence } = record.state.debit.transfer.terms;

const createPage = (records: StateRecord[], headers: Record<string, string> = {}): Response =>
  new Response(encodeVersioned(StatePage, { records, headSequence: records.length > 0 ? sequence : 0n }), {
    headers,
  });

function openDebits(respond: (url: string) => Response) {
  const topology = {
    nodes: ['ledger', 'watchtower-0'].map((name) => ({ name, url: `http://${name}` })),
    zone_watchtowers: [['watchtower-0'], ['watchtower-0']],
    gateways: [{ url: 'http://gateway', stream_url: 'http://streams' }],
  };
  const fetch: Fetch = (url) => Promise.resolve(respond(url));
  const key = SigningKey.fromSeed(vectors.sender_seed as string);
  return new Nereid({ genesis: vectors.genesis, topology }, { fetch }).getChannel({ key, zone: 0 }).debits;
}

for (const isMarked of [true, false]) {
  test(`a page's pending debit has isFinalityUnknown ${isMarked}, as its node says`, async () => {
    const debits = openDebits(() => createPage([record], isMarked ? { 'nereid-finality': 'unknown' } : {}));
    const [debit] = (await debits.getPage({ from: sequence })).entries;
    assert.equal(debit?.isFinalityUnknown, isMarked);
    const payment = describeDebit(debit);
    assert.equal(payment.status === 'pending' && payment.isFinalityUnknown, isMarked);
  });

  test(`a stream's pending debit has isFinalityUnknown ${isMarked}, as its node says`, async () => {
    const line = Object.assign({}, StateRecord.toJson(record), isMarked ? { finality_unknown: true } : {});
    const debits = openDebits((url) => (url.includes('/stream?') ? createStream(line) : createPage([])));
    const stream = debits.stream({ from: sequence });
    assert.equal((await stream.next()).value?.isFinalityUnknown, isMarked);
    await stream.return();
  });
}
