# Resubmissions filled the queue of payments that await a netting

**Found by** a model-run review of the code.

**How it showed.** While one payment had borrowed the whole net debit cap, 8,192 copies of a waiting transfer made the zone refuse other senders' payments with `net_debit_cap`, although they should wait.

**Cause.** `OutflowShares` queued every copy, and judged the overflow as if no loan were open. A gateway answers `unavailable` after 4 s and the wait can take 10 s, so ordinary clients send copies too.

**Fix.** The queue holds one request for each transfer. The earlier copy, and the overflow, get `overloaded`.

**Test.** `NetDebitCapTest.resubmissionsDuringALoanDisplaceNoOtherPayment`.

**Cost.** None. A wait above 4 s still ends at a gateway with `unavailable` and an unknown outcome, which the client answers by resubmitting.
