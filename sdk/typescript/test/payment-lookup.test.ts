import assert from 'node:assert/strict';
import { test } from 'node:test';
import { formatAddress } from '../src/encoding/address.js';
import { PaidKeys } from '../src/wallet/paid-keys.js';
import { PaymentLookup } from '../src/wallet/payment-lookup.js';

const payment = { recipient: formatAddress(1, '11'.repeat(32)), reference: 'rent' };
const debit = { ...payment, sequence: 1n };

/** The zone signs `debit` and then exits the channel, after it has answered `staleCount` reads of each kind. */
function readHead(staleCount: number) {
  let evidenceCount = 0;
  let pageCount = 0;
  const state = { state: { debit: { transfer: { terms: { sequence: 1n } } } } };
  const channel = {
    getView: () => Promise.resolve({ sequence: 1n, exiting: true }),
    getEvidence: () => Promise.resolve(evidenceCount++ < staleCount ? {} : { state }),
    debits: {
      getPage: () =>
        Promise.resolve(
          pageCount++ < staleCount
            ? { entries: [], headSequence: 0n }
            : { entries: [debit], headSequence: 1n },
        ),
    },
  };
  const wallet = {
    sequence: 0n,
    paidKeys: new PaidKeys(),
    attempts: { abandonExpired: () => undefined, list: () => [] },
    acceptExit: () => undefined,
    save: () => undefined,
  };
  const otherChannels = { findDebits: () => Promise.resolve([]) };
  const lookup = new PaymentLookup(
    channel as never,
    wallet as never,
    {} as never,
    otherChannels as never,
    () => Promise.resolve(),
  );
  return lookup.readHead([payment], new AbortController().signal);
}

test('a lookup finds a debit that was signed between its evidence and its view', async () => {
  assert.deepEqual((await readHead(1)).debits, [debit]);
});

test('a lookup fails if the evidence stays older than the view', async () => {
  await assert.rejects(readHead(2), /evidence ends at sequence 0, but its view at 1/);
});
