import type { ActiveGrant, Currency, GrantList, Wallet } from '@nereid/sdk';
import { Badge, Card } from '../components/basic.js';
import { type Column, Table } from '../components/table.js';
import { formatDateTime, formatMoney, shortenAddress } from '../format.js';
import type { Polled } from '../hooks.js';
import { EndGrantButton } from './end-grant-button.js';
import { describeLimits, selectGrants } from './grants.js';

/** The shopper's mandates and holds. */
export function PayeeGrantsCard({
  currency,
  wallet,
  grants,
}: {
  currency: Currency;
  wallet: Wallet;
  grants: Polled<GrantList>;
}) {
  const columns: Column<ActiveGrant>[] = [
    {
      title: 'For',
      kind: 'wrap',
      renderCell: ({ terms }) => (
        <>
          {terms.label}{' '}
          {terms.kind === 'hold' ? (
            <Badge tone="secondary">Hold</Badge>
          ) : (
            <Badge tone="primary">Subscription</Badge>
          )}
        </>
      ),
    },
    {
      title: 'Payee',
      renderCell: ({ terms: { recipient = '' } }) => (
        <code title={recipient}>{shortenAddress(recipient)}</code>
      ),
    },
    { title: 'Limit', kind: 'wrap', renderCell: ({ terms }) => describeLimits(terms.limits, currency) },
    {
      title: 'Charged',
      hint: 'In the current period',
      renderCell: ({ usage }) => formatMoney(usage.spent, currency),
    },
    { title: 'Expires', renderCell: ({ terms }) => formatDateTime(Number(terms.expiresAt)) },
    {
      title: '',
      renderCell: ({ id, terms }) =>
        terms.kind === 'hold' ? (
          <div class="row actions muted">Only its payee can release it</div>
        ) : (
          <EndGrantButton key={id} verb="End" terms={terms} end={() => wallet.endMandate(terms)}>
            Its payee can never charge it again.
          </EndGrantButton>
        ),
    },
  ];
  return (
    <Card title="Subscriptions and holds" aside="Their payees never see your balance">
      {grants.value && (
        <Table
          columns={columns}
          rows={selectGrants(grants.value, 'mandate', 'hold')}
          emptyText="Nobody can charge this wallet."
          hasRowLabels
        />
      )}
      {grants.error !== undefined && <p class="muted">The list cannot be read now, so it may be outdated.</p>}
    </Card>
  );
}
