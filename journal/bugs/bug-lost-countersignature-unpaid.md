# A transfer read as delivered, and its offline payee was not paid

**Found by** a model-run tester of payouts, by reading, and reproduced on the simulator.

**How it showed.** A zone credited 70 while its messages to the payer's zone were lost, posted its books, and was lost with its watchtowers. The transfer read `delivered`, but the payee's exit was paid 5 of 75.

**Cause.** The ledger delivers only what the frozen books lack, and raises an exit only for a receipt. This transfer was in the books, and no receipt had survived.

**Fix.** `CreditRanges` remembers between which books each link's newest transfers were credited. In the fallback, `ReceiptDuty` files a debit that has no countersignature, and the ledger counts it as credited just after the earlier books.
Evidence up to those cannot contain it, so it is never paid twice. A receipt that turns up later replaces that position.

**Test.** `LostCountersignatureTest` and `InferredCreditTest`.

**What cannot be decided.** Evidence from after those books may or may not contain the credit, so the ledger does not add it to that. It keeps 16 ranges of a link, and an older transfer needs its receipt.

**Cost.** A table in snapshot format 4. Only a watchtower's claim counts, and only up to the amount that the books received, since no key of the payee's zone has signed it.
