import { type Invoice, type InvoiceState, type Nereid, parseAddress, type Wallet } from '@nereid/sdk';
import { ActionButton, Badge, Card, Details, ErrorNotice, Notice, type Tone } from '../components/basic.js';
import { QrCode } from '../components/qr-code.js';
import { formatDateTime, formatDecimal, formatMoney, shortenAddress } from '../format.js';
import { useAction, usePoll } from '../hooks.js';
import type { Account } from './accounts.js';
import { findRefundedId, readChain, sumAmounts } from './history.js';
import { InvoiceParts } from './invoice-parts.js';
import { describeWalletError } from './messages.js';
import { payInvoice } from './pay-invoice.js';
import { PaymentNotices } from './payment-notice.js';
import { getPaymentId } from './payment-tracker.js';
import { createShopInvoice } from './shop-invoices.js';
import { useSigner } from './signer-field.js';
import { READ_OPTIONS } from './use-account.js';

const STATUSES: Record<InvoiceState['status'], [Tone, string]> = {
  open: ['neutral', 'Awaiting payment'],
  expired: ['warning', 'Expired'],
  paid: ['good', 'Received by the shop'],
  late: ['warning', 'Received after its expiry'],
};

interface Props {
  readonly client: Nereid;
  readonly invoice: Invoice;
  readonly shop: Wallet;
  readonly shopper: Account;
  readonly onReplace: (invoice: Invoice) => void;
}

export const getInvoicePaymentId = ({ merchant, reference }: Invoice) =>
  getPaymentId({ recipient: merchant, reference });

export function InvoiceCard({ client, invoice, shop, shopper, onReplace }: Props) {
  const { currency } = client.genesis;
  const signer = useSigner(shopper.devices);
  const payment = useAction(
    () => payInvoice(client, shopper, invoice, signer.device),
    describeWalletError,
    signer.device,
  );
  const { value: state, error } = usePoll(() => fetchState(shop, invoice), 500);
  const credit = state && 'payment' in state ? state.payment : undefined;
  const received = state && !credit ? state.otherTotal : 0n;
  // A wallet pays each reference once, so the rest needs an invoice of its own.
  const restCreation = useAction(async () => {
    const { description } = invoice;
    const params = { amount: invoice.amount - received, reference: `${invoice.reference}-rest`, description };
    onReplace(await createShopInvoice(client, shop, params));
  }, describeWalletError);
  const [tone, label]: [Tone, string] =
    error !== undefined && !credit
      ? ['warning', 'The shop is offline']
      : state
        ? received > 0n
          ? ['warning', 'Wrong amount']
          : STATUSES[state.status]
        : ['neutral', 'Checking…'];
  const isOpen = state?.status === 'open' && received === 0n;
  const payments = shopper.tracker
    .listPayments()
    .filter((tracked) => getPaymentId(tracked) === getInvoicePaymentId(invoice));
  return (
    <Card title="Invoice" aside={<Badge tone={tone}>{label}</Badge>}>
      <div class="row spread">
        <span>{invoice.description}</span>
        <span class="amount">{formatMoney(invoice.amount, currency)}</span>
      </div>
      <InvoiceParts invoice={invoice} currency={currency} />
      {isOpen && <QrCode text={invoice.uri} label="The invoice's QR code" />}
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
                Received: formatDateTime(credit.time),
              }
            : { Expires: formatDateTime(Number(invoice.expiresAt)) }),
        }}
      />
      {received > 0n && (
        <Notice
          tone="warning"
          title={`${formatDecimal(received, currency)} of ${formatMoney(invoice.amount, currency)} received.`}
        >
          {invoice.shares ? (
            'It does not pay the other parts. Refund it below.'
          ) : received < invoice.amount ? (
            <>
              Refund it below, or <ActionButton action={restCreation}>Invoice the rest</ActionButton>
            </>
          ) : (
            'That covers the order. Refund any difference below.'
          )}
        </Notice>
      )}
      {isOpen && signer.field}
      <ActionButton action={payment} isPrimary={isOpen} isDisabled={!isOpen}>
        Pay with your wallet
      </ActionButton>
      <PaymentNotices payments={payments} currency={currency} />
      <ErrorNotice error={payment.error ?? restCreation.error} />
      {isOpen && (
        <details>
          <summary class="muted">Pay from a terminal</summary>
          <code>./nereid wallet pay {invoice.uri}</code>
        </details>
      )}
    </Card>
  );
}

/** `otherTotal` is what the shop has kept of the other payments with the invoice's reference. */
async function fetchState(shop: Wallet, invoice: Invoice): Promise<InvoiceState & { otherTotal: bigint }> {
  const state = await shop.getInvoiceState(invoice, READ_OPTIONS);
  const ids = new Set<string | undefined>(state.otherCredits.map(({ id }) => id));
  const debits = ids.size === 0 ? [] : await readChain(shop.debits);
  const refunds = debits.filter(({ reference }) => ids.has(findRefundedId(reference)));
  return { ...state, otherTotal: sumAmounts(state.otherCredits) - sumAmounts(refunds) };
}
