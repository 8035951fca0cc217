import type { Currency, ZoneAudit } from '@nereid/sdk';
import { formatMoney } from '../format.js';

/** Returns an explanation for each zone whose titles are negative. `zones` is indexed by zone. */
export function describeNegativeTitles(
  zones: readonly Pick<ZoneAudit, 'titles' | 'uncreditedDeposits'>[],
  currency: Currency,
): string[] {
  return zones.flatMap(({ titles, uncreditedDeposits }, zone) =>
    titles < 0n
      ? `The titles of zone ${zone} are negative, since its exits were also paid deposits or deliveries that it has not credited. ` +
        `With its ${formatMoney(uncreditedDeposits, currency)} under “Deposits not yet credited”, its owners are owed ${formatMoney(titles + uncreditedDeposits, currency)}.`
      : [],
  );
}
