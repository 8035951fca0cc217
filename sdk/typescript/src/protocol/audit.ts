// The arithmetic of docs/audit.md. `Verifier.verifyAudit` checks the signatures and the hashes.
import { requireEqual, requireEvidence } from '../errors.js';
import type { BlockHeader, Books, Checkpoint } from './channel-types.js';
import type { AuditProof, ZoneAccount, ZoneStatement } from './ledger-types.js';

const PROOF_VERSION = 1;
const MAX_AGE_BLOCKS = 10;
/** With short block intervals, 10 blocks would not outlast a zone's election. */
const MIN_AGE_LIMIT_MILLIS = 20_000;
const MAX_CLOCK_SKEW_MILLIS = 10_000;

/** The terms of the pool equation, of one zone or of the network. */
export interface Liabilities {
  /** The signed titles, minus the exit payouts that their zone has not seen. */
  readonly titles: bigint;
  /** Deposits and reclaims that the ledger holds and their zone has not credited. */
  readonly uncreditedDeposits: bigint;
  /** Transfers that were sent, and neither received nor reclaimed. They count for the sender's zone. */
  readonly inFlight: bigint;
  readonly unpaidWithdrawals: bigint;
  /** What the pool has left for the zones whose books are unavailable, and for their links. */
  readonly unverifiedRemainder: bigint;
}

interface ExitPayouts {
  /** Consumed before a checkpoint, whose sum tree would reveal an overpayment. */
  readonly provedExitPayouts: bigint;
  /** Other payouts, each of which a watchtower signed to be within its channel's title. */
  readonly attestedExitPayouts: bigint;
  /** The remaining payouts, of which only the sum is signed. */
  readonly unverifiedExitPayouts: bigint;
}

export interface ZoneAudit extends Liabilities, ExitPayouts {
  readonly slice: bigint;
  readonly hasCheckpoint: boolean;
  /**
   * A `proved` zone has a checkpoint. An `attested` one is down, and two of its watchtowers signed for its last
   * books. An `unproved` one has neither, and no seal.
   */
  readonly status: 'proved' | 'attested' | 'sealed' | 'unproved';
}

export interface AuditResult extends Liabilities, ExitPayouts {
  readonly epoch: bigint;
  /** The time of ledger block `epoch`. */
  readonly time: Date;
  readonly ageBlocks: bigint;
  readonly pool: bigint;
  readonly zones: readonly ZoneAudit[];
  /** The zones without a checkpoint in the cut. */
  readonly unverifiedZones: readonly number[];
}

export interface AuditExpectation {
  /** Requires the cut of this epoch, and accepts it at any age. */
  readonly epoch?: bigint;
  /** The time at which the proof was fetched, which reveals a replayed one. */
  readonly now?: Date;
  /** Does without the signatures that earlier releases did not write. Anyone can remove those from a proof. */
  readonly isEarlierRelease?: boolean;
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
export function checkAuditTerms(proof: AuditProof, genesisZoneCount: number): AuditResult {
  const { epoch, ageBlocks, ledger, latestLedger } = proof;
  const { pool, zones: accounts } = ledger.summary;
  requireEqual("the audit's version", proof.version, PROOF_VERSION);
  requireEqual('epoch', epoch, ledger.signedHeader.header.height);
  requireEqual('age_blocks', ageBlocks, latestLedger.signedHeader.header.height - epoch);
  requireEqual("the audit's zone count", proof.zones.length, accounts.length);

  const cut = proof.zones.map((statement, index) => {
    const account = accounts[index] as ZoneAccount;
    const zone = { index, account, statement, books: getBooks(statement, accounts.length) };
    // The books name a zone that was added later from the first transfer to or from it.
    const peerCount = zone.books.peers.length;
    requireEvidence(
      peerCount >= genesisZoneCount && peerCount <= accounts.length,
      `zone ${index}'s peer count is ${peerCount}, expected ${genesisZoneCount} to ${accounts.length}`,
    );
    checkPosition(zone, epoch);
    checkBooks(index, zone.books);
    return zone;
  });
  const zones = cut.map((zone) => auditZone(zone, cut));
  const sumTerm = (term: Exclude<keyof ZoneAudit, 'hasCheckpoint' | 'status'>) =>
    sum(zones.map((zone) => zone[term]));
  const liabilities = {
    titles: sumTerm('titles'),
    uncreditedDeposits: sumTerm('uncreditedDeposits'),
    inFlight: sumTerm('inFlight'),
    unpaidWithdrawals: sumTerm('unpaidWithdrawals'),
    unverifiedRemainder: requireNonNegative('the remainder of the pool', sumTerm('unverifiedRemainder')),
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
    unverifiedExitPayouts: sumTerm('unverifiedExitPayouts'),
    zones,
    unverifiedZones: zones.flatMap(({ hasCheckpoint }, index) => (hasCheckpoint ? [] : [index])),
  };
}

/** Requires that every unsealed zone is proved or attested, and that the cut is recent or the expected one. */
export function checkCompleteness(
  proof: AuditProof,
  result: AuditResult,
  blockIntervalMillis: number,
  { epoch, now, isEarlierRelease }: AuditExpectation,
): void {
  const unproved = result.unverifiedZones.filter((zone) => result.zones[zone]?.status === 'unproved');
  requireEvidence(
    unproved.length === 0,
    `zones [${unproved.join(', ')}] are unproved: they are not sealed, and the cut has neither their checkpoint nor two attestations of their last block`,
  );
  // These forms are left if someone removes a signed overpayment or failing books.
  proof.zones.forEach((statement, zone) => {
    const isSigned = isAvailable(statement)
      ? result.zones[zone]?.unverifiedExitPayouts === 0n
      : !!statement.absenceSigner;
    requireEvidence(
      isSigned || isEarlierRelease === true,
      `zone ${zone} lacks a watchtower's signature, so the proof was edited or is of an earlier release`,
    );
  });
  if (epoch !== undefined) {
    requireEqual('epoch', result.epoch, epoch);
    return;
  }
  const maxAgeMillis = Math.max(MIN_AGE_LIMIT_MILLIS, MAX_AGE_BLOCKS * blockIntervalMillis);
  const maxAgeBlocks = Math.floor(maxAgeMillis / blockIntervalMillis);
  requireEvidence(
    result.ageBlocks <= maxAgeBlocks,
    `the cut of epoch ${result.epoch} is ${result.ageBlocks} blocks old, expected at most ${maxAgeBlocks}; name the epoch to verify a past cut`,
  );
  const ageMillis = now === undefined ? 0 : now.getTime() - result.time.getTime();
  const limitMillis = maxAgeMillis + MAX_CLOCK_SKEW_MILLIS;
  requireEvidence(
    ageMillis <= limitMillis,
    `the cut of epoch ${result.epoch} is ${Math.floor(ageMillis / 1000)} s old by this device's clock, expected at most ${limitMillis / 1000} s`,
  );
  // A cut that the ledger dated with a wrong clock would otherwise stay recent.
  requireEvidence(
    -ageMillis <= limitMillis,
    `the cut of epoch ${result.epoch} is ${Math.floor(-ageMillis / 1000)} s ahead of this device's clock, expected at most ${limitMillis / 1000} s`,
  );
}

/** The tree counts a negative title as zero, so an overpaid exit raises its sum above the books. */
export function checkCheckpoint(zone: number, { books, titlesRoot }: Checkpoint): void {
  checkBooks(zone, books);
  requireEqual(`the sum of zone ${zone}'s title tree`, titlesRoot.sum, books.titlesTotal);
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
  if (!isAvailable(statement)) return;
  const header = getHeader(statement);
  requireEvidence(header.epoch <= epoch, `zone ${index}'s block has epoch ${header.epoch}, above ${epoch}`);
  requireEvidence(
    header.height >= account.booksHeight,
    `zone ${index}'s height ${header.height} is below its books_height ${account.booksHeight}`,
  );
  if (statement.position.type !== 'checkpoint') return;
  checkCheckpoint(index, statement.position.evidence.checkpoint);
  const { nextEpoch } = statement.position.evidence.checkpoint;
  requireEvidence(nextEpoch > epoch, `zone ${index}'s next_epoch ${nextEpoch} does not close epoch ${epoch}`);
}

function isAvailable({ position }: ZoneStatement): boolean {
  return position.type !== 'unavailable';
}

function checkBooks(zone: number, books: Books): void {
  const netInflow = sum([books.ledger, ...books.peers].map((link) => link.receivedAmount - link.sentAmount));
  requireEqual(`zone ${zone}'s titles_total`, books.titlesTotal, netInflow - books.exitPayoutsSeen);
  requireEvidence(
    Object.values(books.peers[zone] ?? UNUSED_LINK).every((total) => total === 0n),
    `the books of zone ${zone} have a link to itself`,
  );
}

function auditZone(zone: ZoneInCut, cut: readonly ZoneInCut[]): ZoneAudit {
  const { account, books, statement } = zone;
  const { signer, comparedTotal } = statement.exits;
  requireEvidence(
    signer
      ? comparedTotal >= account.exitPayoutsPaid
      : !isAvailable(statement) || comparedTotal === account.exitPayoutsPaid,
    `zone ${zone.index}'s compared_total is ${comparedTotal}, but the ledger paid ${account.exitPayoutsPaid}`,
  );
  // An unsigned comparison can fail an audit, but proves nothing.
  requireEqual(`zone ${zone.index}'s overpaid_total`, statement.exits.overpaidTotal, 0n);
  const hasCheckpoint = statement.position.type === 'checkpoint';
  const provedExitPayouts = hasCheckpoint ? books.exitPayoutsSeen : 0n;
  const otherPayouts = account.exitPayoutsPaid - provedExitPayouts;
  return {
    slice: account.slice,
    hasCheckpoint,
    status: hasCheckpoint
      ? 'proved'
      : statement.heads
        ? 'attested'
        : account.sealedAt > 0n
          ? 'sealed'
          : 'unproved',
    ...(isAvailable(statement) ? computeLiabilities(zone, cut) : computeRemainder(zone, cut)),
    provedExitPayouts,
    attestedExitPayouts: signer ? otherPayouts : 0n,
    unverifiedExitPayouts: signer ? 0n : otherPayouts,
  };
}

function computeLiabilities(zone: ZoneInCut, cut: readonly ZoneInCut[]): Liabilities {
  const { index, account, books } = zone;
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
  const sumLinks = (available: boolean) =>
    sum(
      cut
        .filter((peer) => isAvailable(peer.statement) === available)
        .map((peer) => computeInFlight(zone, peer)),
    );
  return {
    titles,
    uncreditedDeposits,
    inFlight: sumLinks(true),
    unpaidWithdrawals,
    unverifiedRemainder: sumLinks(false),
  };
}

/** An unavailable zone has empty books, so only the sum of its terms and its links' has a meaning. */
function computeRemainder(zone: ZoneInCut, cut: readonly ZoneInCut[]): Liabilities {
  const { depositsTotal, withdrawalsPaid, exitPayoutsPaid } = zone.account;
  const links = sum(cut.map((peer) => computeInFlight(zone, peer)));
  const unverifiedRemainder = depositsTotal - withdrawalsPaid - exitPayoutsPaid + links;
  return { titles: 0n, uncreditedDeposits: 0n, inFlight: 0n, unpaidWithdrawals: 0n, unverifiedRemainder };
}

function computeInFlight(sender: ZoneInCut, recipient: ZoneInCut): bigint {
  const { sentCount, sentAmount } = sender.books.peers[recipient.index] ?? UNUSED_LINK;
  const { receivedCount, receivedAmount } = recipient.books.peers[sender.index] ?? UNUSED_LINK;
  const reclaimed = sender.account.reclaimed.find(({ recipientZone }) => recipientZone === recipient.index);
  const count = sentCount - receivedCount - (reclaimed?.count ?? 0n);
  const amount = sentAmount - receivedAmount - (reclaimed?.amount ?? 0n);
  if (!isAvailable(sender.statement) || !isAvailable(recipient.statement)) return amount;
  const link = `in flight from zone ${sender.index} to zone ${recipient.index}`;
  requireNonNegative(`the count ${link}`, count);
  requireNonNegative(`the amount ${link}`, amount);
  // Every transfer has a positive amount.
  requireEvidence(
    amount >= count && (count > 0n || amount === 0n),
    `${count} transfers of total amount ${amount} are ${link}`,
  );
  return amount;
}

function requireNonNegative(name: string, value: bigint): bigint {
  requireEvidence(value >= 0n, `${name}: ${value} is negative`);
  return value;
}

function sum(values: readonly bigint[]): bigint {
  return values.reduce((total, value) => total + value, 0n);
}
