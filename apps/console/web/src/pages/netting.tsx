import type { Currency } from '@nereid/sdk';
import { useState } from 'preact/hooks';
import { AuditNotices } from '../components/audit-notices.js';
import { Card, Stat } from '../components/basic.js';
import { FlowMatrix } from '../components/flow-matrix.js';
import { type Column, Table } from '../components/table.js';
import { formatDecimal, formatPercent, formatTime } from '../format.js';
import type { ValidAudit } from '../model/api.js';
import {
  computeFraction,
  netPairs,
  type NettingSummary,
  subtractFlows,
  summarizeNetting,
} from '../model/netting.js';
import type { PageProps } from './props.js';

export function NettingPage({ network, overview, audit }: PageProps) {
  return (
    <>
      <AuditNotices audit={audit} overview={overview} />
      {audit.value?.isValid && (
        <NettingReport currency={network.client.genesis.currency} audit={audit.value} />
      )}
    </>
  );
}

function NettingReport({ currency, audit }: { currency: Currency; audit: ValidAudit }) {
  const [baseline, setBaseline] = useState<ValidAudit>();
  const [isNet, setIsNet] = useState(false);
  const flows = baseline ? subtractFlows(audit.flows, baseline.flows) : audit.flows;
  const { gross, bilateral, multilateral, zones } = summarizeNetting(flows);
  const describeShare = (amount: bigint) =>
    `${formatPercent(computeFraction(amount, gross))} of the gross flow`;
  const columns: Column<NettingSummary['zones'][number]>[] = [
    { title: 'Zone', renderCell: ({ zone }) => zone },
    { title: 'Outgoing', kind: 'numeric', renderCell: ({ sent }) => formatDecimal(sent, currency) },
    { title: 'Incoming', kind: 'numeric', renderCell: ({ incoming }) => formatDecimal(incoming, currency) },
    {
      title: 'Net',
      kind: 'numeric',
      renderCell: ({ sent, incoming }) => formatDecimal(incoming - sent, currency),
    },
  ];
  return (
    <>
      <div class="row spread">
        <p class="muted">
          Cross-zone payments in the verified books, from{' '}
          {baseline ? formatTime(baseline.result.time) : 'the genesis'} to {formatTime(audit.result.time)}.
        </p>
        <button onClick={() => setBaseline(baseline ? undefined : audit)}>
          {baseline ? 'Count from the genesis' : 'Count from now'}
        </button>
      </div>
      <div class="stats">
        <Stat
          label={`Gross flow, ${currency.code}`}
          value={formatDecimal(gross, currency)}
          detail="Sent between zones"
        />
        <Stat
          label={`Net by pair, ${currency.code}`}
          value={formatDecimal(bilateral, currency)}
          detail={describeShare(bilateral)}
        />
        <Stat
          label={`Net across all zones, ${currency.code}`}
          value={formatDecimal(multilateral, currency)}
          detail={describeShare(multilateral)}
        />
      </div>
      <div class="columns">
        <Card
          title={`${isNet ? 'Net' : 'Gross'} flows, from row to column`}
          aside={<button onClick={() => setIsNet(!isNet)}>{isNet ? 'Show gross' : 'Show net'}</button>}
        >
          <FlowMatrix flows={isNet ? netPairs(flows) : flows} currency={currency} />
        </Card>
        <Card title={`Positions, ${currency.code}`}>
          <Table columns={columns} rows={zones} />
        </Card>
      </div>
    </>
  );
}
