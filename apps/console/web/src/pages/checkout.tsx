import { InputError, type Nereid } from '@nereid/sdk';
import { useState } from 'preact/hooks';
import { ActionButton, Card, ErrorNotice, TextField } from '../components/basic.js';
import { useAction, usePoll, useStoredText } from '../hooks.js';
import { type Account, getAddress, getStorageKey } from '../wallet/accounts.js';
import { BalanceCard } from '../wallet/balance-card.js';
import { useGrants } from '../wallet/grants.js';
import { HoldCard } from '../wallet/hold-card.js';
import { getInvoicePaymentId, InvoiceCard } from '../wallet/invoice-card.js';
import { describeWalletError, parsePositiveAmount } from '../wallet/messages.js';
import { PaymentNotices } from '../wallet/payment-notice.js';
import { getPaymentId, type PaymentTracker } from '../wallet/payment-tracker.js';
import { createShopInvoice } from '../wallet/shop-invoices.js';
import { ShopPayments } from '../wallet/shop-payments.js';
import { SubscriptionCard } from '../wallet/subscription-card.js';
import { useAccount } from '../wallet/use-account.js';
import type { PageProps } from './props.js';

export function CheckoutPage({ network: { client } }: PageProps) {
  const shopper = useAccount(client, 'shopper');
  const shop = useAccount(client, 'shop');
  return shopper.account && shop.account ? (
    <Checkout client={client} shopper={shopper.account} shop={shop.account.tracker} />
  ) : (
    <ErrorNotice error={shopper.error ?? shop.error} />
  );
}

function Checkout({ client, shopper, shop }: { client: Nereid; shopper: Account; shop: PaymentTracker }) {
  const { currency } = client.genesis;
  const [description, setDescription] = useState('Flat white and a croissant');
  const [amount, setAmount] = useState('7.50');
  const [fee, setFee] = useState('');
  const grants = useGrants(shopper.tracker.wallet);
  const [uri, setUri] = useStoredText(getStorageKey(client, 'invoice'));
  const { value: invoice } = usePoll(
    async () => (uri ? client.parseInvoice(uri) : undefined),
    3_600_000,
    uri,
  );
  const creation = useAction(
    async () => {
      const reference = `order-${crypto.randomUUID().slice(0, 8)}`;
      const params = { amount: parsePositiveAmount(client, amount), reference, description };
      const feeAmount = fee.trim() === '' ? 0n : client.parseAmount(fee);
      if (feeAmount >= params.amount) throw new InputError('must be below the amount', 'fee');
      const shares =
        feeAmount > 0n ? [{ recipient: await getAddress(client, 'platform'), amount: feeAmount }] : undefined;
      setUri((await createShopInvoice(client, shop.wallet, { ...params, shares })).uri);
    },
    describeWalletError,
    JSON.stringify([description, amount, fee]),
  );
  const otherPayments = shopper.tracker
    .listPayments()
    .filter((payment) => !invoice || getPaymentId(payment) !== getInvoicePaymentId(invoice));
  return (
    <>
      <p class="muted">
        You are both the shop and the shopper here. Get test money, create an invoice, and pay it.
      </p>
      <div class="columns">
        <div class="stack">
          <BalanceCard client={client} role="shopper" wallet={shopper.tracker.wallet} grants={grants.value}>
            <PaymentNotices payments={otherPayments} currency={currency} />
          </BalanceCard>
          <BalanceCard client={client} role="shop" wallet={shop.wallet}>
            <form onSubmit={(event) => event.preventDefault()}>
              <TextField label="Description" value={description} onChange={setDescription} />
              <TextField label={`Amount, ${currency.code}`} value={amount} onChange={setAmount} />
              <TextField
                label={`A platform's fee out of it, ${currency.code} (optional)`}
                value={fee}
                onChange={setFee}
              />
              <ActionButton action={creation} isPrimary>
                Create invoice
              </ActionButton>
            </form>
            <ErrorNotice error={creation.error} />
          </BalanceCard>
        </div>
        {invoice ? (
          <InvoiceCard
            key={invoice.uri}
            client={client}
            invoice={invoice}
            shop={shop.wallet}
            shopper={shopper}
            onReplace={({ uri }) => setUri(uri)}
          />
        ) : (
          <Card title="Invoice">
            <p class="muted">The shop's signed invoice and its QR code appear here.</p>
          </Card>
        )}
      </div>
      <div class="columns">
        <SubscriptionCard client={client} shopper={shopper} shop={shop.wallet} />
        <HoldCard client={client} shopper={shopper} shop={shop.wallet} />
      </div>
      <ShopPayments client={client} shop={shop} />
    </>
  );
}
