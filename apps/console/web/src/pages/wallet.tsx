import type { Address, Credit, Debit, DebitEvidence, Nereid, Receipt, Wallet } from '@nereid/sdk';
import { useRef, useState } from 'preact/hooks';
import { ActionButton, Badge, Card, Details, ErrorNotice, TextField } from '../components/basic.js';
import { type Column, ShowOlderButton, Table } from '../components/table.js';
import { formatDateTime, formatMoney, NO_VALUE, shortenAddress } from '../format.js';
import { useAction, usePoll } from '../hooks.js';
import type { Account } from '../wallet/accounts.js';
import { BalanceCard } from '../wallet/balance-card.js';
import { DevicesCard } from '../wallet/devices-card.js';
import { GrantBadges } from '../wallet/grant-badges.js';
import { useGrants } from '../wallet/grants.js';
import { findRefundedId, readChain } from '../wallet/history.js';
import { InvoiceParts } from '../wallet/invoice-parts.js';
import { describeWalletError, parsePositiveAmount } from '../wallet/messages.js';
import { OfferCard } from '../wallet/offer-card.js';
import { payInvoice } from '../wallet/pay-invoice.js';
import { PayeeGrantsCard } from '../wallet/payee-grants-card.js';
import { PaymentNotices } from '../wallet/payment-notice.js';
import { isUnresolved } from '../wallet/payment-tracker.js';
import { ReceiptButton } from '../wallet/receipt-button.js';
import { useSigner } from '../wallet/signer-field.js';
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
  readonly transfer?: DebitEvidence['transfer'];
  readonly time: Date;
  readonly kind: string;
  readonly counterparty?: Address;
  readonly reference?: string;
  readonly amount: bigint;
}

export function WalletPage({ network: { client }, query }: PageProps) {
  const { account, error } = useAccount(client, 'shopper');
  return account ? (
    <ShopperWallet client={client} account={account} query={new URLSearchParams(query)} />
  ) : (
    <ErrorNotice error={error} />
  );
}

interface Props {
  readonly client: Nereid;
  readonly account: Account;
  readonly query: URLSearchParams;
}

function ShopperWallet({ client, account, query }: Props) {
  const { tracker } = account;
  const grants = useGrants(tracker.wallet);
  return (
    <>
      {query.has('kind') && <OfferCard client={client} account={account} query={query} />}
      <div class="columns">
        <BalanceCard client={client} role="shopper" wallet={tracker.wallet} grants={grants.value}>
          <p class="muted">
            The key is stored unencrypted in this browser, and signs here. It is for test money only.
          </p>
          <PaymentNotices payments={tracker.listPayments()} currency={client.genesis.currency} />
        </BalanceCard>
        <PaymentCard client={client} account={account} query={query} />
      </div>
      <DevicesCard client={client} account={account} grants={grants} />
      <PayeeGrantsCard currency={client.genesis.currency} wallet={tracker.wallet} grants={grants} />
      <HistoryCard client={client} wallet={tracker.wallet} />
    </>
  );
}

function PaymentCard({ client, account, query }: Props) {
  const { currency } = client.genesis;
  const { tracker, devices } = account;
  const { device, field: signerField } = useSigner(devices);
  const [recipientText, setRecipientText] = useState(query.get('invoice') ?? '');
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

  const formText = JSON.stringify([recipient, amountText, referenceText, device]);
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
    return tracker.trackPayment({ ...terms, device }, async (options) =>
      (await devices.openWallet(device)).pay(terms, options),
    );
  };
  const payment = useAction(
    async () => {
      sentFormText.current = formText;
      const result = await (invoice.value
        ? payInvoice(client, account, invoice.value, device)
        : payAddress());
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
        {invoice.value && <InvoiceParts invoice={invoice.value} currency={currency} />}
        <ErrorNotice error={invoice.error} />
        {signerField}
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
    {
      title: 'Reference',
      kind: 'wrap',
      renderCell: ({ reference = NO_VALUE, transfer }) => (
        <>
          {reference} <GrantBadges transfer={transfer} />
        </>
      ),
    },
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
      transfer: credit.record.debit?.transfer,
      reference: describeReference(credit),
    })),
    ...debits.map((debit, index) => ({
      ...debit,
      kind: DEBIT_KINDS[debit.status],
      counterparty: debit.recipient,
      amount: -debit.amount,
      // Only a split's first part has the payment's reference.
      reference: debits[index - (debit.split?.index ?? 0)]?.reference,
      transfer: debit.record.state.debit.transfer,
    })),
  ];
  return rows.sort((first, second) => second.time.getTime() - first.time.getTime());
}
