# Open: a credit that reaches an exit only by its receipt has no event

**Found by.** A model-run review of the code. The test shows the ledger's part; it was not run with a merchant server.

**Symptom.** A merchant's zone is lost with all its watchtowers, after its books have covered a credit that the merchant had not read. The payer files the receipt, and the merchant's exit pays the amount.
The merchant server reports nothing, and the invoice stays `open`.

**Cause.** `LedgerCreditRecorder` reads the ledger's events. `Deliveries.recordPayment` emits none, since nothing is delivered, and `TransferStore` keeps only the transfers that the books lack.

**Possible fix.** Keep the terms of receipts whose recipient's zone is sealed, and list them to the payee, who drops those that it has reported. Watchtowers file many such receipts, so the store would need a bound. This was not attempted.

**Test.** `ReceiptEventTest`, which is expected to fail.
