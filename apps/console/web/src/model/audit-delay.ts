import type { AuditResult, Genesis } from '@nereid/sdk';
import { formatDuration } from '../format.js';

// A cut is out of date only beyond both limits, since the block interval may be 0.1 s or 10 min.
const MAX_AGE_BLOCKS = 10;
const MAX_AGE_MILLIS = 30_000;

/**
 * Returns why a valid audit is not current, if it is not. A watchtower that has lost the ledger, or
 * whose ledger has stopped, reports its last cut as current, so the age is measured by the console's clock.
 */
export function listAuditDelays(
  cut: Pick<AuditResult, 'time'>,
  missing: readonly string[],
  { blockIntervalMillis }: Pick<Genesis, 'blockIntervalMillis'>,
  now: number,
): string[] {
  const ageMillis = now - cut.time.getTime();
  if (Math.abs(ageMillis) <= Math.max(MAX_AGE_MILLIS, MAX_AGE_BLOCKS * blockIntervalMillis))
    return [...missing];
  const duration = formatDuration(Math.abs(ageMillis) / 1000);
  // A cut that the ledger dated with a wrong clock would otherwise stay current.
  return [`its cut is ${duration} ${ageMillis > 0 ? 'old' : "ahead of the console's clock"}`, ...missing];
}
