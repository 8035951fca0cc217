// The arithmetic of docs/audit.md. Verifier checks the signatures and hashes.
import { requireEqual, requireEvidence } from '../errors.js';
import type { Books } from './channel-types.js';
import type { AuditProof, ZoneAccount, ZoneStatement } from './ledger-types.js';

/** The terms of the pool equation. */
export interface Liabilities {
  readonly titles: bigint;
  readonly uncreditedDeposits: bigint;
  readonly inFlight: bigint;
  readonly unpaidWithdrawals: bigint;
}

export interface ZoneAudit extends Liabilities {
  readonly slice: bigint;
  /** False for a dead or unreachable zone, whose books no sum tree supports. */
  readonly hasCheckpoint: boolean;
}

/** What a valid proof shows: the liabilities add up to `pool`. */
export interface AuditResult extends Liabilities {
  readonly epoch: bigint;
  readonly time: Date;
  readonly ageBlocks: bigint;
  readonly pool: bigint;
  readonly zones: readonly ZoneAudit[];
  /** Exit payouts that a zone's checkpoint covers. */
  readonly provedExitPayouts: bigint;
  /** Exit payouts for which the serving watchtower is trusted. */
  readonly attestedExitPayouts: bigint;
}

interface ZoneCut {
  readonly account: ZoneAccount;
  readonly books: Books;
  readonly hasCheckpoint: boolean;
}

const EMPTY_LINK = { sentCount: 0n, sentAmount: 0n, receivedCount: 0n, receivedAmount: 0n };

function sumBy<T>(elements: readonly T[], getTerm: (element: T, index: number) => bigint): bigint {
  return elements.reduce((sum, element, index) => sum + getTerm(element, index), 0n);
}

function requireNonNegative(name: string, value: bigint): bigint {
  requireEvidence(value >= 0n, `${name} is negative: ${value}`);
  return value;
}

export function checkAuditTerms(proof: AuditProof): AuditResult {
  const { header } = proof.ledger.signedHeader;
  const { pool, zones: accounts } = proof.ledger.summary;
  requireEqual('version', proof.version, 1);
  requireEqual('epoch', proof.epoch, header.height);
  requireEqual(
    'age_blocks',
    proof.ageBlocks,
    requireNonNegative("the cut's age", proof.latestLedger.signedHeader.header.height - header.height),
  );
  requireEqual('the zone count', proof.zones.length, accounts.length);

  const cuts = accounts.map((account, zone) => checkPosition(proof, zone, account));
  const zones = cuts.map((cut, zone) => computeZoneTerms(cut, zone, cuts));
  const liabilities: Liabilities = {
    titles: sumBy(zones, (zone) => zone.titles),
    uncreditedDeposits: sumBy(zones, (zone) => zone.uncreditedDeposits),
    inFlight: sumBy(zones, (zone) => zone.inFlight),
    unpaidWithdrawals: sumBy(zones, (zone) => zone.unpaidWithdrawals),
  };
  const { titles, uncreditedDeposits, inFlight, unpaidWithdrawals } = liabilities;
  requireEqual(
    'the sum of the slices',
    sumBy(zones, (zone) => zone.slice),
    pool,
  );
  requireEqual(
    'the sum of the liabilities',
    titles + uncreditedDeposits + inFlight + unpaidWithdrawals,
    pool,
  );

  const provedExitPayouts = sumBy(cuts, (cut) => (cut.hasCheckpoint ? cut.books.exitPayoutsSeen : 0n));
  return {
    epoch: proof.epoch,
    time: new Date(Number(header.time)),
    ageBlocks: proof.ageBlocks,
    pool,
    ...liabilities,
    zones,
    provedExitPayouts,
    attestedExitPayouts: sumBy(accounts, (account) => account.exitPayoutsPaid) - provedExitPayouts,
  };
}

function unpackPosition(position: ZoneStatement['position'], zoneCount: number) {
  switch (position.type) {
    case 'checkpoint':
      return { header: position.evidence.block.header, books: position.evidence.checkpoint.books };
    case 'latest_block':
      return { header: position.block.header, books: position.books };
    case 'no_block': {
      const peers = Array.from({ length: zoneCount }, () => EMPTY_LINK);
      return {
        header: { height: 0n, epoch: 0n },
        books: { titlesTotal: 0n, exitPayoutsSeen: 0n, ledger: EMPTY_LINK, peers },
      };
    }
  }
}

function checkPosition({ epoch, zones }: AuditProof, zone: number, account: ZoneAccount): ZoneCut {
  const { position, exits } = zones[zone] as ZoneStatement;
  const { header, books } = unpackPosition(position, zones.length);
  requireEvidence(
    header.epoch <= epoch,
    `zone ${zone} is in epoch ${header.epoch}, after the cut's ${epoch}`,
  );
  requireEvidence(
    header.height >= account.booksHeight,
    `zone ${zone} is at block ${header.height}, below its books_height ${account.booksHeight}`,
  );
  if (position.type === 'checkpoint') {
    const { nextEpoch, titlesRoot } = position.evidence.checkpoint;
    requireEvidence(
      nextEpoch > epoch,
      `next_epoch ${nextEpoch} of zone ${zone} does not close epoch ${epoch}`,
    );
    requireEqual(`the sum tree of zone ${zone}`, titlesRoot.sum, books.titlesTotal);
  }
  requireEqual(`the peer count of zone ${zone}`, books.peers.length, zones.length);
  const netInflow = sumBy([books.ledger, ...books.peers], (link) => link.receivedAmount - link.sentAmount);
  requireEqual(`titles_total of zone ${zone}`, books.titlesTotal, netInflow - books.exitPayoutsSeen);
  requireEqual(`compared_total of zone ${zone}`, exits.comparedTotal, account.exitPayoutsPaid);
  requireEqual(`overpaid_total of zone ${zone}`, exits.overpaidTotal, 0n);
  return { account, books, hasCheckpoint: position.type === 'checkpoint' };
}

function computeZoneTerms(
  { account, books, hasCheckpoint }: ZoneCut,
  zone: number,
  cuts: readonly ZoneCut[],
): ZoneAudit {
  const inFlight = sumBy(books.peers, (outgoing, peer) => {
    const incoming = cuts[peer]?.books.peers[zone] ?? EMPTY_LINK;
    const reclaimed = account.reclaimed.find(({ recipientZone }) => recipientZone === peer);
    const link = `in flight from zone ${zone} to zone ${peer}`;
    requireNonNegative(
      `the count ${link}`,
      outgoing.sentCount - incoming.receivedCount - (reclaimed?.count ?? 0n),
    );
    return requireNonNegative(
      `the amount ${link}`,
      outgoing.sentAmount - incoming.receivedAmount - (reclaimed?.amount ?? 0n),
    );
  });
  const checkTerm = (name: string, value: bigint) =>
    requireNonNegative(`the total of zone ${zone}'s ${name}`, value);
  const titles =
    books.titlesTotal - checkTerm('unseen exit payouts', account.exitPayoutsPaid - books.exitPayoutsSeen);
  const uncreditedDeposits = checkTerm(
    'uncredited deposits',
    account.depositsTotal - books.ledger.receivedAmount,
  );
  checkTerm('titles and uncredited deposits', titles + uncreditedDeposits);
  const unpaidWithdrawals = checkTerm(
    'unpaid withdrawals',
    books.ledger.sentAmount - account.withdrawalsPaid,
  );
  return { titles, uncreditedDeposits, inFlight, unpaidWithdrawals, slice: account.slice, hasCheckpoint };
}
