import type { Address, Nereid } from '@nereid/sdk';
import { useRef, useState } from 'preact/hooks';
import { Card, Details, ErrorNotice, TextField } from '../components/basic.js';
import { type Column, Table } from '../components/table.js';
import { formatMoney, formatTime, NO_VALUE, shortenAddress } from '../format.js';
import { useAction, usePoll } from '../hooks.js';
import { openShopper } from '../wallet/accounts.js';
import { BalanceCard } from '../wallet/balance-card.js';
import { PaymentNotice } from '../wallet/payment-notice.js';
import type { PageProps } from './props.js';

const HISTORY_LENGTH = 15;

interface HistoryRow {
  readonly time: Date;
  readonly kind: string;
  readonly counterparty?: Address;
  readonly reference?: string;
  readonly amount: bigint;
}

export function WalletPage({ network: { client } }: PageProps) {
  const history = usePoll(() => fetchHistory(client), 1000);
  const columns: Column<HistoryRow>[] = [
    { title: 'Time', renderCell: ({ time }) => formatTime(time) },
    { title: 'Entry', renderCell: ({ kind }) => kind },
    {
      title: 'Counterparty',
      renderCell: ({ counterparty }) =>
        counterparty ? <code title={counterparty}>{shortenAddress(counterparty)}</code> : NO_VALUE,
    },
    { title: 'Reference', kind: 'wrap', renderCell: ({ reference }) => reference ?? NO_VALUE },
    {
      title: 'Amount',
      kind: 'numeric',
      renderCell: ({ amount }) => formatMoney(amount, client.genesis.currency),
    },
  ];
  return (
    <>
      <div class="columns">
        <BalanceCard client={client}>
          <p class="muted">
            The key is stored unencrypted in this browser, and signs here. It is for test money only.
          </p>
        </BalanceCard>
        <PaymentCard client={client} />
      </div>
      <Card title="Recent activity" aside="Every entry is verified">
        {history.value && <Table columns={columns} rows={history.value} emptyText="Nothing yet." />}
      </Card>
    </>
  );
}

function PaymentCard({ client }: { client: Nereid }) {
  const { currency } = client.genesis;
  const [recipientText, setRecipientText] = useState('');
  const [amount, setAmount] = useState('');
  const [reference, setReference] = useState('');
  const generatedReference = useRef(crypto.randomUUID());
  const recipient = recipientText.trim();
  const isInvoice = recipient.toLowerCase().startsWith('nereid:');
  const invoice = usePoll(
    async () => (isInvoice ? client.parseInvoice(recipient) : undefined),
    60_000,
    recipient,
  );
  const payment = useAction(async () => {
    const wallet = await openShopper(client);
    if (isInvoice) return wallet.payInvoice(recipient);
    const result = await wallet.pay({
      recipient,
      amount: client.parseAmount(amount),
      reference: reference || generatedReference.current,
    });
    // A retry of an unresolved payment keeps its reference, and so cannot pay twice.
    if (result.status !== 'unknown' && result.status !== 'pending')
      generatedReference.current = crypto.randomUUID();
    return result;
  });
  return (
    <Card title="Send a payment">
      <form onSubmit={payment.start}>
        <TextField label="Address or invoice" value={recipientText} onChange={setRecipientText} />
        {!isInvoice && <TextField label={`Amount, ${currency.code}`} value={amount} onChange={setAmount} />}
        {!isInvoice && (
          <TextField
            label="Reference (optional; a recipient is paid once per reference)"
            value={reference}
            onChange={setReference}
          />
        )}
        {invoice.value && (
          <Details
            entries={{
              For: invoice.value.description,
              Merchant: <code>{invoice.value.merchant}</code>,
              Amount: formatMoney(invoice.value.amount, currency),
            }}
          />
        )}
        <ErrorNotice error={invoice.error} />
        <button class="primary" disabled={payment.isRunning || (isInvoice && !invoice.value)}>
          Pay
        </button>
      </form>
      <PaymentNotice payment={payment} currency={currency} />
    </Card>
  );
}

async function fetchHistory(client: Nereid): Promise<HistoryRow[]> {
  const wallet = await openShopper(client);
  const { sequence, creditSequence } = await wallet.getView();
  const getTail = (head: bigint) => ({
    from: head > HISTORY_LENGTH ? head - BigInt(HISTORY_LENGTH - 1) : 1n,
  });
  const rows: HistoryRow[] = [];
  for await (const credit of wallet.credits.list(getTail(creditSequence))) {
    rows.push({ ...credit, kind: `Received: ${credit.source}`, counterparty: credit.sender });
  }
  for await (const debit of wallet.debits.list(getTail(sequence))) {
    rows.push({
      ...debit,
      kind: `Sent: ${debit.status}`,
      counterparty: debit.recipient,
      amount: -debit.amount,
    });
  }
  return rows.sort((first, second) => second.time.getTime() - first.time.getTime()).slice(0, HISTORY_LENGTH);
}
