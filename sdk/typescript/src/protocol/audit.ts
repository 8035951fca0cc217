// The arithmetic of docs/audit.md. `Verifier.verifyAudit` checks the signatures and the hashes.
import { requireEqual, requireEvidence } from '../errors.js';
import type { BlockHeader, Books } from './channel-types.js';
import type { AuditProof, ZoneAccount, ZoneStatement } from './ledger-types.js';

const PROOF_VERSION = 1;

/** The terms of the pool equation, of one zone or of the network. */
export interface Liabilities {
  /** The signed titles, minus the exit payouts that their zone has not seen. */
  readonly titles: bigint;
  /** Deposits and reclaims that the ledger holds and their zone has not credited. */
  readonly uncreditedDeposits: bigint;
  /** Transfers that were sent, and neither received nor reclaimed. They count for the sender's zone. */
  readonly inFlight: bigint;
  readonly unpaidWithdrawals: bigint;
}

interface ExitPayouts {
  /** Consumed before a checkpoint, whose sum tree would reveal an overpayment. */
  readonly provedExitPayouts: bigint;
  /** Compared with the titles only by watchtowers, without a signature. */
  readonly attestedExitPayouts: bigint;
}

export interface ZoneAudit extends Liabilities, ExitPayouts {
  readonly slice: bigint;
  readonly hasCheckpoint: boolean;
}

export interface AuditResult extends Liabilities, ExitPayouts {
  readonly epoch: bigint;
  /** The time of ledger block `epoch`. */
  readonly time: Date;
  readonly ageBlocks: bigint;
  readonly pool: bigint;
  readonly zones: readonly ZoneAudit[];
}

type LinkTotals = Books['ledger'];

/** What the ledger, a zone and the zone's watchtowers each state about that zone in one cut. */
interface ZoneInCut {
  readonly index: number;
  readonly account: ZoneAccount;
  readonly statement: ZoneStatement;
  readonly books: Books;
}

const UNUSED_LINK: LinkTotals = { sentCount: 0n, sentAmount: 0n, receivedCount: 0n, receivedAmount: 0n };

/** Returns the terms of `proof`, or throws a `VerificationError` that names the first violated rule. */
export function checkAuditTerms(proof: AuditProof): AuditResult {
  const { epoch, ageBlocks, ledger, latestLedger } = proof;
  const { pool, zones: accounts } = ledger.summary;
  requireEqual("the audit's version", proof.version, PROOF_VERSION);
  requireEqual('epoch', epoch, ledger.signedHeader.header.height);
  requireEqual('age_blocks', ageBlocks, latestLedger.signedHeader.header.height - epoch);
  requireEqual("the audit's zone count", proof.zones.length, accounts.length);

  const cut = proof.zones.map((statement, index) => {
    const account = accounts[index] as ZoneAccount;
    const zone = { index, account, statement, books: getBooks(statement, accounts.length) };
    checkPosition(zone, epoch);
    checkBooks(zone, accounts.length);
    return zone;
  });
  const zones = cut.map((zone) => auditZone(zone, cut));
  const sumTerm = (term: Exclude<keyof ZoneAudit, 'hasCheckpoint'>) => sum(zones.map((zone) => zone[term]));
  const liabilities = {
    titles: sumTerm('titles'),
    uncreditedDeposits: sumTerm('uncreditedDeposits'),
    inFlight: sumTerm('inFlight'),
    unpaidWithdrawals: sumTerm('unpaidWithdrawals'),
  };
  requireEqual('the sum of the slices', sumTerm('slice'), pool);
  requireEqual('the sum of the liabilities', sum(Object.values(liabilities)), pool);
  return {
    epoch,
    time: new Date(Number(ledger.signedHeader.header.time)),
    ageBlocks,
    pool,
    ...liabilities,
    provedExitPayouts: sumTerm('provedExitPayouts'),
    attestedExitPayouts: sumTerm('attestedExitPayouts'),
    zones,
  };
}

function getBooks({ position }: ZoneStatement, zoneCount: number): Books {
  if (position.type === 'checkpoint') return position.evidence.checkpoint.books;
  if (position.type === 'latest_block') return position.books;
  const peers = Array.from({ length: zoneCount }, () => UNUSED_LINK);
  return { titlesTotal: 0n, exitPayoutsSeen: 0n, ledger: UNUSED_LINK, peers };
}

function getHeader({ position }: ZoneStatement): Pick<BlockHeader, 'height' | 'epoch'> {
  if (position.type === 'checkpoint') return position.evidence.block.header;
  return position.type === 'latest_block' ? position.block.header : { height: 0n, epoch: 0n };
}

/** The zone's block must be inside the cut of `epoch`, and no older than its books on the ledger. */
function checkPosition({ index, account, statement }: ZoneInCut, epoch: bigint): void {
  const header = getHeader(statement);
  requireEvidence(header.epoch <= epoch, `zone ${index}'s block has epoch ${header.epoch}, above ${epoch}`);
  requireEvidence(
    header.height >= account.booksHeight,
    `zone ${index}'s height ${header.height} is below its books_height ${account.booksHeight}`,
  );
  if (statement.position.type !== 'checkpoint') return;
  const { nextEpoch } = statement.position.evidence.checkpoint;
  requireEvidence(nextEpoch > epoch, `zone ${index}'s next_epoch ${nextEpoch} does not close epoch ${epoch}`);
}

function checkBooks({ index, books, statement: { position } }: ZoneInCut, zoneCount: number): void {
  requireEqual(`zone ${index}'s peer count`, books.peers.length, zoneCount);
  const netInflow = sum([books.ledger, ...books.peers].map((link) => link.receivedAmount - link.sentAmount));
  requireEqual(`zone ${index}'s titles_total`, books.titlesTotal, netInflow - books.exitPayoutsSeen);
  if (position.type !== 'checkpoint') return;
  const treeSum = position.evidence.checkpoint.titlesRoot.sum;
  requireEqual(`the sum of zone ${index}'s title tree`, treeSum, books.titlesTotal);
}

function auditZone(zone: ZoneInCut, cut: readonly ZoneInCut[]): ZoneAudit {
  const { index, account, books, statement } = zone;
  const requireTerm = (name: string, value: bigint) => requireNonNegative(`zone ${index}'s ${name}`, value);
  const unseenPayouts = requireTerm('unseen exit payouts', account.exitPayoutsPaid - books.exitPayoutsSeen);
  const uncreditedDeposits = requireTerm(
    'uncredited deposits',
    account.depositsTotal - books.ledger.receivedAmount,
  );
  const unpaidWithdrawals = requireTerm(
    'unpaid withdrawals',
    books.ledger.sentAmount - account.withdrawalsPaid,
  );
  // `titles` alone may be negative: an exit also pays deposits that a dead zone never credited.
  const titles = books.titlesTotal - unseenPayouts;
  requireTerm('titles with uncredited deposits', titles + uncreditedDeposits);
  requireEqual(`zone ${index}'s compared_total`, statement.exits.comparedTotal, account.exitPayoutsPaid);
  requireEqual(`zone ${index}'s overpaid_total`, statement.exits.overpaidTotal, 0n);

  const hasCheckpoint = statement.position.type === 'checkpoint';
  const provedExitPayouts = hasCheckpoint ? books.exitPayoutsSeen : 0n;
  return {
    slice: account.slice,
    hasCheckpoint,
    titles,
    uncreditedDeposits,
    inFlight: sum(cut.map((recipient) => computeInFlight(zone, recipient))),
    unpaidWithdrawals,
    provedExitPayouts,
    attestedExitPayouts: account.exitPayoutsPaid - provedExitPayouts,
  };
}

function computeInFlight(sender: ZoneInCut, recipient: ZoneInCut): bigint {
  const { sentCount, sentAmount } = sender.books.peers[recipient.index] as LinkTotals;
  const { receivedCount, receivedAmount } = recipient.books.peers[sender.index] as LinkTotals;
  const reclaimed = sender.account.reclaimed.find(({ recipientZone }) => recipientZone === recipient.index);
  const link = `in flight from zone ${sender.index} to zone ${recipient.index}`;
  requireNonNegative(`the count ${link}`, sentCount - receivedCount - (reclaimed?.count ?? 0n));
  return requireNonNegative(`the amount ${link}`, sentAmount - receivedAmount - (reclaimed?.amount ?? 0n));
}

function requireNonNegative(name: string, value: bigint): bigint {
  requireEvidence(value >= 0n, `${name}: ${value} is negative`);
  return value;
}

function sum(values: readonly bigint[]): bigint {
  return values.reduce((total, value) => total + value, 0n);
}
