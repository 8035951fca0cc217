// Presents the problems that the server found, which are those of `nereid status`, by node, zone and network.
import type { LedgerHead } from '@nereid/sdk';
import { formatDuration } from '../format.js';
import type { NodeReport, Overview, Problem, Traffic } from './api.js';

export type ZoneAccount = LedgerHead['summary']['zones'][number];

export interface Status {
  readonly tone: 'critical' | 'warning' | 'good' | 'neutral';
  readonly label: string;
}

/** A problem or warning, as the overview lists it. */
export interface Finding extends Status {
  readonly subject: string;
  readonly message: string;
}

export interface ZoneHealth {
  readonly zone: number;
  readonly status: Status;
  readonly replicas: readonly NodeReport[];
  readonly watchtowers: readonly NodeReport[];
  readonly leader?: NodeReport;
  /** How many blocks the slowest reachable replica is behind the leader. */
  readonly replicaLag?: number;
  /** How many of the leader's blocks two watchtowers have not stored yet. */
  readonly releaseLag?: number;
  readonly account?: ZoneAccount;
  readonly traffic: Traffic;
}

/** The CertificateExpiring alert has the same limit. */
const CERTIFICATE_WARNING_SECONDS = 30 * 86_400;
const TONES_BY_SEVERITY = ['critical', 'warning', 'good', 'neutral'];

export const compareSeverity = (first: Status, second: Status) =>
  TONES_BY_SEVERITY.indexOf(first.tone) - TONES_BY_SEVERITY.indexOf(second.tone);

const formatCheck = (check: string) =>
  check.replaceAll('_', ' ').replace(/^./, (letter) => letter.toUpperCase());

function describeProblem({ node, zone, check, disqualifying, message }: Problem): Finding {
  const stopsPayments =
    disqualifying || node === undefined || check === 'release_stalled' || check === 'audit_failed';
  return {
    tone: stopsPayments ? 'critical' : 'warning',
    label: formatCheck(check),
    subject: node ?? `Zone ${zone ?? ''}`,
    message,
  };
}

/** Returns the seconds until the node's first certificate expires. */
export function findCertificateLifetime({ gauges }: NodeReport, overview: Overview): number | undefined {
  const expiries = Object.entries(gauges).flatMap(([series, value]) =>
    series.endsWith('certificate_expiry_time_seconds') && value > 0 ? [value] : [],
  );
  return expiries.length === 0 ? undefined : Math.min(...expiries) - Number(overview.time) / 1000;
}

/** Returns the node's problems, the worst first. */
export function listNodeFindings(node: NodeReport, overview: Overview): Finding[] {
  if (isInSealedZone(node, overview)) return [];
  const findings = overview.problems.filter((problem) => problem.node === node.name).map(describeProblem);
  const lifetime = findCertificateLifetime(node, overview) ?? Infinity;
  if (lifetime > 0 && lifetime < CERTIFICATE_WARNING_SECONDS) {
    const message = `its certificate expires in ${formatDuration(lifetime)}`;
    findings.push({ tone: 'warning', label: 'Certificate expiring', subject: node.name, message });
  }
  return findings.sort(compareSeverity);
}

/** Returns every problem of the network, the worst first. */
export function listFindings(overview: Overview): Finding[] {
  return [
    ...overview.problems.filter(({ node }) => node === undefined).map(describeProblem),
    ...overview.nodes.flatMap((node) => listNodeFindings(node, overview)),
    ...overview.warnings.map(
      (message) => ({ tone: 'warning', label: 'Action needed', subject: 'Network', message }) as const,
    ),
  ].sort(compareSeverity);
}

export function assessNode(node: NodeReport, overview: Overview): Status {
  if (isInSealedZone(node, overview)) return { tone: 'neutral', label: 'Zone sealed' };
  const [finding] = listNodeFindings(node, overview);
  if (finding) return finding;
  if (node.error !== undefined) return { tone: 'critical', label: 'Unreachable' };
  if (node.name.startsWith('ledger') && hasLedgerCopies(overview))
    return { tone: 'good', label: node.gauges.nereid_ledger_leader === 1 ? 'Leader' : 'Follower' };
  if (!node.name.startsWith('zone-')) return { tone: 'good', label: 'Ready' };
  return { tone: 'good', label: node.gauges.nereid_zone_serving === 1 ? 'Leader' : 'Follower' };
}

export function assessZones(overview: Overview): ZoneHealth[] {
  const { nodes, zones, ledger, zoneWatchtowers } = overview;
  return zones.map((traffic, zone) => {
    const replicas = nodes.filter(({ name }) => name.startsWith(`zone-${zone}-`));
    const leader = replicas.find(({ gauges }) => gauges.nereid_zone_serving === 1);
    const height = leader?.gauges.nereid_zone_height;
    const health = {
      zone,
      traffic,
      replicas,
      leader,
      account: ledger?.summary.zones[zone],
      watchtowers: nodes.filter(({ name }) => zoneWatchtowers[zone]?.includes(name)),
      replicaLag:
        height === undefined
          ? undefined
          : height - Math.min(...replicas.map(({ gauges }) => gauges.nereid_zone_height ?? height)),
      releaseLag:
        height === undefined ? undefined : height - (leader?.gauges.nereid_zone_released_height ?? height),
    };
    return { ...health, status: getZoneStatus(health, overview) };
  });
}

export function assessNetwork(overview: Overview): Status {
  const findings = listFindings(overview);
  const ledgerFinding = findings.find(
    ({ subject, tone }) => subject.startsWith('ledger') && tone === 'critical',
  );
  const hasWorkingLeader = overview.nodes.some(
    (node) => node.gauges.nereid_ledger_leader === 1 && assessNode(node, overview).tone !== 'critical',
  );
  if (ledgerFinding && !hasWorkingLeader)
    return { tone: 'critical', label: `Ledger ${ledgerFinding.label.toLowerCase().replace('ledger ', '')}` };
  const gateways = overview.nodes.filter(({ name }) => name.startsWith('gateway-'));
  if (gateways.length > 0 && gateways.every((node) => assessNode(node, overview).tone === 'critical'))
    return { tone: 'critical', label: 'No gateway works' };
  const statuses = assessZones(overview).map(({ status }) => status);
  const countZones = (tone: Status['tone']) => statuses.filter((status) => status.tone === tone).length;
  const sealedCount = countZones('neutral');
  const openCount = statuses.length - sealedCount;
  if (openCount === 0) return { tone: 'critical', label: 'Every zone is sealed' };
  if (countZones('critical') > 0)
    return { tone: 'critical', label: `${countZones('critical')} of ${openCount} zones critical` };
  if (countZones('warning') > 0)
    return { tone: 'warning', label: `${countZones('warning')} of ${openCount} zones degraded` };
  if (findings[0])
    return { tone: 'warning', label: `${findings[0].subject}: ${findings[0].label.toLowerCase()}` };
  return {
    tone: 'good',
    label: sealedCount === 0 ? 'All zones healthy' : `Open zones healthy, ${sealedCount} sealed`,
  };
}

/** Returns how long the seal countdown has run, or undefined if it does not run. */
export function countUnacknowledgedBlocks(account: ZoneAccount, ledgerHeight: bigint): bigint | undefined {
  return account.unacknowledgedSince === 0n || account.sealedAt > 0n
    ? undefined
    : ledgerHeight - account.unacknowledgedSince;
}

function hasLedgerCopies({ nodes }: Overview): boolean {
  return nodes.some(({ name }) => name.startsWith('ledger-'));
}

function isInSealedZone({ name }: NodeReport, { sealedZones }: Overview): boolean {
  return sealedZones.some((zone) => name.startsWith(`zone-${zone}-`));
}

function getZoneStatus(
  { zone, leader, replicas, watchtowers }: Omit<ZoneHealth, 'status'>,
  overview: Overview,
): Status {
  if (overview.sealedZones.includes(zone)) return { tone: 'neutral', label: 'Sealed' };
  if (overview.ledger && !overview.ledger.summary.zones[zone])
    return { tone: 'neutral', label: 'Not registered' };
  const problems = overview.problems.filter((problem) => problem.node === undefined && problem.zone === zone);
  const problem = problems.find(({ check }) => check === 'seal_countdown') ?? problems[0];
  if (problem) return describeProblem(problem);
  const countFailed = (nodes: readonly NodeReport[]) =>
    nodes.filter((node) => assessNode(node, overview).tone === 'critical').length;
  if (!leader) return { tone: 'critical', label: 'No leader' };
  if (countFailed(watchtowers) > 1) return { tone: 'critical', label: 'No watchtower quorum' };
  if (countFailed([leader]) > 0) return assessNode(leader, overview);
  if (countFailed(replicas) > 0) return { tone: 'warning', label: 'Replica down' };
  if (countFailed(watchtowers) > 0) return { tone: 'warning', label: 'Watchtower down' };
  const [finding] = [...replicas, ...watchtowers].flatMap((node) => listNodeFindings(node, overview));
  return finding ?? { tone: 'good', label: 'Healthy' };
}
