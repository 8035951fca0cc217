# A credit that reached an exit only by its receipt had no event

**Found by.** A model-run review of the code.

**Symptom.** A merchant's zone was lost with all its watchtowers, after its books had covered a credit that the merchant had not read. The receipt was filed, and the merchant's exit paid the amount.
The merchant server reported nothing, and the invoice stayed `open`.

**Cause.** `LedgerCreditRecorder` reads the ledger's events. A receipt emits none, since nothing is delivered, and `TransferStore` kept only the transfers that the books lack.

**Fix.** `TransferStore` also keeps the receipts of settled transfers to a silent or sealed zone, and lists them to the payee. In the fallback, while no watchtower answers, `ReceiptRecorder` verifies each one
and reports those that follow the last reported credit, with the event id that the chain would have given.

Listing only the terms was rejected: no signed event confirms them, so a forged answer could pay an invoice. A new ledger event would have changed the rules and every reader of blocks.

**A second bug.** Watchtowers that returned had a reported credit in their chain, and the server reported it again, as `payment_duplicate`. That held for deliveries too. The table `ledger_credits` now names the credits to skip.

**A fault of the first fix,** which a model-run tester found on real processes. After a crash between the matcher's commit and the recorder's, an invoice is paid by a credit that has no event, and that credit's receipt was reported as
`payment_duplicate`. A payment from the ledger now treats such an invoice as open, unless this term's matcher has reached the credit and so will report it.

**Test.** `MerchantFallbackIT` and `IncomingTransfersTest.listsEachReceiptOfALostZoneOnceAcrossACrash`.

**Cost.** A second kind of record in the ledger's `transfers/`, at most 250,000 of them, and one more query for each batch of credits.

**A credit without a receipt** still had no event: its [countersignature was lost](bug-lost-countersignature-unpaid.md), or its receipt was filed before both zones' books covered it.
The ledger now also keeps the terms of a settled debit to a silent or sealed zone, and lists all of a payee's transfers. The server reports each one that has no other event as `payment_unconfirmed`.

Paying its invoice was rejected, for two reasons. The exit adds such a credit only to evidence that cannot contain it, so the merchant may never get the money. And a debit has no position in the credit chain, so one that the
server had reported and pruned would become `payment_duplicate`, which a shop refunds. The new event moves nothing, so the ledger's unsigned terms are enough for it. The stored format did not change.
`IncomingTransfersTest.servesACreditOfALostZoneThatHasNoReceipt` and `MerchantFallbackIT` test it.

**Open.** An unread credit of such a zone still has no event in these cases, which have no test.

- The ledger has already kept 250,000 receipts or transfers.
- The server's wallet lacks the last reported credit and all later ones, or has pruned that credit and this one lies before the next that it keeps.
