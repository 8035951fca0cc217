import { useState } from 'preact/hooks';
import { Badge, Bar, Card, Dot, Notice, Stat, type Tone } from '../components/basic.js';
import { LineChart } from '../components/line-chart.js';
import { type Column, Table } from '../components/table.js';
import {
  formatCount,
  formatDecimal,
  formatDuration,
  formatMillis,
  formatPercent,
  NO_VALUE,
} from '../format.js';
import type { NodeReport, Traffic } from '../model/api.js';
import {
  assessNode,
  assessZones,
  compareSeverity,
  countUnacknowledgedBlocks,
  type Finding,
  listFindings,
  type ZoneHealth,
} from '../model/health.js';
import type { PageProps } from './props.js';

const MAX_FINDING_COUNT = 12;
const FINDING_COLUMNS: Column<Finding>[] = [
  { title: 'Problem', renderCell: ({ tone, label }) => <Badge tone={tone}>{label}</Badge> },
  { title: 'Where', renderCell: ({ subject }) => subject },
  { title: 'Detail', kind: 'wrap', renderCell: ({ message }) => message },
];

export function OverviewPage({ network, overview }: PageProps) {
  const [rangeMinutes, setRangeMinutes] = useState(2);
  const { ledger, nodes } = overview;
  const startTime = Number(overview.history.at(-1)?.time) - rangeMinutes * 60_000;
  const history = overview.history.filter(({ time }) => Number(time) >= startTime);
  const { currency } = network.client.genesis;
  const zones = assessZones(overview).sort((first, second) => compareSeverity(first.status, second.status));
  const traffic = history.at(-1)?.traffic;
  const times = history.map(({ time }) => Number(time));
  const createSeries = (name: string, tone: Tone, field: keyof Traffic) => ({
    name,
    tone,
    values: history.map((sample) => sample.traffic[field]),
  });
  const openZones = zones.filter(({ zone }) => !overview.sealedZones.includes(zone));
  const channelCounts = openZones.map(({ leader }) => leader?.gauges.nereid_zone_channels ?? NaN);
  /** NaN while an open zone reports no count. */
  const channelCount = channelCounts.reduce((sum, count) => sum + count, 0);
  const findings = listFindings(overview);
  const statuses = nodes.map((node) => assessNode(node, overview)).filter(({ tone }) => tone !== 'neutral');
  const renderDot = (node: NodeReport) => {
    const { tone, label } = assessNode(node, overview);
    return <Dot tone={tone} label={`${node.name}: ${label}`} />;
  };
  const maximumRate = Math.max(1, ...zones.map((zone) => zone.traffic.final_rate));

  const columns: Column<ZoneHealth>[] = [
    { title: 'Zone', renderCell: ({ zone }) => zone },
    { title: 'Status', renderCell: ({ status }) => <Badge tone={status.tone}>{status.label}</Badge> },
    { title: 'Leader', renderCell: ({ leader }) => leader?.name ?? NO_VALUE },
    { title: 'Replicas', renderCell: ({ replicas }) => replicas.map(renderDot) },
    { title: 'Watchtowers', renderCell: ({ watchtowers }) => watchtowers.map(renderDot) },
    { title: 'Payments/s', kind: 'numeric', renderCell: (zone) => formatCount(zone.traffic.final_rate) },
    {
      title: '',
      renderCell: (zone) => <Bar tone="primary" fraction={zone.traffic.final_rate / maximumRate} />,
    },
    { title: 'p99', kind: 'numeric', renderCell: (zone) => formatMillis(zone.traffic.p99_millis) },
    {
      title: 'Height',
      kind: 'numeric',
      renderCell: ({ leader }) => formatCount(leader?.gauges.nereid_zone_height),
    },
    {
      title: 'Replica lag',
      hint: 'Blocks by which the slowest reachable replica is behind the leader',
      kind: 'numeric',
      renderCell: ({ replicaLag }) => formatCount(replicaLag),
    },
    {
      title: 'Release lag',
      hint: 'Blocks that two watchtowers have not stored yet',
      kind: 'numeric',
      renderCell: ({ releaseLag }) => formatCount(releaseLag),
    },
    {
      title: 'Pending',
      hint: "Transfers that await the recipient zone's signature",
      kind: 'numeric',
      renderCell: ({ leader }) => formatCount(leader?.gauges.nereid_zone_pending_transfers),
    },
    {
      title: 'Cap used',
      hint: 'The unsettled net outflow, as a share of the bond',
      kind: 'numeric',
      renderCell: ({ leader, account }) =>
        formatPercent(
          leader && account && (leader.gauges.nereid_zone_unsettled_outflow ?? 0) / Number(account.bond),
        ),
    },
  ];

  return (
    <>
      {network.hasFaucet && channelCount === 0 && openZones.length === zones.length && (
        <p class="notice primary">
          This development cluster has no channels yet. <a href="#checkout">Make the first payment</a>.
        </p>
      )}
      {zones.map(({ zone, status, account }) => {
        const height = ledger?.signedHeader.header.height ?? 0n;
        const elapsedBlocks = account && countUnacknowledgedBlocks(account, height);
        if (elapsedBlocks === undefined || status.tone !== 'critical') return null;
        const { challengeWindow, blockIntervalMillis } = network.client.genesis;
        const seconds = ((challengeWindow - Number(elapsedBlocks)) * blockIntervalMillis) / 1000;
        return (
          <Notice tone="critical" title={`Zone ${zone} is sealed in about ${formatDuration(seconds)}`}>
            unless it answers the ledger first. A seal is permanent. See <a href="#exits">its exits</a>.
          </Notice>
        );
      })}
      {findings.length > 0 && (
        <Card
          title="Problems"
          aside={
            findings.length > MAX_FINDING_COUNT && `The worst ${MAX_FINDING_COUNT} of ${findings.length}`
          }
        >
          <Table columns={FINDING_COLUMNS} rows={findings.slice(0, MAX_FINDING_COUNT)} isStackable />
        </Card>
      )}
      <div class="stats">
        <Stat
          label="Payments per second"
          value={formatCount(traffic?.final_rate)}
          detail="Final, in all zones"
        />
        <Stat
          label="Latency, p99"
          value={formatMillis(traffic?.p99_millis)}
          detail={`Median ${formatMillis(traffic?.p50_millis)}`}
        />
        <Stat
          label={`Pool, ${currency.code}`}
          value={ledger ? formatDecimal(ledger.summary.pool, currency) : NO_VALUE}
          detail={
            Number.isNaN(channelCount)
              ? 'The channel count is unknown'
              : `${formatCount(channelCount)} channels`
          }
        />
        <Stat
          label="Nodes ready"
          value={`${statuses.filter(({ tone }) => tone !== 'critical').length} of ${statuses.length}`}
          detail={`${openZones.filter(({ leader }) => leader).length} of ${openZones.length} zones have a leader`}
        />
      </div>
      <div class="row">
        {[2, 10].map((minutes) => (
          <button
            class="tab"
            aria-pressed={minutes === rangeMinutes}
            onClick={() => setRangeMinutes(minutes)}
          >
            Last {minutes} minutes
          </button>
        ))}
      </div>
      <div class="columns">
        <LineChart
          title="Throughput, per second"
          times={times}
          formatValue={formatCount}
          series={[
            createSeries('Final', 'primary', 'final_rate'),
            createSeries('Refused', 'warning', 'refused_rate'),
            createSeries('Overloaded', 'critical', 'overloaded_rate'),
          ]}
        />
        <LineChart
          title="Latency to receipt, ms"
          times={times}
          formatValue={formatMillis}
          series={[
            createSeries('p50', 'primary', 'p50_millis'),
            createSeries('p99', 'secondary', 'p99_millis'),
          ]}
        />
      </div>
      <Card title="Zones" aside="Zones with a problem come first">
        <Table columns={columns} rows={zones} hasRowLabels />
      </Card>
    </>
  );
}
