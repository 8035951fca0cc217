import assert from 'node:assert/strict';
import { test } from 'node:test';
import { formatAddress, SigningKey } from '@nereid/sdk';
import { formatReturnUrl, parseOffer } from '../src/model/offer.js';

const recipient = formatAddress(1, SigningKey.generate().publicKey);
const fields = {
  kind: 'mandate',
  recipient,
  amount: '900',
  label: 'club',
  lifetime_seconds: '60',
  period_seconds: '5',
};
const parseFields = (changes: Record<string, string>) =>
  parseOffer(new URLSearchParams({ ...fields, ...changes }));

test("an offer has the link's terms, and returns the evidence in the fragment", () => {
  const { params, returnUrl } = parseFields({ return_url: 'https://shop.test/a?b#id=7' });

  assert.deepEqual(params, {
    recipient,
    label: 'club',
    expiresInMillis: 60_000,
    periodLimit: 900n,
    periodMillis: 5000,
  });
  assert.equal(
    formatReturnUrl(returnUrl ?? assert.fail(), { a: '&' }),
    'https://shop.test/a?b#id=7&grant=%7B%22a%22%3A%22%26%22%7D',
  );
});

test('an invalid field of an offer is named', () => {
  const invalidFields = {
    kind: 'device',
    amount: '9.00',
    label: '',
    lifetime_seconds: '-1',
    period_seconds: '0',
    return_url: 'javascript:alert(1)',
  };
  for (const [field, value] of Object.entries(invalidFields))
    assert.throws(() => parseFields({ [field]: value }), { field });
});
