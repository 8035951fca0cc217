import { type Invoice, type InvoiceState, type Nereid, parseAddress, type Wallet } from '@nereid/sdk';
import { ActionButton, Badge, Card, Details, ErrorNotice, type Tone } from '../components/basic.js';
import { QrCode } from '../components/qr-code.js';
import { formatDateTime, formatMoney, shortenAddress } from '../format.js';
import { useAction, usePoll } from '../hooks.js';
import { describeWalletError } from './messages.js';
import { payInvoice } from './pay-invoice.js';
import { PaymentNotices } from './payment-notice.js';
import { getPaymentId, type PaymentTracker } from './payment-tracker.js';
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
  readonly shopper: PaymentTracker;
}

export const getInvoicePaymentId = ({ merchant, reference }: Invoice) =>
  getPaymentId({ recipient: merchant, reference });

export function InvoiceCard({ client, invoice, shop, shopper }: Props) {
  const { currency } = client.genesis;
  const payment = useAction(() => payInvoice(client, shopper, invoice), describeWalletError);
  const { value: state, error } = usePoll(() => shop.getInvoiceState(invoice, READ_OPTIONS), 500);
  const credit = state && 'payment' in state ? state.payment : undefined;
  const [tone, label]: [Tone, string] =
    error !== undefined && !credit
      ? ['warning', 'The shop is offline']
      : state
        ? STATUSES[state.status]
        : ['neutral', 'Checking…'];
  const isOpen = state?.status === 'open';
  const payments = shopper
    .listPayments()
    .filter((tracked) => getPaymentId(tracked) === getInvoicePaymentId(invoice));
  return (
    <Card title="Invoice" aside={<Badge tone={tone}>{label}</Badge>}>
      <div class="row spread">
        <span>{invoice.description}</span>
        <span class="amount">{formatMoney(invoice.amount, currency)}</span>
      </div>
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
      <ActionButton action={payment} isPrimary={isOpen} isDisabled={!isOpen}>
        Pay with your wallet
      </ActionButton>
      <PaymentNotices payments={payments} currency={currency} />
      <ErrorNotice error={payment.error} />
      {isOpen && (
        <details>
          <summary class="muted">Pay from a terminal</summary>
          <code>./nereid wallet pay {invoice.uri}</code>
        </details>
      )}
    </Card>
  );
}
