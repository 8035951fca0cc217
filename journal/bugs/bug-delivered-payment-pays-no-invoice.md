# A payment that the ledger delivered paid no invoice

**Found by.** A model-run tester of the merchant server.

**Symptom.** A payment was in flight when the payer's or the merchant's zone was lost, and the ledger delivered it. It was final for the payer. The
merchant had the money and a `deposit` event with the transfer's id, but the invoice was not `paid`.

**Cause.** The ledger's `PaymentDelivered` and the resulting deposit have an id and an amount, and no reference. Only the payer's zone had the debit,
and it served that to the payer and to support keys.

**Fix.** The ledger's log holds instructions, which omit the reference, so nothing could be read from it. The ledger now writes the terms of each unsettled transfer in a queued claim to `transfers/`, syncs
them before its next block, and serves them to the payee (`/v1/incoming-transfers`). They hash to the credit's id, so they need no signature. Once any zone is sealed, the merchant server looks each deposit up there,
and then matches the invoice as for any payment. If nobody answers, it reports a `deposit` and repeats the lookup, so a later answer gives a second event.

**The first fix** read the terms only from the payer's watchtowers (`incoming-debits`), which may be lost with their zone. It remains for a ledger that is down, and for claims that an earlier release included.

**A bug in the first fix.** A model-run tester showed that a later payment could take the invoice, since ordinary credits were matched ahead of deliveries. After a possible delivery, matching now waits
for its event (`laterPaymentInTheSameBacklogDoesNotTakeTheInvoice`).

**Rejected.** A match by amount, which could deliver the wrong order. The reference, or its hash, in the ledger's event, which anyone can read or guess.
Holding the event back until the lookup succeeds, which may be never.

**Test.** `MerchantLostZoneIT.paymentThatTheLedgerDeliversPaysItsInvoice`, `MerchantLostPayerZoneIT` and `IncomingTransfersTest`.

**Cost.** Two routes, a table, and a log that the ledger reads at its start and never trims: about 300 bytes on disk and 70 in memory for each transfer, by calculation. A block that follows such a claim takes one more sync.
After a seal, a deposit delays the credits behind it by a ledger read, or by about 6 s if servers are silent.
