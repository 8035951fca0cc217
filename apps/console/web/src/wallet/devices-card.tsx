import { type ActiveGrant, type GrantList, InputError, type Nereid } from '@nereid/sdk';
import { useState } from 'preact/hooks';
import { ActionButton, Card, ErrorNotice, TextField } from '../components/basic.js';
import { type Column, Table } from '../components/table.js';
import { formatDate, formatMoney } from '../format.js';
import { type Polled, useAction } from '../hooks.js';
import type { Account } from './accounts.js';
import { EndGrantButton } from './end-grant-button.js';
import { describeLimits, selectGrants } from './grants.js';
import { describeWalletError, parsePositiveAmount } from './messages.js';

export function DevicesCard({
  client,
  account,
  grants,
}: {
  client: Nereid;
  account: Account;
  grants: Polled<GrantList>;
}) {
  const { currency } = client.genesis;
  const [label, setLabel] = useState('');
  const [dailyText, setDailyText] = useState('50.00');
  const [paymentText, setPaymentText] = useState('20.00');
  const addition = useAction(
    async () => {
      const periodLimit = parsePositiveAmount(client, dailyText);
      const paymentLimit = parsePositiveAmount(client, paymentText);
      if (paymentLimit > periodLimit) throw new InputError('of one payment is above that of a day', 'limit');
      await account.devices.addDevice({ label: label.trim(), periodLimit, paymentLimit });
      setLabel('');
    },
    describeWalletError,
    JSON.stringify([label, dailyText, paymentText]),
  );
  const columns: Column<ActiveGrant>[] = [
    {
      title: 'Device',
      kind: 'wrap',
      renderCell: ({ terms }) => terms.label || <code>{terms.grantee.slice(0, 12)}</code>,
    },
    { title: 'Limit', kind: 'wrap', renderCell: ({ terms }) => describeLimits(terms.limits, currency) },
    {
      title: 'Spent',
      hint: 'In the current period',
      renderCell: ({ usage }) => formatMoney(usage.spent, currency),
    },
    { title: 'Expires', renderCell: ({ terms }) => formatDate(Number(terms.expiresAt)) },
    {
      title: '',
      renderCell: ({ id, terms }) => (
        <EndGrantButton
          key={id}
          verb="Revoke"
          terms={terms}
          end={() => account.tracker.wallet.revokeDevice(terms.grantee)}
        >
          It can never pay or read again, and the subscriptions that it has signed end. Its holds stay.
        </EndGrantButton>
      ),
    },
  ];
  return (
    <Card title="Devices" aside="Each has its own key and limits">
      {grants.value && (
        <Table
          columns={columns}
          rows={selectGrants(grants.value, 'device')}
          emptyText="No device can pay from this wallet."
          hasRowLabels
        />
      )}
      {grants.error !== undefined && <p class="muted">The list cannot be read now, so it may be outdated.</p>}
      <form class="inline" onSubmit={(event) => event.preventDefault()}>
        <TextField label="Name of a new device" value={label} onChange={setLabel} />
        <TextField label={`Limit per day, ${currency.code}`} value={dailyText} onChange={setDailyText} />
        <TextField
          label={`Limit per payment, ${currency.code}`}
          value={paymentText}
          onChange={setPaymentText}
        />
        <ActionButton action={addition} isDisabled={label.trim() === ''}>
          Add the device
        </ActionButton>
      </form>
      <ErrorNotice error={addition.error} />
    </Card>
  );
}
