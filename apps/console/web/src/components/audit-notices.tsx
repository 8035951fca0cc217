import { listAuditDelays } from '../model/audit-delay.js';
import type { Status } from '../model/health.js';
import type { PageProps } from '../pages/props.js';
import { Notice } from './basic.js';

/** Returns the audit's status and its explanation, or undefined until the first one is verified. */
export function assessAudit({
  network,
  overview,
  audit: { value, error },
}: PageProps): (Status & { readonly title?: string; readonly message?: string }) | undefined {
  if (value && !value.isValid)
    return {
      tone: 'critical',
      label: 'Audit failed',
      title: 'The audit does not verify.',
      message: value.reason,
    };
  if (error !== undefined)
    return {
      tone: 'warning',
      label: 'Audit unavailable',
      title: 'No watchtower serves a new audit.',
      message: error,
    };
  if (!value) return undefined;
  const { result, proof } = value;
  const delays = listAuditDelays(result, proof.missing, network.client.genesis, Number(overview.time));
  if (delays.length > 0)
    return {
      tone: 'warning',
      label: 'Audit behind',
      title: 'This audit is not current:',
      message: delays.join('; '),
    };
  if (value.incompleteness !== undefined)
    return {
      tone: 'warning',
      label: 'Audit partial',
      title: 'This audit does not prove solvency:',
      message: value.incompleteness,
    };
  const { unverifiedZones } = result;
  if (unverifiedZones.length === 0) return { tone: 'good', label: 'Audit verified' };
  const isSealed = unverifiedZones.every((zone) => result.zones[zone]?.status === 'sealed');
  const describeZone = (zone: number) =>
    result.zones[zone]?.status === 'attested'
      ? `Zone ${zone} is down: two of its watchtowers attest its last books.`
      : `Zone ${zone} is unverified: it ${result.zones[zone]?.status === 'sealed' ? 'is sealed' : 'has no checkpoint in the cut'}.`;
  return {
    tone: isSealed ? 'good' : 'warning',
    label: isSealed ? 'Open zones audited' : 'Audit partial',
    title: unverifiedZones.map(describeZone).join(' '),
    message: 'The other zones are verified.',
  };
}

/** Says why the audit is absent, invalid, old or partial. A current, complete audit renders nothing. */
export function AuditNotices(props: PageProps) {
  const status = assessAudit(props);
  if (!status) return <p class="muted">Verifying the audit…</p>;
  return status.title === undefined ? null : (
    <Notice tone={status.tone === 'good' ? 'neutral' : status.tone} title={status.title}>
      {status.message}
    </Notice>
  );
}
