import assert from 'node:assert/strict';
import { test } from 'node:test';
import { formatAddress } from '../src/encoding/address.js';
import { PaidKeys } from '../src/wallet/paid-keys.js';
import { estimateZoneTime } from '../src/wallet/zone-time.js';

test('the zone time is known only while the uptime and the wall clock agree', () => {
  const sample = { zoneTime: 1_000_000n, uptimeMillis: 50_000n };
  const day = 86_400_000;
  for (const [name, uptime, wallTime, expected] of [
    ['agreement', 60_000, 1_011_000, 1_010_000],
    ['a wall clock that is a little behind', 60_000, 1_009_000, 1_009_000],
    ['a step forward', 60_000, 4_610_000, undefined],
    ['a reboot', 40_000, 990_000, undefined],
    ['an old sample', 60_000 + day, 1_010_000 + day, undefined],
  ] as const)
    assert.equal(estimateZoneTime(sample, uptime, wallTime), expected, name);
});

test('the digests exclude a reference only in a chain that they cover without a gap', () => {
  const recipient = formatAddress(1, '11'.repeat(32));
  const keys = new PaidKeys();
  const isExcluded = (reference: string, head: bigint) => keys.excludes({ recipient, reference }, head);
  keys.addDebit({ recipient, reference: 'Ma\u0308rz', sequence: 1n });
  keys.addDebit({ recipient, reference: 'rent', sequence: 3n });
  assert.deepEqual(
    [isExcluded('M\u00e4rz', 1n), isExcluded('tea', 1n), isExcluded('tea', 2n), isExcluded('tea', 3n)],
    [false, true, false, false],
  );
  keys.addDebit({ recipient, reference: 'late', sequence: 2049n });
  assert.equal(keys.digests, '');
});
