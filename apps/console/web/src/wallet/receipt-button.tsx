import { type Currency, Receipt } from '@nereid/sdk';
import { useState } from 'preact/hooks';
import { Badge, Details } from '../components/basic.js';
import { Dialog } from '../components/dialog.js';
import { downloadJson } from '../download.js';
import { formatDateTime, formatMoney } from '../format.js';

interface Payment {
  readonly id: string;
  readonly receipt: Receipt;
}

/** Shows the receipt of a chain's entry, which the SDK has verified. */
export function ReceiptButton({ currency, ...payment }: Payment & { currency: Currency }) {
  // A copy, since a new entry gives this row another payment.
  const [shown, setShown] = useState<Payment>();
  return (
    <>
      <button onClick={() => setShown(payment)}>Receipt</button>
      {shown && (
        <Dialog title="Receipt" onClose={() => setShown(undefined)}>
          <ReceiptDetails {...shown} currency={currency} />
        </Dialog>
      )}
    </>
  );
}

function ReceiptDetails({ id, receipt, currency }: Payment & { currency: Currency }) {
  const { amount, reference, sender, recipient } = receipt.debit.transfer.terms;
  return (
    <>
      <Details
        entries={{
          Amount: <span class="amount">{formatMoney(amount, currency)}</span>,
          Reference: reference,
          Received: formatDateTime(Number(receipt.credit.inclusion.block.header.time)),
          From: <code>{sender}</code>,
          To: <code>{recipient}</code>,
          Id: <code>{id}</code>,
          Signatures: <Badge tone="good">Verified</Badge>,
        }}
      />
      <button onClick={() => downloadJson(`receipt-${id.slice(0, 12)}.json`, Receipt.toJson(receipt))}>
        Download
      </button>
    </>
  );
}
