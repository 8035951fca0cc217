import { type Currency, getInvoiceSplit, type Invoice, parseAddress } from '@nereid/sdk';
import { formatMoney, shortenAddress } from '../format.js';

/** Who gets which part of an invoice with shares. */
export function InvoiceParts({ invoice, currency }: { invoice: Invoice; currency: Currency }) {
  const parts = getInvoiceSplit(invoice)?.parts;
  if (!parts) return null;
  return (
    <section class="parts" aria-label="Parts">
      <span class="muted">All {parts.length} parts are paid, or none</span>
      {parts.map(({ recipient, amount }, index) => (
        <div class="row spread">
          <span>
            {index === 0 ? 'Merchant' : 'Share'} <code title={recipient}>{shortenAddress(recipient)}</code>,
            zone {parseAddress(recipient).zone}
          </span>
          <span>{formatMoney(amount, currency)}</span>
        </div>
      ))}
    </section>
  );
}
