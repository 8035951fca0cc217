# `listen` and credit streams omitted a delivery's payer and reference

**Found by.** A model-run review of the [merchant server's fix](bug-delivered-payment-pays-no-invoice.md).

**Symptom.** A payment was in flight when the payer's zone was sealed, and the ledger delivered it. It was final for the payer. `nereid listen` posted a `deposit` with no reference, so the shop
could not match its order. The documented TypeScript till skipped it, and `getInvoiceState` said `expired`. `history`, `watch`, statements and the console had no reference either.

**Cause.** The zone credits a delivery as a deposit, which has no terms. Only the merchant server looked them up.

**Fix.** Each SDK has a `DeliveryReader`, which asks the ledger about a deposit that follows a seal. Streams wait for the answer, since they report a credit once. The ledger also finds a payee's transfers by
reference, for `getInvoiceState` and `history -r`. It knows no revocations, so a delegate must show the zone's signature of the credit, which a revoked one cannot get.

**Rejected.** Sending the whole credit as that proof, which would show the ledger the payee's totals. A later correction in the stream, which each consumer would have to handle.
Posting it as `payment_received`: a model-run tester showed that `verifyWebhook` rejects that without a receipt.

**Test.** `MerchantLostPayerZoneIT` (`listenReports…`, `walletCommandsShowTheReferenceOfADelivery`), `IncomingTransfersTest` and `deliveries.test.ts`.

**Cost.** A deposit takes one read of a ledger head, and after a seal one of the ledger. While the ledger is down, a stream or a statement stops at such a deposit. `getInvoiceState` takes one more request.
A Java subscription still yields the zone's records, so its user calls `describeCredit`.
