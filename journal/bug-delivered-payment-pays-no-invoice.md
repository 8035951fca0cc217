# A payment that the ledger delivered paid no invoice

**Found by.** A model-run tester of the merchant server.

**Symptom.** A payment was in flight when the payer's or the merchant's zone was lost, and the ledger delivered it. It was final for the payer. The
merchant had the money and a `deposit` event with the transfer's id, but the invoice was not `paid`.

**Cause.** The ledger's `PaymentDelivered` and the resulting deposit have an id and an amount, and no reference. Only the payer's zone had the debit,
and it served that to the payer and to support keys.

**Fix.** Watchtowers serve a debit to its payee (`incoming-debits`). Once any zone is sealed, the merchant server asks the ledger whether a deposit is an
ordinary one, and otherwise every zone's watchtowers for its terms. It then matches the invoice as for any payment. If nobody answers, it reports a
`deposit` and repeats the lookup, so a later answer gives a second event.

**A bug in the fix.** A model-run tester showed that a later payment could take the invoice, since ordinary credits were matched ahead of deliveries. After a possible delivery, matching now waits
for its event (`laterPaymentInTheSameBacklogDoesNotTakeTheInvoice`).

**Rejected.** A match by amount, which could deliver the wrong order. The reference, or its hash, in the ledger's event, which anyone can read or guess.
Holding the event back until the lookup succeeds, which may be never.

**Test.** `MerchantLostZoneIT.paymentThatTheLedgerDeliversPaysItsInvoice` and `MerchantLostPayerZoneIT`.

**Cost.** One route and one table. After a seal, a deposit delays the credits behind it by a ledger read, or by about 6 s if servers are silent.

**Open.** If all watchtowers of the payer's zone are lost for good, no server has the terms, and the payment stays a `deposit`. The ledger saw them in the payer's
claim, so it could store them beside its log and serve them to the payee. `MerchantLostPayerZoneIT.paysTheInvoiceWithoutThePayersWatchtowers` is expected to fail.
