import { useState } from 'preact/hooks';
import { Badge, Card } from '../components/basic.js';
import { type Column, Table } from '../components/table.js';
import { formatBytes, formatDuration, NO_VALUE } from '../format.js';
import type { NodeReport } from '../model/api.js';
import { assessNode, compareSeverity } from '../model/health.js';
import type { PageProps } from './props.js';

const formatSince = (unixSeconds?: number) =>
  unixSeconds === undefined ? NO_VALUE : formatDuration(Date.now() / 1000 - unixSeconds);
const formatUntil = (unixSeconds?: number) =>
  unixSeconds === undefined ? NO_VALUE : formatDuration(unixSeconds - Date.now() / 1000);

const COLUMNS: Column<NodeReport>[] = [
  { title: 'Node', renderCell: ({ name }) => name },
  {
    title: 'Status',
    kind: 'wrap',
    renderCell: (node) => {
      const { tone, label } = assessNode(node);
      return (
        <>
          <Badge tone={tone}>{label}</Badge> <span class="muted">{node.error}</span>
        </>
      );
    },
  },
  {
    title: 'Uptime',
    kind: 'numeric',
    renderCell: ({ gauges }) => formatSince(gauges.process_start_time_seconds),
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
    renderCell: ({ gauges }) => formatUntil(gauges.nereid_certificate_expiry_time_seconds),
  },
];

export function NodesPage({ overview }: PageProps) {
  const [filter, setFilter] = useState('');
  const nodes = overview.nodes
    .filter(({ name }) => name.includes(filter.trim().toLowerCase()))
    .sort((first, second) => compareSeverity(assessNode(first), assessNode(second)));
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
      <Table columns={COLUMNS} rows={nodes} emptyText={`No node's name contains "${filter}".`} />
    </Card>
  );
}
