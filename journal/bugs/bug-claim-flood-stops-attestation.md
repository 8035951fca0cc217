# A flood of invalid claims stopped attestation

**Found by** a model-run tester of the core.

**How it showed.** 140 open requests of invalid `payments` claims delayed the ledger's answers by 5 s. A sealed zone's exits stopped, and the fallback began.

**Cause.** A claim of 64 receipts weighed as much as one deposit, so the intake admitted about 40 s of verification ahead of the nodes' claims. A watchtower drops an answer after 2 s, and repeated an attestation until it was answered `done`.

**Fix.** The intake weighs a claim by its payments or exits, and verifies and offers a request in slices. A watchtower also takes the ledger's head as confirmation.

**Test.** `ClaimSizeTest.shedsRequestsByTheirReceiptsAndAnswersEveryClaimOfAnAdmittedOne` and `LostZoneTest.attestsLaterExitsAlthoughTheLedgersAnswersNeverArrive`.

**Cost.** A burst of large claims gets 429 or `queue_full` earlier.
