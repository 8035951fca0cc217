import { type Credit, formatAmount, InputError, type Nereid, type Receipt } from '@nereid/sdk';
import { useState } from 'preact/hooks';
import { ActionButton, Details, ErrorNotice, TextField } from '../components/basic.js';
import { Dialog } from '../components/dialog.js';
import { formatDateTime, formatMoney } from '../format.js';
import { useAction } from '../hooks.js';
import { describeWalletError, parsePositiveAmount } from './messages.js';
import type { PaymentTracker } from './payment-tracker.js';

export interface RefundablePayment {
  readonly credit: Credit;
  readonly receipt: Receipt;
  readonly refundedTotal: bigint;
}

export function refundPayment(
  shop: PaymentTracker,
  { credit, receipt, refundedTotal }: RefundablePayment,
  amount: bigint,
) {
  // The key names the remainder that the shop saw, so that a repeat from that view refunds once.
  const key = refundedTotal === 0n ? 'full' : `rest-${credit.amount - refundedTotal}`;
  const recipient = receipt.debit.transfer.terms.sender;
  return shop.trackPayment({ recipient, amount, reference: `refund:${credit.id}:${key}` }, (options) =>
    shop.wallet.refund({ receipt, amount, key }, options),
  );
}

/** Confirms a refund. It names the payment, since a new one may have moved the rows under the pointer. */
export function RefundDialog({
  client,
  payment,
  onConfirm,
  onClose,
}: {
  client: Nereid;
  payment: RefundablePayment;
  onConfirm: (amount: bigint) => void;
  onClose: () => void;
}) {
  const { currency } = client.genesis;
  const { credit, refundedTotal } = payment;
  const remainder = credit.amount - refundedTotal;
  const [amountText, setAmountText] = useState(formatAmount(remainder, currency));
  const confirmAmount = () => {
    const amount = parsePositiveAmount(client, amountText);
    if (amount > remainder)
      throw new InputError(`must be at most ${formatMoney(remainder, currency)}`, 'amount');
    onConfirm(amount);
  };
  const confirmation = useAction(
    () => Promise.resolve().then(confirmAmount),
    describeWalletError,
    amountText,
  );
  return (
    <Dialog title="Refund this payment?" onClose={onClose}>
      <Details
        entries={{
          Reference: credit.reference,
          Paid: `${formatMoney(credit.amount, currency)} on ${formatDateTime(credit.time)}`,
          ...(refundedTotal > 0n && { 'Refunded so far': formatMoney(refundedTotal, currency) }),
          Payer: <code>{credit.sender}</code>,
        }}
      />
      <form onSubmit={(event) => event.preventDefault()}>
        <TextField label={`To refund, ${currency.code}`} value={amountText} onChange={setAmountText} />
        <ActionButton action={confirmation} isPrimary>
          Confirm the refund
        </ActionButton>
      </form>
      <ErrorNotice error={confirmation.error} />
    </Dialog>
  );
}
