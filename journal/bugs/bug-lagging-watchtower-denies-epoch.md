# A watchtower without the ledger denied that recent epochs exist

**Found by** a model-run tester of the clients' history, on real processes. The [fix for stale audits](bug-audit-stale-watchtower.md) had missed this route.

**Symptom.** A gateway answered `/v1/audit?epoch=N` with 404 for 30 s, while two watchtowers had that cut.

**Cause.** The third compared the epoch with its own old head, and a gateway tries another watchtower only after a 503.

**Fix.** It denies an epoch only by a fresh head of the ledger, and answers 503 without one.

**Test.** `AuditTest.watchtowerWithoutTheLedgerDeniesNoEpoch`.

**Cost.** A request for a future epoch makes one call to the ledger, and gets 503 in its outage.
