// The audit's arithmetic, on cuts that no recorded proof contains. Signatures are not checked here.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { AuditProof, type AuditResult } from '../src/index.js';
import { checkAuditTerms } from '../src/protocol/audit.js';
import { recorded } from './support/fixtures.js';

type Mutable<T> = { -readonly [K in keyof T]: Mutable<T[K]> };

/**
 * Returns a mutable copy of the recorded proof. Zone 0 has titles of 1,007,750, and zone 1 of 2,150.
 * Nothing is in flight.
 */
function createCut() {
  const proof = structuredClone(AuditProof.fromJson(recorded.audit)) as Mutable<AuditProof>;
  const getZone = (index: number) => {
    const [statement, account] = [proof.zones[index], proof.ledger.summary.zones[index]];
    assert.ok(account && statement?.position.type === 'checkpoint');
    const { block, checkpoint } = statement.position.evidence;
    const { books } = checkpoint;
    const link = books.peers[1 - index];
    assert.ok(link);
    const addTitles = (amount: bigint) => {
      books.titlesTotal += amount;
      checkpoint.titlesRoot.sum += amount;
    };
    const addSlice = (amount: bigint) => {
      account.slice += amount;
      proof.ledger.summary.pool += amount;
    };
    return {
      statement,
      checkpoint,
      books,
      header: block.header,
      send(count: bigint, amount: bigint) {
        link.sentCount += count;
        link.sentAmount += amount;
        addTitles(-amount);
      },
      acceptDeposit(amount: bigint) {
        account.depositsTotal += amount;
        addSlice(amount);
      },
      creditDeposit(amount: bigint) {
        books.ledger.receivedAmount += amount;
        addTitles(amount);
      },
      signWithdrawal(amount: bigint) {
        books.ledger.sentAmount += amount;
        addTitles(-amount);
      },
      reclaim(count: bigint, amount: bigint) {
        account.reclaimed = [{ recipientZone: 1 - index, count, amount }];
        account.depositsTotal += amount;
      },
      payExit(amount: bigint) {
        account.exitPayoutsPaid += amount;
        statement.exits.comparedTotal += amount;
        addSlice(-amount);
      },
      consumeExit(amount: bigint) {
        books.exitPayoutsSeen += amount;
        addTitles(-amount);
      },
      dropCheckpoint() {
        statement.position = { type: 'latest_block', block, books };
      },
    };
  };
  return { proof, first: getZone(0), second: getZone(1) };
}

type Change = (cut: ReturnType<typeof createCut>) => unknown;

const validCuts: [string, Change, Partial<AuditResult>][] = [
  ['a transfer in flight', ({ first }) => first.send(1n, 70n), { titles: 1_009_830n, inFlight: 70n }],
  ['an uncredited deposit', ({ second }) => second.acceptDeposit(5n), { uncreditedDeposits: 5n }],
  ['an unpaid withdrawal', ({ second }) => second.signWithdrawal(9n), { unpaidWithdrawals: 9n }],
  [
    'one of two transfers reclaimed',
    ({ first }) => {
      first.send(2n, 70n);
      first.reclaim(1n, 30n);
    },
    { inFlight: 40n, uncreditedDeposits: 30n },
  ],
  [
    'exits that the zone has partly seen',
    ({ second }) => {
      second.payExit(50n);
      second.consumeExit(20n);
    },
    { titles: 1_009_850n, provedExitPayouts: 20n, unverifiedExitPayouts: 30n },
  ],
  [
    'exits of a zone without a checkpoint',
    ({ second }) => {
      second.payExit(50n);
      second.consumeExit(20n);
      second.dropCheckpoint();
    },
    { provedExitPayouts: 0n, unverifiedExitPayouts: 50n },
  ],
  [
    'an exit that includes an uncredited deposit',
    ({ second }) => {
      second.acceptDeposit(100n);
      second.payExit(2250n);
      second.dropCheckpoint();
    },
    { titles: 1_007_650n, uncreditedDeposits: 100n },
  ],
];

for (const [name, applyChange, expected] of validCuts) {
  test(`the audit accepts ${name}`, () => {
    const cut = createCut();
    applyChange(cut);
    const result = checkAuditTerms(cut.proof, 2);
    assert.deepEqual(result, { ...result, ...expected });
  });
}

// The pool equation holds in each of these, so only the named rule can reject them.
const invalidCuts: [string, Change, RegExp][] = [
  ['a credit that was never sent', ({ first }) => first.send(0n, -1n), /amount in flight .* -1 is negative/],
  ['more credits than debits', ({ first }) => first.send(-1n, 0n), /count in flight .* -1 is negative/],
  [
    'a reclaim of a received transfer',
    ({ first }) => {
      first.send(1n, 30n);
      first.reclaim(2n, 30n);
    },
    /count in flight/,
  ],
  ['a deposit that the ledger lacks', ({ first }) => first.creditDeposit(1n), /uncredited deposits: -1/],
  ['an unsigned withdrawal', ({ second }) => second.signWithdrawal(-1n), /unpaid withdrawals: -1/],
  ['an exit that the ledger lacks', ({ second }) => second.consumeExit(1n), /unseen exit payouts: -1/],
  ["exits above the zone's titles", ({ second }) => second.payExit(2151n), /titles with uncredited/],
  ['a block from a later epoch', ({ first }) => first.header.epoch++, /has epoch 2647, above 2646/],
  ['a checkpoint of an earlier epoch', ({ first }) => first.checkpoint.nextEpoch--, /does not close/],
  ['a block before the settled books', ({ first }) => (first.header.height = 1n), /below its books_height/],
  ['books without every peer', ({ first }) => first.books.peers.shift(), /peer count is 1/],
  [
    'books with a zone that the ledger lacks',
    ({ first }) => first.books.peers.push(...first.books.peers),
    /peer count is 4/,
  ],
  ['an overpaid exit', ({ first }) => first.statement.exits.overpaidTotal++, /overpaid_total is 1/],
];

for (const [name, applyChange, expected] of invalidCuts) {
  test(`the audit rejects ${name}`, () => {
    const cut = createCut();
    applyChange(cut);
    assert.throws(() => checkAuditTerms(cut.proof, 2), expected);
  });
}
