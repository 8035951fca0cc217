import { findAuditDelay } from '../model/audit-delay.js';
import type { PageProps } from '../pages/props.js';
import { Notice } from './basic.js';

/** Says why the audit is absent, invalid or old. A current, valid audit renders nothing. */
export function AuditNotices({ audit: { value, error }, overview }: Pick<PageProps, 'audit' | 'overview'>) {
  if (value && !value.isValid)
    return (
      <Notice tone="critical" title="The audit does not verify.">
        {value.reason}
      </Notice>
    );
  if (error !== undefined)
    return (
      <Notice tone="warning" title="No watchtower serves a new audit.">
        {error}
      </Notice>
    );
  if (!value) return <p class="muted">Verifying the audit…</p>;
  const delay = findAuditDelay(value.result, value.proof.missing, overview.ledger?.signedHeader.header);
  if (!delay) return null;
  return (
    <Notice tone="warning" title={`This audit is ${delay.ageBlocks} ledger blocks old.`}>
      {delay.reasons.join('; ')}
    </Notice>
  );
}
