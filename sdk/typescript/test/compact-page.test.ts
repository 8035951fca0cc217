import assert from 'node:assert/strict';
import { test } from 'node:test';
import { encodeHex } from '../src/encoding/bytes.js';
import { decodeVersioned } from '../src/encoding/codec.js';
import { InputError } from '../src/errors.js';
import { StatePage } from '../src/protocol/api-types.js';
import { expandCreditPage, expandStatePage } from '../src/protocol/compact-page.js';
import { readJson } from './support/fixtures.js';

const { cases } = readJson('test-vectors/pages.json') as {
  cases: { name: string; chain: 'states' | 'credits'; canonical: string; compact: string }[];
};
const expanders = { states: expandStatePage, credits: expandCreditPage };

for (const { name, chain, canonical, compact } of cases) {
  test(`the compact page with ${name} expands to the canonical one`, () => {
    assert.equal(encodeHex(expanders[chain](Buffer.from(compact, 'hex'))), `01${canonical}`);
  });

  test(`each prefix of the compact page with ${name} is rejected`, () => {
    const bytes = Buffer.from(compact, 'hex');
    for (let length = 1; length < bytes.length; length++) {
      assert.throws(() => expanders[chain](bytes.subarray(0, length)), InputError);
    }
  });
}

test('a reference to a later value is rejected', () => {
  assert.throws(
    () => expandStatePage(Buffer.from('02010102010107', 'hex')),
    /earlier value of 32 bytes, got 7/,
  );
});

test('trailing bytes of a compact page are rejected', () => {
  assert.throws(
    () => decodeVersioned(StatePage, expandStatePage(Buffer.from('02000000', 'hex'))),
    /1 trailing/,
  );
});
