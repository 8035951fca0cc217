# A resubmission made the zone refuse the next, funded payment

**Found by** a model-run tester of the promises. [An earlier fix](bug-net-debit-shares-count-wrong-amounts.md) caused it.

**How it showed.** With syncs of 10 or 20 ms, a sender with 100 pipelined 20 and 80, and copies of the first arrived in several rounds. The second got a signed `insufficient_funds`.

**Cause.** `OutflowShares` compared the title with all of the sender's unapplied proposals, including copies that the state machine would skip, and refused after one wait.

**Fix.** It refuses only if the transfer's own opening exceeds the title, since that counts each predecessor once. If only other proposals make the excess, the transfer waits for them, at most twice, and then gets `overloaded`.

**Test.** `NetDebitCapTest.copiesInSeveralRoundsDoNotMakeTheNextPaymentUnfunded`.

**Rejected.** Counting one proposal for each sequence: a transfer that is sure to be refused would hide a second one from the reserve.

**Cost.** Such a payment waits one more commit.
