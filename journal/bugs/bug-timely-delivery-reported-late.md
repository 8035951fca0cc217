# A timely delivery was reported as late

**Found by.** A model-run tester of the ledger, by reading.

**Symptom.** The ledger delivered a payment before its invoice's expiry, and the lookup of its terms failed. The merchant server reported `deposit`, and then `invoice_expired`. When the
lookup succeeded, the payment was `payment_late`.

**Cause.** `InvoiceExpiry` waited for the credit cursor, but not for `unresolved_deposits`.

**Fix.** An invoice stays open while an unresolved deposit has its amount, follows its creation and precedes its expiry. The ledger now [has the terms](bug-delivered-payment-pays-no-invoice.md), so that
lasts only while it is down. Paying the expired invoice was rejected: the shop may have cancelled the order at `invoice_expired`.

**Test.** `MerchantLostPayerZoneIT.timelyDeliveryIsNotLateIfItsLookupIs`.

**Cost.** Such an invoice expires late. If an earlier release's ledger included the claim and the payer's watchtowers never return, it stays open, since nobody can tell whether it is paid.
