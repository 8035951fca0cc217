import { type Credit, type Invoice, type Nereid, parseAddress } from '@nereid/sdk';
import { useState } from 'preact/hooks';
import { Badge, Card, Details, ErrorNotice, TextField } from '../components/basic.js';
import { QrCode } from '../components/qr-code.js';
import { formatMoney, formatTime, shortenAddress } from '../format.js';
import { useAction, usePoll } from '../hooks.js';
import { openShop, openShopper } from '../wallet/accounts.js';
import { BalanceCard } from '../wallet/balance-card.js';
import { PaymentNotice } from '../wallet/payment-notice.js';
import type { PageProps } from './props.js';

export function CheckoutPage({ network: { client } }: PageProps) {
  const [description, setDescription] = useState('Flat white and a croissant');
  const [amount, setAmount] = useState('7.50');
  const creation = useAction(async () =>
    (await openShop(client)).createInvoice({
      amount: client.parseAmount(amount),
      reference: `order-${crypto.randomUUID().slice(0, 8)}`,
      description,
    }),
  );
  const invoice = creation.value;
  return (
    <>
      <p class="muted">
        You are both the shop and the shopper here. Get test money, create an invoice, and pay it.
      </p>
      <div class="columns">
        <div class="stack">
          <BalanceCard client={client} />
          <Card title="The shop" aside={`Zone ${client.genesis.zones.length - 1}`}>
            <form onSubmit={creation.start}>
              <TextField label="Description" value={description} onChange={setDescription} />
              <TextField
                label={`Amount, ${client.genesis.currency.code}`}
                value={amount}
                onChange={setAmount}
              />
              <button class="primary">Create invoice</button>
            </form>
            <ErrorNotice error={creation.error} />
          </Card>
        </div>
        {invoice ? (
          <InvoiceCard key={invoice.uri} client={client} invoice={invoice} />
        ) : (
          <Card title="Invoice">
            <p class="muted">The shop's signed invoice and its QR code appear here.</p>
          </Card>
        )}
      </div>
    </>
  );
}

function InvoiceCard({ client, invoice }: { client: Nereid; invoice: Invoice }) {
  const { currency } = client.genesis;
  const payment = useAction(async () => (await openShopper(client)).payInvoice(invoice.uri));
  const { value: credit, error } = usePoll(() => findPayment(client, invoice), 500);
  return (
    <Card
      title="Invoice"
      aside={
        credit ? (
          <Badge tone="good">Received by the shop</Badge>
        ) : (
          <Badge tone="neutral">Awaiting payment</Badge>
        )
      }
    >
      <div class="row spread">
        <span>{invoice.description}</span>
        <span class="amount">{formatMoney(invoice.amount, currency)}</span>
      </div>
      <QrCode text={invoice.uri} label="The invoice's QR code" />
      <Details
        entries={{
          Reference: invoice.reference,
          ...(credit?.sender
            ? {
                Payer: (
                  <>
                    <code>{shortenAddress(credit.sender)}</code>, zone {parseAddress(credit.sender).zone}
                  </>
                ),
                Received: formatTime(credit.time),
              }
            : { Expires: formatTime(Number(invoice.expiresAt)) }),
        }}
      />
      <button class={credit ? undefined : 'primary'} disabled={payment.isRunning} onClick={payment.start}>
        Pay with your wallet
      </button>
      <PaymentNotice payment={payment} currency={currency} />
      <ErrorNotice error={error} />
      <details>
        <summary class="muted">Pay from a terminal</summary>
        <code>./nereid wallet pay {invoice.uri}</code>
      </details>
    </Card>
  );
}

/** Anyone can send any amount with the invoice's reference, so the amount is checked too. */
async function findPayment(client: Nereid, { reference, amount }: Invoice): Promise<Credit | undefined> {
  for await (const credit of (await openShop(client)).credits.list({ reference })) {
    if (credit.amount === amount) return credit;
  }
  return undefined;
}
