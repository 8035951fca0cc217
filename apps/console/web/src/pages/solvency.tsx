import { AuditProof, type ZoneAudit } from '@nereid/sdk';
import { assessAudit, AuditNotices } from '../components/audit-notices.js';
import { Badge, Bar, Card, Details, Legend } from '../components/basic.js';
import { type Column, Table } from '../components/table.js';
import { downloadJson } from '../download.js';
import {
  formatCount,
  formatDecimal,
  formatMillis,
  formatMoney,
  formatPercent,
  formatDateTime,
} from '../format.js';
import type { Network, ValidAudit } from '../model/api.js';
import type { Status, ZoneAccount } from '../model/health.js';
import { describeNegativeTitles } from '../model/negative-titles.js';
import { computeFraction, findMaximum } from '../model/netting.js';
import type { PageProps } from './props.js';

export function SolvencyPage(props: PageProps) {
  const { network, audit } = props;
  return (
    <>
      <AuditNotices {...props} />
      {audit.value?.isValid && (
        <AuditReport network={network} audit={audit.value} status={assessAudit(props)} />
      )}
    </>
  );
}

function AuditReport({
  network,
  audit: { proof, result, verificationMillis },
  status,
}: {
  network: Network;
  audit: ValidAudit;
  status?: Status;
}) {
  const isProved = status?.tone === 'good';
  const { currency } = network.client.genesis;
  const rows = result.zones.map((terms, zone) => ({
    ...terms,
    zone,
    account: proof.ledger.summary.zones[zone] as ZoneAccount,
  }));
  const maximum = findMaximum(rows.flatMap(({ slice, titles }) => [slice, titles]));
  const columns: Column<ZoneAudit & { zone: number; account: ZoneAccount }>[] = [
    {
      title: 'Zone',
      renderCell: ({ zone, status }) => (
        <>
          {zone}{' '}
          {status !== 'proved' && (
            <Badge tone="warning">
              {{ sealed: 'Sealed, unverified', attested: 'Down, attested', unproved: 'Unverified' }[status]}
            </Badge>
          )}
        </>
      ),
    },
    {
      title: '',
      kind: 'wide',
      renderCell: ({ slice, titles }) => (
        <>
          <Bar tone="primary" fraction={computeFraction(slice, maximum)} />
          <Bar tone="secondary" fraction={computeFraction(titles, maximum)} />
        </>
      ),
    },
    { title: 'Slice', kind: 'numeric', renderCell: ({ slice }) => formatDecimal(slice, currency) },
    { title: 'Titles', kind: 'numeric', renderCell: ({ titles }) => formatDecimal(titles, currency) },
    {
      title: 'Difference',
      kind: 'numeric',
      renderCell: ({ slice, titles }) => formatDecimal(slice - titles, currency),
    },
    { title: 'Bond', kind: 'numeric', renderCell: ({ account }) => formatDecimal(account.bond, currency) },
    {
      title: 'Bond used',
      kind: 'numeric',
      renderCell: ({ slice, account }) =>
        formatPercent(computeFraction(slice < 0n ? -slice : 0n, account.bond)),
    },
    {
      title: 'Books age',
      hint: 'Ledger blocks since the zone was last netted',
      kind: 'numeric',
      renderCell: ({ account }) => formatCount(result.epoch - account.booksIncludedAt),
    },
  ];
  return (
    <>
      <div class="columns">
        <Card
          title="The pool equation"
          aside={<Badge tone={status?.tone ?? 'warning'}>{isProved ? 'Balanced' : status?.label}</Badge>}
        >
          <Details
            entries={{
              Titles: formatMoney(result.titles, currency),
              '+ Uncredited deposits': formatMoney(result.uncreditedDeposits, currency),
              '+ Transfers in flight': formatMoney(result.inFlight, currency),
              '+ Withdrawals not yet paid': formatMoney(result.unpaidWithdrawals, currency),
              ...(result.unverifiedRemainder > 0n && {
                '+ Left for unverified zones': formatMoney(result.unverifiedRemainder, currency),
              }),
              '= The pool on the ledger': <span class="amount">{formatMoney(result.pool, currency)}</span>,
            }}
          />
        </Card>
        <Card
          title={isProved ? 'Verified in this browser' : 'What this browser checked'}
          aside={
            <button onClick={() => downloadJson(`audit-${proof.epoch}.json`, AuditProof.toJson(proof))}>
              Download proof
            </button>
          }
        >
          <Details
            entries={{
              Cut: `Ledger block ${formatCount(result.epoch)}, at ${formatDateTime(result.time)}`,
              Checked: `The signed books of ${result.zones.length - result.unverifiedZones.length} of ${result.zones.length} zones, in ${formatMillis(verificationMillis)}`,
              'Exit payouts': `${formatMoney(result.provedExitPayouts, currency)} proved, ${formatMoney(result.attestedExitPayouts, currency)} attested by a watchtower, ${formatMoney(result.unverifiedExitPayouts, currency)} unverified`,
              'Network id': <code>{network.client.networkId}</code>,
            }}
          />
        </Card>
      </div>
      <Card
        title={`Slices against titles, ${currency.code}`}
        aside={[
          <Legend tone="primary">Slice of the pool</Legend>,
          <Legend tone="secondary">Owners' titles</Legend>,
        ]}
      >
        <p class="muted">
          Titles move with each payment and slices with each netting, so they differ while payments flow. The
          bond caps a zone's net outflow between two nettings.
        </p>
        {describeNegativeTitles(result.zones, currency).map((text) => (
          <p class="muted">{text}</p>
        ))}
        <Table columns={columns} rows={rows} hasRowLabels />
      </Card>
    </>
  );
}
