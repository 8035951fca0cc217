import type { AuditResult, LedgerHead } from '@nereid/sdk';

// A cut is out of date only beyond both limits, since the block interval may be 0.1 s or 10 min.
const MAX_AGE_BLOCKS = 10n;
const MAX_AGE_MILLIS = 30_000;

export interface AuditDelay {
  readonly ageBlocks: bigint;
  readonly reasons: readonly string[];
}

/**
 * Returns why a valid audit is not current, or undefined if it is. A watchtower that has lost the
 * ledger reports its last cut as current, so the age is also measured against the ledger's own head.
 */
export function findAuditDelay(
  cut: Pick<AuditResult, 'epoch' | 'time' | 'ageBlocks'>,
  missing: readonly string[],
  head: Pick<LedgerHead['signedHeader']['header'], 'height' | 'time'> | undefined,
): AuditDelay | undefined {
  const ageBlocks = head && head.height - cut.epoch > cut.ageBlocks ? head.height - cut.epoch : cut.ageBlocks;
  if (missing.length > 0) return { ageBlocks, reasons: missing };
  return head && ageBlocks > MAX_AGE_BLOCKS && Number(head.time) - cut.time.getTime() > MAX_AGE_MILLIS
    ? {
        ageBlocks,
        reasons: [`The watchtower serves epoch ${cut.epoch}, but the ledger is at block ${head.height}.`],
      }
    : undefined;
}
