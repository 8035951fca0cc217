import type { Address, Credit, Debit, Nereid, Receipt, Wallet } from '@nereid/sdk';
import { useRef, useState } from 'preact/hooks';
import { ActionButton, Badge, Card, Details, ErrorNotice, TextField } from '../components/basic.js';
import { type Column, ShowOlderButton, Table } from '../components/table.js';
import { formatDateTime, formatMoney, NO_VALUE, shortenAddress } from '../format.js';
import { useAction, usePoll } from '../hooks.js';
import { BalanceCard } from '../wallet/balance-card.js';
import { findRefundedId, readChain } from '../wallet/history.js';
import { describeWalletError, parsePositiveAmount } from '../wallet/messages.js';
import { payInvoice } from '../wallet/pay-invoice.js';
import { PaymentNotices } from '../wallet/payment-notice.js';
import { isUnresolved, type PaymentTracker } from '../wallet/payment-tracker.js';
import { ReceiptButton } from '../wallet/receipt-button.js';
import { useAccount } from '../wallet/use-account.js';
import type { PageProps } from './props.js';

const PAGE_LENGTH = 15;
const CREDIT_KINDS: Record<Credit['source'], string> = {
  payment: 'Received',
  deposit: 'Deposit',
  reclaim: 'Returned',
};
const DEBIT_KINDS: Record<Debit['status'], string> = {
  final: 'Paid',
  delivered: 'Paid through the ledger',
  pending: 'On its way',
  withdrawal: 'Withdrawal',
  reclaimed: 'Sent, then returned',
};

interface HistoryRow {
  readonly id: string;
  readonly receipt?: Receipt;
  readonly time: Date;
  readonly kind: string;
  readonly counterparty?: Address;
  readonly reference?: string;
  readonly amount: bigint;
}

export function WalletPage({ network: { client } }: PageProps) {
  const { tracker, error } = useAccount(client, 'shopper');
  if (!tracker) return <ErrorNotice error={error} />;
  return (
    <>
      <div class="columns">
        <BalanceCard client={client} role="shopper" wallet={tracker.wallet}>
          <p class="muted">
            The key is stored unencrypted in this browser, and signs here. It is for test money only.
          </p>
          <PaymentNotices payments={tracker.listPayments()} currency={client.genesis.currency} />
        </BalanceCard>
        <PaymentCard client={client} tracker={tracker} />
      </div>
      <HistoryCard client={client} wallet={tracker.wallet} />
    </>
  );
}

function PaymentCard({ client, tracker }: { client: Nereid; tracker: PaymentTracker }) {
  const { currency } = client.genesis;
  const [recipientText, setRecipientText] = useState('');
  const [amountText, setAmountText] = useState('');
  const [referenceText, setReferenceText] = useState('');
  const recipient = recipientText.trim();
  const isInvoice = recipient.toLowerCase().startsWith('nereid:');
  const invoice = usePoll(
    async () => (isInvoice ? client.parseInvoice(recipient) : undefined),
    60_000,
    recipient,
    describeWalletError,
  );

  const formText = JSON.stringify([recipient, amountText, referenceText]);
  const latestFormText = useRef(formText);
  latestFormText.current = formText;
  const sentFormText = useRef(formText);

  const payAddress = () => {
    const amount = parsePositiveAmount(client, amountText);
    // Entering an unresolved payment again repeats it, and so cannot pay twice.
    const unresolved = tracker
      .listPayments()
      .find(
        (other) =>
          isUnresolved(other) &&
          other.recipient.toLowerCase() === recipient.toLowerCase() &&
          other.amount === amount,
      );
    const reference = referenceText.trim() || (unresolved?.reference ?? crypto.randomUUID().slice(0, 18));
    const terms = { recipient, amount, reference };
    return tracker.trackPayment(terms, (options) => tracker.wallet.pay(terms, options));
  };
  const payment = useAction(
    async () => {
      sentFormText.current = formText;
      const result = await (invoice.value ? payInvoice(client, tracker, invoice.value) : payAddress());
      if (result?.status === 'abandoned' || result?.status === 'not_sent') return;
      if (latestFormText.current !== formText) return;
      // An empty form cannot be sent, so a second click pays nothing however late it comes.
      if (isInvoice) setRecipientText('');
      setAmountText('');
      setReferenceText('');
    },
    describeWalletError,
    formText,
  );
  const editField = (setText: (text: string) => void) => (text: string) => {
    setText(text);
    tracker.dismissFailures();
  };

  return (
    <Card title="Send a payment">
      <form onSubmit={(event) => event.preventDefault()}>
        <TextField label="Address or invoice" value={recipientText} onChange={editField(setRecipientText)} />
        {!isInvoice && (
          <TextField
            label={`Amount, ${currency.code}`}
            value={amountText}
            onChange={editField(setAmountText)}
          />
        )}
        {!isInvoice && (
          <TextField
            label="Reference (optional; a recipient is paid once per reference)"
            value={referenceText}
            onChange={editField(setReferenceText)}
          />
        )}
        {invoice.value && (
          <Details
            entries={{
              For: invoice.value.description,
              Merchant: <code>{invoice.value.merchant}</code>,
              Amount: formatMoney(invoice.value.amount, currency),
              Reference: invoice.value.reference,
              Expires: (
                <>
                  {formatDateTime(Number(invoice.value.expiresAt))}{' '}
                  {invoice.value.expiresAt < Date.now() && <Badge tone="warning">Expired</Badge>}
                </>
              ),
            }}
          />
        )}
        <ErrorNotice error={invoice.error} />
        <ActionButton
          action={payment}
          isPrimary
          isDisabled={isInvoice ? !invoice.value : recipient === '' || amountText.trim() === ''}
        >
          Pay
        </ActionButton>
        {payment.isRunning && formText !== sentFormText.current && (
          <p class="muted">Another payment is in progress. Wait for it, or cancel it.</p>
        )}
      </form>
      <ErrorNotice error={payment.error} />
    </Card>
  );
}

function HistoryCard({ client, wallet }: { client: Nereid; wallet: Wallet }) {
  const [rowCount, setRowCount] = useState(PAGE_LENGTH);
  const { value: rows, error } = usePoll(() => fetchHistory(wallet), 1000);
  const columns: Column<HistoryRow>[] = [
    {
      title: 'Amount',
      kind: 'numeric',
      renderCell: ({ amount }) => formatMoney(amount, client.genesis.currency),
    },
    { title: 'Entry', renderCell: ({ kind }) => kind },
    { title: 'Time', renderCell: ({ time }) => formatDateTime(time) },
    {
      title: 'Counterparty',
      renderCell: ({ counterparty }) =>
        counterparty ? <code title={counterparty}>{shortenAddress(counterparty)}</code> : NO_VALUE,
    },
    { title: 'Reference', kind: 'wrap', renderCell: ({ reference = NO_VALUE }) => reference },
    {
      title: '',
      renderCell: ({ id, receipt }) =>
        receipt && (
          <div class="row actions">
            <ReceiptButton id={id} receipt={receipt} currency={client.genesis.currency} />
          </div>
        ),
    },
  ];
  return (
    <Card title="Recent activity" aside="Every entry is verified">
      {rows && (
        <Table columns={columns} rows={rows.slice(0, rowCount)} emptyText="Nothing yet." isStackable />
      )}
      {error !== undefined && <p class="muted">The history cannot be read now, so it may lack entries.</p>}
      {rows && rows.length > PAGE_LENGTH && (
        <ShowOlderButton
          hasMore={rows.length > rowCount}
          onClick={() => setRowCount(rowCount + PAGE_LENGTH)}
        />
      )}
    </Card>
  );
}

async function fetchHistory(wallet: Wallet): Promise<HistoryRow[]> {
  const [credits, debits] = await Promise.all([readChain(wallet.credits), readChain(wallet.debits)]);
  const paidReferences = new Map<string | undefined, string>(
    debits.map(({ id, reference }) => [id, reference]),
  );
  const describeReference = ({ reference }: Credit) => {
    const paidReference = paidReferences.get(findRefundedId(reference));
    return paidReference === undefined ? reference : `Refund of ${paidReference}`;
  };
  const rows = [
    ...credits.map((credit) => ({
      ...credit,
      kind: CREDIT_KINDS[credit.source],
      counterparty: credit.sender,
      reference: describeReference(credit),
    })),
    ...debits.map((debit) => ({
      ...debit,
      kind: DEBIT_KINDS[debit.status],
      counterparty: debit.recipient,
      amount: -debit.amount,
    })),
  ];
  return rows.sort((first, second) => second.time.getTime() - first.time.getTime());
}
