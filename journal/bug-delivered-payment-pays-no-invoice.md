# Open: a payment that the ledger delivers pays no invoice

**Found by.** A model-run tester of the merchant server.

**Symptom.** A payment is in flight when the payer's or the merchant's zone is lost, and the ledger delivers it. It is final for the payer. The
merchant has the money and a `deposit` event with the transfer's id, but the invoice is not `paid`.

**Cause.** The ledger's `PaymentDelivered` and the resulting deposit have an id and an amount, and no reference. Only the payer's zone has the debit,
and it serves that to the payer and to support keys.

**Possible fix.** Let a recipient read a debit by its id from the sender zone's watchtowers, or keep the reference in the ledger's event. Both change
the protocol, and the second publishes references. The merchant server alone cannot fix it: a match by amount could deliver the wrong order.

**Test.** `MerchantLostZoneIT.paymentThatTheLedgerDeliversPaysItsInvoice`, which is expected to fail.
