import { useState } from 'preact/hooks';
import { AuditNotices } from '../components/audit-notices.js';
import { ActionButton, Card, ErrorNotice, Stat } from '../components/basic.js';
import { FlowMatrix } from '../components/flow-matrix.js';
import { type Column, Table } from '../components/table.js';
import { formatDateTime, formatDecimal, formatPercent } from '../format.js';
import { useAction, useStoredText } from '../hooks.js';
import { fetchAudit, type Network, type ValidAudit } from '../model/api.js';
import {
  computeFraction,
  netPairs,
  type NettingSummary,
  subtractFlows,
  summarizeNetting,
} from '../model/netting.js';
import type { PageProps } from './props.js';

interface Baseline {
  readonly time: number;
  readonly flows: readonly (readonly string[])[];
}

export function NettingPage(props: PageProps) {
  const { network, audit } = props;
  return (
    <>
      <AuditNotices {...props} />
      {audit.value?.isValid && <NettingReport network={network} audit={audit.value} />}
    </>
  );
}

/** The newest audit is a few seconds old, so counting from it would include earlier payments. */
async function fetchBaseline(network: Network): Promise<Baseline> {
  const audit = await fetchAudit(network, 'next');
  if (!audit.isValid) throw new Error(audit.reason);
  return { time: audit.result.time.getTime(), flows: audit.flows.map((row) => row.map(String)) };
}

function NettingReport({ network, audit }: { network: Network; audit: ValidAudit }) {
  const { currency } = network.client.genesis;
  const [baselineText, setBaselineText] = useStoredText(
    `nereid:${network.client.networkId}:netting-baseline`,
  );
  const baseline = baselineText ? (JSON.parse(baselineText) as Baseline) : undefined;
  const toggle = useAction(async () =>
    setBaselineText(baseline ? '' : JSON.stringify(await fetchBaseline(network))),
  );
  const [isNet, setIsNet] = useState(false);
  const flows = baseline
    ? subtractFlows(
        audit.flows,
        baseline.flows.map((row) => row.map(BigInt)),
      )
    : audit.flows;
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
          {baseline ? formatDateTime(baseline.time) : 'the genesis'} to{' '}
          {formatDateTime(Math.max(audit.result.time.getTime(), baseline?.time ?? 0))}.
        </p>
        <ActionButton action={toggle}>
          {toggle.isRunning
            ? 'Waiting for the next audit…'
            : baseline
              ? 'Count from the genesis'
              : 'Count from now'}
        </ActionButton>
      </div>
      <ErrorNotice error={toggle.error} />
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
