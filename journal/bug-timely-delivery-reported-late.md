# Open: a timely delivery is reported as late

**Found by.** A model-run tester of the ledger, by reading. The test below shows it.

**Symptom.** The ledger delivers a payment before its invoice's expiry, while no watchtower of the payer's zone answers. The merchant server reports `deposit`, and then `invoice_expired`. When a
watchtower returns, the payment is `payment_late`, and the invoice stays `expired`. The merchant has the money, and must fulfil the order or return it by a payout.

**Cause.** `InvoiceExpiry` waits for the credit cursor, but not for `unresolved_deposits`. `DeliveryRecorder.classifyDelivery` then takes any payment of an expired invoice as late.

**Possible fix.** Defer the expiry of an invoice while an unresolved deposit has its amount and falls within its lifetime. That needs the deposit's amount, sequence and time as columns, and a bound, since the
lookup may [never succeed](bug-delivered-payment-pays-no-invoice.md). Paying the expired invoice is unsafe: the shop may have cancelled the order at `invoice_expired`. Neither was attempted.

**Test.** `MerchantLostPayerZoneIT.timelyDeliveryIsNotLateIfItsLookupIs`, which is expected to fail.
