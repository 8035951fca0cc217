import type { Credit, Nereid, Wallet } from '@nereid/sdk';
import { useEffect, useRef, useState } from 'preact/hooks';
import { Badge, Card, ErrorNotice } from '../components/basic.js';
import { type Column, ShowOlderButton, Table } from '../components/table.js';
import { formatDateTime, formatMoney, NO_VALUE, shortenAddress } from '../format.js';
import { usePoll } from '../hooks.js';
import { findRefundedId, readChain } from './history.js';
import { GrantBadges } from './grant-badges.js';
import { describeWalletError } from './messages.js';
import { PaymentNotices } from './payment-notice.js';
import type { PaymentTracker } from './payment-tracker.js';
import { ReceiptButton } from './receipt-button.js';
import { type RefundablePayment, RefundDialog, refundPayment } from './refund-dialog.js';
import { isInvoicePayment } from './shop-invoices.js';

const PAGE_LENGTH = 10;

interface Row {
  readonly credit: Credit;
  readonly refundedTotal: bigint;
  /** An earlier payment has paid its invoice. */
  readonly isDuplicate: boolean;
}

const foldText = (text: string) => text.normalize('NFC').trim().toLowerCase();

/** The payments that the shop has received, each with its receipt and a refund. It returns duplicates. */
export function ShopPayments({ client, shop }: { client: Nereid; shop: PaymentTracker }) {
  const { currency } = client.genesis;
  const [search, setSearch] = useState('');
  const [rowCount, setRowCount] = useState(PAGE_LENGTH);
  const [selected, setSelected] = useState<RefundablePayment>();
  const [refundError, setRefundError] = useState<string>();
  const rows = usePoll(() => fetchRows(client, shop.wallet), 1000, undefined, describeWalletError);
  const matches = rows.value?.filter(({ credit }) =>
    foldText(credit.reference ?? '').includes(foldText(search)),
  );

  const startRefund = (payment: RefundablePayment, amount: bigint) => {
    setRefundError(undefined);
    refundPayment(shop, payment, amount).catch((error: unknown) =>
      setRefundError(describeWalletError(error)),
    );
  };
  // One attempt for each visit of the page. After a failure the row still has its button.
  const attemptedIds = useRef(new Set<string>());
  useEffect(() => {
    for (const { credit, refundedTotal, isDuplicate } of rows.value ?? []) {
      if (!isDuplicate || !credit.receipt || refundedTotal > 0n || attemptedIds.current.has(credit.id))
        continue;
      attemptedIds.current.add(credit.id);
      startRefund({ credit, receipt: credit.receipt, refundedTotal }, credit.amount);
    }
  }, [rows.value]);

  const renderActions = ({ credit, refundedTotal }: Row) => {
    const { receipt } = credit;
    if (!receipt) return <span class="muted">Delivered by the ledger</span>;
    const isRefunded = refundedTotal >= credit.amount;
    return (
      <div class="row actions">
        {!isRefunded && refundedTotal > 0n && (
          <span class="muted">{formatMoney(refundedTotal, currency)} refunded</span>
        )}
        <ReceiptButton id={credit.id} receipt={receipt} currency={currency} />
        <button
          aria-disabled={isRefunded}
          onClick={() => isRefunded || setSelected({ credit, receipt, refundedTotal })}
        >
          {isRefunded ? 'Refunded' : refundedTotal > 0n ? 'Refund the rest' : 'Refund'}
        </button>
      </div>
    );
  };
  const columns: Column<Row>[] = [
    { title: 'Amount', kind: 'numeric', renderCell: ({ credit }) => formatMoney(credit.amount, currency) },
    {
      title: 'Reference',
      kind: 'wrap',
      renderCell: ({ credit, isDuplicate }) => (
        <>
          {credit.reference} {credit.isLate && <Badge tone="warning">Late</Badge>}{' '}
          {isDuplicate && <Badge tone="warning">Duplicate</Badge>}{' '}
          <GrantBadges transfer={credit.record.debit?.transfer} />
        </>
      ),
    },
    { title: 'Time', renderCell: ({ credit }) => formatDateTime(credit.time) },
    {
      title: 'Payer',
      renderCell: ({ credit: { sender } }) =>
        sender ? <code title={sender}>{shortenAddress(sender)}</code> : NO_VALUE,
    },
    { title: '', renderCell: renderActions },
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
      {matches && (
        <>
          <Table
            columns={columns}
            rows={matches.slice(0, rowCount)}
            emptyText={search.trim() === '' ? 'None yet.' : 'No payment has this reference.'}
            isStackable
          />
          {matches.length > PAGE_LENGTH && (
            <ShowOlderButton
              hasMore={matches.length > rowCount}
              onClick={() => setRowCount(rowCount + PAGE_LENGTH)}
            />
          )}
        </>
      )}
      {/* Below the table, so that they move no Refund button under the pointer. */}
      <PaymentNotices payments={shop.listPayments()} currency={currency} />
      <ErrorNotice error={refundError ?? rows.error} />
      {selected && (
        <RefundDialog
          client={client}
          payment={selected}
          onClose={() => setSelected(undefined)}
          onConfirm={(amount) => {
            setSelected(undefined);
            startRefund(selected, amount);
          }}
        />
      )}
    </Card>
  );
}

/** Returns every payment, newest first. */
async function fetchRows(client: Nereid, wallet: Wallet): Promise<Row[]> {
  const [credits, debits] = await Promise.all([readChain(wallet.credits), readChain(wallet.debits)]);
  const refundedTotals = new Map<string | undefined, bigint>();
  for (const { reference, amount } of debits) {
    const id = findRefundedId(reference);
    refundedTotals.set(id, (refundedTotals.get(id) ?? 0n) + amount);
  }
  const paidReferences = new Set<string>();
  return credits
    .filter(({ sender }) => sender)
    .map((credit) => {
      const reference = credit.reference ?? '';
      const isDuplicate = paidReferences.has(reference);
      if (isInvoicePayment(client, wallet, credit)) paidReferences.add(reference);
      return { credit, refundedTotal: refundedTotals.get(credit.id) ?? 0n, isDuplicate };
    })
    .reverse();
}
