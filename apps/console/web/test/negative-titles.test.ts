import assert from 'node:assert/strict';
import { test } from 'node:test';
import { describeNegativeTitles } from '../src/model/negative-titles.js';

test('negative titles are explained with the amount that the other owners are still owed', () => {
  // In zone 1, an exit was paid a delivery of 25.00, and another owner holds 10.00.
  const zones = [
    { titles: 0n, uncreditedDeposits: 700n },
    { titles: -1500n, uncreditedDeposits: 2500n },
  ];
  const texts = describeNegativeTitles(zones, { code: 'USD', decimals: 2 });
  assert.equal(texts.length, 1);
  assert.match(texts.join(), /zone 1 .* 25\.00.USD under .* owed 10\.00.USD/);
});
