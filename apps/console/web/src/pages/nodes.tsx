import { useState } from 'preact/hooks';
import { Badge, Card } from '../components/basic.js';
import { type Column, Table } from '../components/table.js';
import { formatBytes, formatDuration, NO_VALUE } from '../format.js';
import type { NodeReport, Overview } from '../model/api.js';
import { assessNode, compareSeverity, findCertificateLifetime, listNodeFindings } from '../model/health.js';
import type { PageProps } from './props.js';

const formatSeconds = (seconds?: number) => (seconds === undefined ? NO_VALUE : formatDuration(seconds));

const listColumns = (overview: Overview): Column<NodeReport>[] => [
  { title: 'Node', renderCell: ({ name, server }) => (server ? `${name} on ${server}` : name) },
  {
    title: 'Status',
    kind: 'wrap',
    renderCell: (node) => {
      const { tone, label } = assessNode(node, overview);
      const messages = listNodeFindings(node, overview).map(({ message }) => message);
      return (
        <>
          <Badge tone={tone}>{label}</Badge> <span class="muted">{messages.join('; ')}</span>
        </>
      );
    },
  },
  {
    title: 'Uptime',
    kind: 'numeric',
    renderCell: ({ gauges: { process_start_time_seconds: startTime } }) =>
      formatSeconds(startTime && Number(overview.time) / 1000 - startTime),
  },
  {
    title: 'Heap used',
    kind: 'numeric',
    renderCell: ({ gauges }) => formatBytes(gauges.nereid_heap_used_bytes),
  },
  {
    title: 'Heap limit',
    kind: 'numeric',
    renderCell: ({ gauges }) => formatBytes(gauges.nereid_heap_max_bytes),
  },
  {
    title: 'Disk free',
    kind: 'numeric',
    renderCell: ({ gauges }) => formatBytes(gauges.nereid_disk_available_bytes),
  },
  {
    title: 'Certificate expires in',
    kind: 'numeric',
    renderCell: (node) => formatSeconds(findCertificateLifetime(node, overview)),
  },
];

export function NodesPage({ overview }: PageProps) {
  const [filter, setFilter] = useState('');
  const nodes = overview.nodes
    .filter(({ name, server = '' }) => `${name} ${server}`.includes(filter.trim().toLowerCase()))
    .sort((first, second) => compareSeverity(assessNode(first, overview), assessNode(second, overview)));
  const search = (
    <input
      type="search"
      aria-label="Filter by name"
      placeholder="Filter by name"
      value={filter}
      onInput={(event) => setFilter(event.currentTarget.value)}
    />
  );
  return (
    <Card title="Processes" aside={search}>
      <Table
        columns={listColumns(overview)}
        rows={nodes}
        emptyText={`No node's name contains "${filter}".`}
      />
    </Card>
  );
}
