# A replay matched a delivered payment differently

**Found by.** A model-run tester of the merchant server.

**Symptom.** After a restore, (a) an old delivery paid an invoice that had been created again while the zone was silent, and (b) while a delivery's lookup failed, its refunded duplicate took the invoice.

**Cause.** (a) Only ordinary payments were checked against an invoice's `not_before`. (b) Matching waited for the deposit's event, but not for its lookup.

**Fix.** Deliveries get the same check. A payment of an invoice that an unresolved deposit may have paid waits until the ledger answers. It does not wait for the watchtowers, which may never return.
So (b) remains for a claim that an earlier release's ledger included, while the payer's watchtowers are silent.

**Test.** `MerchantLostPayerZoneIT.deliveryDoesNotPayAnInvoiceThatWasCreatedAfterIt` and `laterPaymentInTheSameBacklogDoesNotTakeTheInvoice`.

**Cost.** One query for each batch of credits. In that case, all later credits wait for the ledger.
