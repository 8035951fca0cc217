import assert from 'node:assert/strict';
import { test } from 'node:test';
import type { PaymentResult, Wallet } from '@nereid/sdk';
import { PaymentTracker } from '../src/wallet/payment-tracker.js';

test('an unanswered payment does not take the outcome of an earlier amount for its own', async (context) => {
  context.mock.timers.enable({ apis: ['setTimeout'] });
  const terms = { recipient: 'nrd1', reference: 'rent', amount: 400n };
  const wallet = {
    listUnresolvedPayments: () => [],
    getPayment: () => Promise.resolve({ ...terms, amount: 4000n, status: 'final', duplicate: true }),
  };
  const tracker = new PaymentTracker(wallet as unknown as Wallet, {
    getItem: () => null,
    setItem: () => undefined,
  });
  await tracker.trackPayment(terms, () => Promise.resolve({ ...terms, status: 'unknown' } as PaymentResult));

  while (tracker.listPayments()[0]?.outcome.status === 'unknown') {
    context.mock.timers.tick(1000);
    await new Promise(setImmediate);
  }

  const [payment] = tracker.listPayments();
  assert.equal(payment?.amount, 4000n);
  assert.ok('duplicate' in payment.outcome && payment.outcome.duplicate);
});
