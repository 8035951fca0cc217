import { type Credit, type Currency, type Nereid, Receipt, type Wallet } from '@nereid/sdk';
import { useState } from 'preact/hooks';
import { ActionButton, Badge, Card, ErrorNotice } from '../components/basic.js';
import { type Column, Table } from '../components/table.js';
import { downloadJson } from '../download.js';
import { formatDateTime, formatMoney, NO_VALUE, shortenAddress } from '../format.js';
import { useAction, usePoll } from '../hooks.js';
import { readNewest } from './history.js';
import { describeWalletError } from './messages.js';
import { PaymentNotices } from './payment-notice.js';
import type { PaymentTracker } from './payment-tracker.js';
import { READ_OPTIONS } from './use-account.js';

const ROW_COUNT = 10;

interface Row {
  readonly credit: Credit;
  /** A payment that the ledger has delivered has none. */
  readonly receipt: Receipt | undefined;
  readonly refundedTotal: bigint;
}

/** The payments that the shop has received, each with its receipt and a refund. */
export function ShopPayments({ client, shop }: { client: Nereid; shop: PaymentTracker }) {
  const { currency } = client.genesis;
  const [search, setSearch] = useState('');
  const reference = search.normalize('NFC').trim() || undefined;
  const rows = usePoll(() => fetchRows(shop.wallet, reference), 1000, reference, describeWalletError);
  const columns: Column<Row>[] = [
    { title: 'Amount', kind: 'numeric', renderCell: ({ credit }) => formatMoney(credit.amount, currency) },
    {
      title: 'Reference',
      kind: 'wrap',
      renderCell: ({ credit }) => (
        <>
          {credit.reference} {credit.isLate && <Badge tone="warning">Late</Badge>}
        </>
      ),
    },
    { title: 'Time', renderCell: ({ credit }) => formatDateTime(credit.time) },
    {
      title: 'Payer',
      renderCell: ({ credit: { sender } }) =>
        sender ? <code title={sender}>{shortenAddress(sender)}</code> : NO_VALUE,
    },
    {
      title: '',
      renderCell: ({ credit, receipt, refundedTotal }) =>
        !receipt ? (
          <span class="muted">Delivered by the ledger</span>
        ) : (
          <div class="row actions">
            <button
              onClick={() => downloadJson(`receipt-${credit.id.slice(0, 12)}.json`, Receipt.toJson(receipt))}
            >
              Receipt
            </button>
            <RefundButton
              key={credit.id}
              shop={shop}
              row={{ credit, receipt, refundedTotal }}
              currency={currency}
            />
          </div>
        ),
    },
  ];
  const searchField = (
    <input
      type="search"
      aria-label="Find by reference"
      placeholder="Find by reference"
      value={search}
      onInput={(event) => setSearch(event.currentTarget.value)}
    />
  );
  return (
    <Card title="Payments to the shop" aside={searchField}>
      {rows.value && (
        <Table
          columns={columns}
          rows={rows.value}
          emptyText={reference === undefined ? 'None yet.' : 'No payment has this reference.'}
          isStackable
        />
      )}
      {/* Below the table, so that they move no Refund button under the pointer. */}
      <PaymentNotices payments={shop.listPayments()} currency={currency} />
      <ErrorNotice error={rows.error} />
    </Card>
  );
}

function RefundButton({
  shop,
  row: { credit, receipt, refundedTotal },
  currency,
}: {
  shop: PaymentTracker;
  row: Row & { readonly receipt: Receipt };
  currency: Currency;
}) {
  const amount = credit.amount - refundedTotal;
  // The key names the remainder, so that a repeated click refunds it once.
  const key = refundedTotal === 0n ? 'full' : `rest-${amount}`;
  const terms = {
    recipient: receipt.debit.transfer.terms.sender,
    amount,
    reference: `refund:${credit.id}:${key}`,
  };
  const refund = useAction(
    () => shop.trackPayment(terms, (options) => shop.wallet.refund({ receipt, amount, key }, options)),
    describeWalletError,
  );
  const isRefunded = amount <= 0n || refund.value?.status === 'final';
  return (
    <>
      <ActionButton action={refund} isDisabled={isRefunded}>
        {isRefunded ? 'Refunded' : refundedTotal > 0n ? 'Refund the rest' : 'Refund'}
      </ActionButton>
      {!isRefunded && refundedTotal > 0n && (
        <span class="muted">{formatMoney(refundedTotal, currency)} refunded</span>
      )}
      <ErrorNotice error={refund.error} />
    </>
  );
}

async function fetchRows(wallet: Wallet, reference: string | undefined): Promise<Row[]> {
  const credits = await readNewest(wallet.credits, ROW_COUNT, reference);
  const deliveries = reference === undefined ? [] : await wallet.findDeliveries(reference, READ_OPTIONS);
  const rows = [...deliveries, ...credits].flatMap((credit) =>
    credit.sender ? [{ credit, receipt: credit.receipt }] : [],
  );
  return Promise.all(
    rows.map(async (row) => {
      const { entries } = await wallet.debits.getPage({ ...READ_OPTIONS, refundsOf: row.credit.id });
      return { ...row, refundedTotal: entries.reduce((total, { amount }) => total + amount, 0n) };
    }),
  );
}
