import type { Currency } from '@nereid/sdk';
import { Notice, type Tone } from '../components/basic.js';
import { formatMoney, shortenAddress } from '../format.js';
import { ABANDON_MESSAGES } from './messages.js';
import { getPaymentId, type TrackedPayment } from './payment-tracker.js';

function describeOutcome(
  { outcome, isDraw }: TrackedPayment,
  amount: string,
): [tone: Tone, title: string, text: string] {
  switch (outcome.status) {
    case 'sending':
      return ['neutral', `Paying ${amount}…`, ''];
    case 'final':
    case 'delivered':
      if (outcome.duplicate) return ['good', `Already paid ${amount}.`, 'No money moved this time.'];
      return [
        'good',
        `Paid ${amount}.`,
        outcome.status === 'final'
          ? 'The receipt is verified.'
          : "The ledger delivers it, because the recipient's zone is sealed.",
      ];
    case 'withdrawal':
      return ['good', `Withdrew ${amount}.`, 'The ledger pays it in a later block.'];
    case 'pending':
      return [
        'warning',
        `${amount} is on its way.`,
        'isFinalityUnknown' in outcome && !outcome.isFinalityUnknown
          ? 'It has left for good, and the recipient will get it. Do not pay again.'
          : 'It has left for good, and the recipient may already have it. Do not pay again.',
      ];
    case 'unknown':
      return [
        'warning',
        `No answer yet about ${amount}.`,
        `It may still be paid. ${isDraw ? 'A repeat pays it at most once.' : 'This wallet keeps checking.'}`,
      ];
    case 'not_sent':
      return [
        'critical',
        `${amount} was not sent.`,
        'reason' in outcome && outcome.reason ? ABANDON_MESSAGES[outcome.reason] : 'No money moved.',
      ];
    case 'reclaimed':
      return ['warning', `${amount} was returned.`, "The recipient's zone was sealed first."];
    case 'not_found':
      return ['critical', `${amount} was not paid.`, ABANDON_MESSAGES.expired];
    case 'abandoned':
      return ['critical', `${amount} was not paid.`, ABANDON_MESSAGES[outcome.reason]];
  }
}

/** Each notice names its payment, so that none can be taken for the outcome of another. */
export function PaymentNotices({
  payments,
  currency,
}: {
  payments: readonly TrackedPayment[];
  currency: Currency;
}) {
  return (
    <>
      {payments.map((payment) => {
        const [tone, title, text] = describeOutcome(payment, formatMoney(payment.amount, currency));
        const subject = payment.reference.startsWith('refund:')
          ? 'A refund'
          : `Reference ${payment.reference}`;
        return (
          <Notice key={getPaymentId(payment)} tone={tone} title={title}>
            {text} {payment.cancel && <button onClick={payment.cancel}>Cancel</button>}
            <small class="muted">
              {subject}, to <code>{shortenAddress(payment.recipient)}</code>
            </small>
          </Notice>
        );
      })}
    </>
  );
}
