# A payout row above the net debit cap stayed queued for ever

**Found by.** A model-run review of the code.

**Symptom.** A funded row to another zone, with an amount above the zone's bond, was retried without end, so its payout never completed. It would have been paid whenever the bond was raised.

**Cause.** Every `net_debit_cap` refusal counted as temporary.

**Fix.** After such a refusal the server compares the amount with the bond in the ledger's head, and fails a row that is above it.

**Test.** `MerchantDebitCapIT`.

**Cost.** One read of the head for such a row.
