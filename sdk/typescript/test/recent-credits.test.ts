import assert from 'node:assert/strict';
import { test } from 'node:test';
import { CreditRecord } from '../src/index.js';
import { MAX_CREDIT_COUNT, RecentCredits } from '../src/wallet/recent-credits.js';
import { expectFailure } from './support/expected-failure.js';
import { vectors } from './support/fixtures.js';

/** Returns how many of `count` consecutive credits above the books a wallet retains. */
function countRetained(count: number): number {
  const record = CreditRecord.fromJson(vectors.credit_record);
  const { state } = record.credit;
  const credits = new RecentCredits();
  credits.addRecords(
    Array.from({ length: count }, (_, index) => ({
      ...record,
      credit: {
        ...record.credit,
        state: { ...state, opening: { ...state.opening, creditSequence: BigInt(index + 1) } },
      },
    })),
  );
  return credits.splitAtBooks().later.length;
}

test('every credit above the books is retained, up to the limit', () =>
  assert.equal(countRetained(MAX_CREDIT_COUNT), MAX_CREDIT_COUNT));

test('every credit above the books is retained, beyond the limit', () =>
  expectFailure('journal/bug-balance-stores-too-few-credits.md', () =>
    assert.equal(countRetained(MAX_CREDIT_COUNT + 1), MAX_CREDIT_COUNT + 1),
  ));
