import type { Polled } from '../hooks.js';
import type { Audit } from '../model/api.js';
import { Notice } from './basic.js';

/** Says why the audit is absent, invalid or old. A current, valid audit renders nothing. */
export function AuditNotices({ audit: { value, error } }: { audit: Polled<Audit> }) {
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
  if (value.proof.missing.length === 0) return null;
  return (
    <Notice tone="warning" title={`This audit is ${value.result.ageBlocks} ledger blocks old.`}>
      {value.proof.missing.join('; ')}
    </Notice>
  );
}
