import assert from 'node:assert/strict';
import { test } from 'node:test';
import type { ChannelView } from '../src/protocol/api-types.js';
import type { Submission } from '../src/protocol/channel-types.js';
import { Attempt, Attempts } from '../src/wallet/attempts.js';

for (const [exiting, sequence, expectedState] of [
  [true, 1n, 'abandoned'],
  [true, 2n, 'sent'],
  [false, 1n, 'sent'],
] as const) {
  test(`the unexpired transfer 2 is ${expectedState} at sequence ${sequence} with exiting ${exiting}`, () => {
    const terms = { sequence: 2n, expiresAt: 20_000n, recipient: 'shop', reference: 'rent' };
    const attempt = new Attempt({ transfer: { terms } } as unknown as Submission, 'sent');
    const attempts = new Attempts();
    attempts.add(attempt);

    attempts.abandonExpired({ sequence, zoneTime: 0n, exiting, creditSequence: 1n } as ChannelView);

    assert.equal(attempt.state, expectedState);
  });
}
