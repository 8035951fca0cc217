# Open: `listen` and credit streams omit a delivery's payer and reference

**Found by.** A model-run review of the [merchant server's fix](bug-delivered-payment-pays-no-invoice.md). The test below shows it for `listen`.

**Symptom.** A payment is in flight when the payer's zone is sealed, and the ledger delivers it. It is final for the payer. `nereid listen` posts a `deposit` with the transfer's id and amount, and no reference, so the shop
cannot match its order. The TypeScript SDK's credit stream yields a credit without a receipt, which the documented till skips. The merchant has the money.

**Cause.** The zone credits a delivery as a deposit, which has no terms. Only the merchant server asks the payer's watchtowers for them (`incoming-debits`).

**Possible fix.** Move `DeliveryFinder` into the Java SDK, and port it to TypeScript. A stream also needs a way to report a lookup that succeeds later, and `listen --delegation` needs the route to accept a delegate.
This was not attempted.

**Test.** `MerchantLostPayerZoneIT.listenReportsTheReferenceOfADelivery`, which is expected to fail. TypeScript has none.
