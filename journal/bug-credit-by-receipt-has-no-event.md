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

**Open.** An unread credit of such a zone still has no event in these cases. `IncomingTransfersTest.servesACreditOfALostZoneThatHasNoReceipt` shows the first, and is expected to fail.

- Its [countersignature was lost](bug-lost-countersignature-unpaid.md), so no receipt exists.
- Its receipt was filed before both zones' books covered it, or after the ledger had kept 250,000.
- The server's wallet lacks the last reported credit and all later ones, or has pruned that credit and this one lies before the next that it keeps.
