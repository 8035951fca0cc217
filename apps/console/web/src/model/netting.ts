import type { AuditProof } from '@nereid/sdk';

/** By sender's and recipient's zone, the amount sent. */
export type Flows = readonly (readonly bigint[])[];

export interface NettingSummary {
  readonly gross: bigint;
  /** What would move if each pair of zones settled by itself. */
  readonly bilateral: bigint;
  /** The sum of the positive net positions: the least that must move between slices. */
  readonly multilateral: bigint;
  readonly zones: readonly { readonly zone: number; readonly sent: bigint; readonly incoming: bigint }[];
}

export const sumAmounts = (amounts: readonly bigint[]) => amounts.reduce((sum, amount) => sum + amount, 0n);
export const findMaximum = (amounts: readonly bigint[]) =>
  amounts.reduce((maximum, amount) => (amount > maximum ? amount : maximum), 0n);
export const computeFraction = (part: bigint, whole: bigint) =>
  whole > 0n ? Number(part) / Number(whole) : 0;
const clampToZero = (amount: bigint) => (amount > 0n ? amount : 0n);

/** The ledger's `reclaimed` counts the payments that it delivered. */
export function extractFlows({ zones, ledger }: Pick<AuditProof, 'zones' | 'ledger'>): Flows {
  const books = zones.map(({ position }) => {
    if (position.type === 'checkpoint') return position.evidence.checkpoint.books;
    return position.type === 'latest_block' ? position.books : undefined;
  });
  return books.map((senderBooks, sender) =>
    books.map((recipientBooks, recipient) => {
      const reclaimed = ledger.summary.zones[sender]?.reclaimed.find(
        ({ recipientZone }) => recipientZone === recipient,
      );
      // If the sender's books are lost or old, the recipient's and the ledger still show what arrived.
      const arrived = (recipientBooks?.peers[sender]?.receivedAmount ?? 0n) + (reclaimed?.amount ?? 0n);
      return findMaximum([senderBooks?.peers[recipient]?.sentAmount ?? 0n, arrived]);
    }),
  );
}

/** Returns what was sent after `baseline`. */
export function subtractFlows(flows: Flows, baseline: Flows): Flows {
  return flows.map((row, sender) =>
    row.map((amount, recipient) => clampToZero(amount - (baseline[sender]?.[recipient] ?? 0n))),
  );
}

/** Cancels the two directions of each link against each other. */
export function netPairs(flows: Flows): Flows {
  return subtractFlows(
    flows,
    flows.map((_, zone) => getColumn(flows, zone)),
  );
}

export function summarizeNetting(flows: Flows): NettingSummary {
  const zones = flows.map((row, zone) => ({
    zone,
    sent: sumAmounts(row),
    incoming: sumAmounts(getColumn(flows, zone)),
  }));
  return {
    gross: sumAmounts(flows.flat()),
    bilateral: sumAmounts(netPairs(flows).flat()),
    multilateral: sumAmounts(zones.map(({ sent, incoming }) => clampToZero(incoming - sent))),
    zones,
  };
}

const getColumn = (flows: Flows, recipient: number) => flows.map((row) => row[recipient] ?? 0n);
