import type { Genesis } from '@nereid/sdk';
import { useRef, useState } from 'preact/hooks';
import { Badge, Bar, Card, ErrorNotice, Stat, type Tone } from '../components/basic.js';
import { type Column, Table } from '../components/table.js';
import { formatCount, formatDecimal, formatDuration, NO_VALUE, shortenAddress } from '../format.js';
import { usePoll } from '../hooks.js';
import { type Exit, fetchExits } from '../model/api.js';
import { countUnacknowledgedBlocks, type ZoneAccount } from '../model/health.js';
import { sumAmounts } from '../model/netting.js';
import type { PageProps } from './props.js';

const PAGE_SIZE = 25;
export const PHASES: Record<Exit['phase'], [Tone, string]> = {
  queued: ['neutral', 'Queued'],
  awaiting_acknowledgement: ['warning', 'Awaiting the zone'],
  challenge_window: ['primary', 'Challenge window'],
  awaiting_attestation: ['warning', 'Awaiting the watchtowers'],
  due: ['warning', 'Due'],
  paid: ['good', 'Paid'],
};

const formatBlocks = (blockCount: number, genesis: Genesis) =>
  formatDuration((blockCount * genesis.blockIntervalMillis) / 1000);

export function ExitsPage({ network, overview: { ledger, nodes } }: PageProps) {
  const [selectedZone, setSelectedZone] = useState<number>();
  const firstZone = useRef<number>(undefined);
  if (!ledger) return <p class="muted">Waiting for the ledger…</p>;
  const { genesis } = network.client;
  const { currency } = genesis;
  const accounts = ledger.summary.zones.map((account, zone) => ({ ...account, zone }));
  const affected = accounts
    .filter(
      (account) =>
        account.openExitCount +
          account.exitPayoutsPaid +
          account.payoutsWaiting +
          account.unacknowledgedSince +
          account.sealedAt >
        0n,
    )
    .sort((first, second) => Number(second.openExitCount - first.openExitCount));
  // The list opens at the zone with the most exits, and then changes only when the operator chooses.
  const zone = selectedZone ?? (firstZone.current ??= affected[0]?.zone ?? 0);
  const getQueueDepth = (lane: string) =>
    formatCount(
      nodes.find(({ gauges }) => gauges.nereid_ledger_leader === 1)?.gauges[
        `nereid_ledger_queue_depth{lane="${lane}"}`
      ],
    );

  const columns: Column<ZoneAccount & { zone: number }>[] = [
    { title: 'Zone', renderCell: (account) => account.zone },
    {
      title: 'Seal countdown',
      kind: 'wide',
      renderCell: (account) => {
        if (account.sealedAt > 0n)
          return <Badge tone="critical">Sealed at block {formatCount(account.sealedAt)}</Badge>;
        const elapsedBlocks = countUnacknowledgedBlocks(account, ledger.signedHeader.header.height);
        return elapsedBlocks === undefined ? (
          'Not running'
        ) : (
          <Countdown
            tone="critical"
            blockCount={genesis.challengeWindow - Number(elapsedBlocks)}
            genesis={genesis}
          />
        );
      },
    },
    { title: 'Open exits', kind: 'numeric', renderCell: (account) => formatCount(account.openExitCount) },
    {
      title: 'Paid',
      kind: 'numeric',
      renderCell: (account) => formatDecimal(account.exitPayoutsPaid, currency),
    },
    {
      title: 'Due but unpaid',
      kind: 'numeric',
      renderCell: (account) => formatDecimal(account.payoutsWaiting, currency),
    },
  ];
  return (
    <>
      <div class="stats">
        <Stat
          label="Open exits"
          value={formatCount(sumAmounts(accounts.map((account) => account.openExitCount)))}
          detail={`${getQueueDepth('exits')} exits and ${getQueueDepth('challenges')} challenges are queued`}
        />
        <Stat
          label={`Paid to exits, ${currency.code}`}
          value={formatDecimal(sumAmounts(accounts.map((account) => account.exitPayoutsPaid)), currency)}
          detail="Since the genesis"
        />
        <Stat
          label="Challenge window"
          value={formatBlocks(genesis.challengeWindow, genesis)}
          detail={`${formatCount(genesis.challengeWindow)} ledger blocks`}
        />
      </div>
      <Card title="Zones with exits or a countdown">
        <Table
          columns={columns}
          rows={affected}
          emptyText="No zone has an exit, and no seal countdown runs."
        />
      </Card>
      <ExitList
        key={zone}
        zone={zone}
        zoneCount={accounts.length}
        genesis={genesis}
        onSelectZone={setSelectedZone}
      />
    </>
  );
}

function ExitList({
  zone,
  zoneCount,
  genesis,
  onSelectZone,
}: {
  zone: number;
  zoneCount: number;
  genesis: Genesis;
  onSelectZone: (zone: number) => void;
}) {
  const [fromIndex, setFromIndex] = useState(0);
  const page = usePoll(() => fetchExits(zone, fromIndex, PAGE_SIZE), 2000, String(fromIndex));
  // The count outlives a page's loading, so that the buttons keep the keyboard's focus.
  const knownCount = useRef(0);
  const exitCount = (knownCount.current = Number(page.value?.exit_count ?? knownCount.current));
  const lastPageIndex = Math.max(0, Math.ceil(exitCount / PAGE_SIZE) - 1) * PAGE_SIZE;
  const { currency } = genesis;
  const columns: Column<Exit>[] = [
    { title: 'Channel', renderCell: ({ channel }) => <code title={channel}>{shortenAddress(channel)}</code> },
    {
      title: 'Phase',
      renderCell: ({ phase }) => <Badge tone={PHASES[phase][0]}>{PHASES[phase][1]}</Badge>,
    },
    {
      title: 'Window',
      kind: 'wide',
      renderCell: (exit) =>
        exit.phase === 'challenge_window' ? (
          <Countdown tone="primary" blockCount={Number(exit.blocks_until_due)} genesis={genesis} />
        ) : (
          NO_VALUE
        ),
    },
    { title: 'Filed in block', kind: 'numeric', renderCell: (exit) => formatCount(BigInt(exit.included_at)) },
    {
      title: 'Balance in evidence',
      kind: 'numeric',
      renderCell: ({ balance }) => formatDecimal(BigInt(balance), currency),
    },
    {
      title: 'Paid',
      kind: 'numeric',
      renderCell: (exit) => formatDecimal(BigInt(exit.paid_total), currency),
    },
  ];
  const zoneSelector = (
    <select
      aria-label="Zone"
      value={zone}
      onChange={(event) => onSelectZone(Number(event.currentTarget.value))}
    >
      {Array.from({ length: zoneCount }, (_, index) => (
        <option value={index}>Zone {index}</option>
      ))}
    </select>
  );
  return (
    <Card title="Exits, oldest first" aside={zoneSelector}>
      <ErrorNotice error={page.error} />
      {page.value && (
        <Table columns={columns} rows={page.value.exits} emptyText={`Zone ${zone} has no exits.`} />
      )}
      {exitCount > PAGE_SIZE && (
        <div class="row">
          {Object.entries({
            Previous: Math.max(fromIndex - PAGE_SIZE, 0),
            Next: Math.min(fromIndex + PAGE_SIZE, lastPageIndex),
            Last: lastPageIndex,
          }).map(([label, index]) => (
            <button aria-disabled={index === fromIndex} onClick={() => setFromIndex(index)}>
              {label}
            </button>
          ))}
          <span class="muted">
            From {formatCount(fromIndex + 1)} of {formatCount(exitCount)}
          </span>
        </div>
      )}
    </Card>
  );
}

function Countdown({ tone, blockCount, genesis }: { tone: Tone; blockCount: number; genesis: Genesis }) {
  return (
    <>
      {formatCount(blockCount)} blocks left, about {formatBlocks(blockCount, genesis)}
      <Bar tone={tone} fraction={1 - blockCount / genesis.challengeWindow} />
    </>
  );
}
