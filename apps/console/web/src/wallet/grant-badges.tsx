import type { DebitEvidence, GrantTerms } from '@nereid/sdk';
import { Badge } from '../components/basic.js';

const KIND_NAMES: Record<GrantTerms['kind'], string> = {
  device: 'Device',
  mandate: 'Subscription',
  hold: 'Hold',
};

/** Says under which grant a transfer was signed, and which part of a split it is. */
export function GrantBadges({ transfer }: { transfer: DebitEvidence['transfer'] | undefined }) {
  const grant = transfer?.grants?.grant.terms;
  const split = transfer?.terms.split;
  return (
    <>
      {grant && (
        <span title={grant.label}>
          <Badge tone="neutral">{KIND_NAMES[grant.kind]}</Badge>
        </span>
      )}{' '}
      {split && (
        <Badge tone="neutral">
          Part {split.index + 1} of {split.count}
        </Badge>
      )}
    </>
  );
}
