// Derives the state of nodes, zones and the network from an overview.
import type { LedgerHead } from '@nereid/sdk';
import type { NodeReport, Overview, Traffic } from './api.js';

export type ZoneAccount = LedgerHead['summary']['zones'][number];

export interface Status {
  readonly tone: 'critical' | 'warning' | 'good';
  readonly label: string;
}

export interface ZoneHealth {
  readonly zone: number;
  readonly status: Status;
  readonly replicas: readonly NodeReport[];
  readonly leader?: NodeReport;
  readonly activeWatchtowers: readonly string[];
  /** How many blocks the slowest reachable replica is behind the leader. */
  readonly replicaLag?: number;
  /** How many of the leader's blocks two watchtowers have not stored yet. */
  readonly releaseLag?: number;
  readonly account?: ZoneAccount;
  readonly traffic: Traffic;
}

/** A healthy zone answers within a few ledger blocks. The SealCountdown alert has the same limit. */
const MAX_UNACKNOWLEDGED_BLOCKS = 20n;
const TONES_BY_SEVERITY = ['critical', 'warning', 'good'];

export const compareSeverity = (first: Status, second: Status) =>
  TONES_BY_SEVERITY.indexOf(first.tone) - TONES_BY_SEVERITY.indexOf(second.tone);

export function assessNode({ name, error, gauges }: NodeReport): Status {
  if (error !== undefined) return { tone: 'critical', label: 'Unreachable' };
  if (gauges.nereid_zone_caught_up === 0) return { tone: 'warning', label: 'Recovering' };
  if (
    Object.entries(gauges).some(
      ([series, value]) => series.startsWith('nereid_watchtower_active') && value === 0,
    )
  ) {
    return { tone: 'warning', label: 'Inactive for a zone' };
  }
  if (!name.startsWith('zone-')) return { tone: 'good', label: 'Ready' };
  return { tone: 'good', label: gauges.nereid_zone_serving === 1 ? 'Leader' : 'Follower' };
}

export function assessZones({ nodes, zones, ledger }: Overview): ZoneHealth[] {
  const sealedCount = ledger?.summary.zones.filter(({ sealedAt }) => sealedAt > 0n).length ?? 0;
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
      activeWatchtowers: nodes
        .filter(({ gauges }) => gauges[`nereid_watchtower_active{zone="${zone}"}`] === 1)
        .map(({ name }) => name),
      replicaLag:
        height === undefined
          ? undefined
          : height - Math.min(...replicas.map(({ gauges }) => gauges.nereid_zone_height ?? height)),
      releaseLag:
        height === undefined ? undefined : height - (leader?.gauges.nereid_zone_released_height ?? height),
    };
    return {
      ...health,
      status: getZoneStatus(health, ledger?.signedHeader.header.height ?? 0n, sealedCount),
    };
  });
}

export function assessNetwork(overview: Overview): Status {
  if (overview.nodes.some(({ name, error }) => name === 'ledger' && error !== undefined))
    return { tone: 'critical', label: 'Ledger unreachable' };
  const statuses = assessZones(overview).map(({ status }) => status);
  for (const [tone, adjective] of [
    ['critical', 'critical'],
    ['warning', 'degraded'],
  ] as const) {
    const count = statuses.filter((status) => status.tone === tone).length;
    if (count > 0) return { tone, label: `${count} of ${statuses.length} zones ${adjective}` };
  }
  return { tone: 'good', label: 'All zones healthy' };
}

/** Returns how long the seal countdown has run, or undefined if it does not run. */
export function countUnacknowledgedBlocks(account: ZoneAccount, ledgerHeight: bigint): bigint | undefined {
  return account.unacknowledgedSince === 0n || account.sealedAt > 0n
    ? undefined
    : ledgerHeight - account.unacknowledgedSince;
}

function getZoneStatus(
  { account, leader, replicas, activeWatchtowers }: Omit<ZoneHealth, 'status'>,
  ledgerHeight: bigint,
  sealedCount: number,
): Status {
  const unacknowledgedBlocks = (account && countUnacknowledgedBlocks(account, ledgerHeight)) ?? 0n;
  const rules: [boolean, Status['tone'], string][] = [
    [(account?.sealedAt ?? 0n) > 0n, 'critical', 'Sealed'],
    [account?.keys.at(-1)?.retired === true, 'critical', 'Key retired'],
    [!leader, 'critical', 'No leader'],
    [activeWatchtowers.length < 2, 'critical', 'No watchtower quorum'],
    [unacknowledgedBlocks > MAX_UNACKNOWLEDGED_BLOCKS, 'critical', 'Seal countdown'],
    [replicas.some((replica) => assessNode(replica).tone !== 'good'), 'warning', 'Replica down'],
    [activeWatchtowers.length < 3, 'warning', 'Watchtower down'],
    // A link to a sealed zone is down permanently.
    [(leader?.gauges.nereid_zone_links_down ?? 0) > sealedCount, 'warning', 'Link down'],
  ];
  const [, tone, label] = rules.find(([applies]) => applies) ?? [true, 'good', 'Healthy'];
  return { tone, label };
}
