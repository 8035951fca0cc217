import type { Currency, PaymentResult } from '@nereid/sdk';
import { ErrorNotice, Notice } from '../components/basic.js';
import { formatMoney } from '../format.js';
import type { Polled } from '../hooks.js';

export function PaymentNotice({
  payment: { value: result, error },
  currency,
}: {
  payment: Polled<PaymentResult>;
  currency: Currency;
}) {
  if (!result) return <ErrorNotice error={error} />;
  const amount = formatMoney(result.amount, currency);
  switch (result.status) {
    case 'delivered':
    case 'final':
      return result.duplicate ? (
        <Notice tone="good" title="Already paid.">
          No money moved this time.
        </Notice>
      ) : (
        <Notice tone="good" title={`Paid ${amount}.`}>
          The receipt is final, and verified in this browser.
        </Notice>
      );
    case 'withdrawal':
      return (
        <Notice tone="good" title={`Withdrew ${amount}.`}>
          The ledger pays it in a later block.
        </Notice>
      );
    case 'pending':
      return (
        <Notice tone="warning" title="Pending.">
          {amount} has left, and arrives once the recipient's zone is reachable.
        </Notice>
      );
    case 'reclaimed':
      return (
        <Notice tone="warning" title="Returned.">
          The recipient's zone was sealed first.
        </Notice>
      );
    case 'abandoned':
      return (
        <Notice tone="critical" title={`Not paid: ${result.reason.replaceAll('_', ' ')}.`}>
          No money moved. {result.cause?.message}
        </Notice>
      );
    case 'not_sent':
    case 'unknown':
      return (
        <Notice tone="warning" title="No answer yet.">
          Pay again to find out. It cannot pay twice.
        </Notice>
      );
  }
}
