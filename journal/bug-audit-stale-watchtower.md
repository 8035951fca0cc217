# One watchtower without the ledger made audits stale

**Found by** a model-run tester of the clients' history.

**How it showed.** A gateway kept using a watchtower that was cut off from the ledger. It answered 200 with a cut of 43 s, while its peers had one of 4 s.

**Cause.** The watchtower measured the cut's age against its own last ledger block.

**Fix.** It answers 503 once its zones' blocks have an epoch more than 2 s and two blocks beyond that, so gateways and clients move on. A limit by the local
clock would also have refused the last cut whenever the ledger itself is down. A watchtower that no peer answers does the same instead of serving unproved zones.

**Tests.** `AuditTest.watchtowerWithoutTheLedgerLeavesTheAuditToTheOthers`, and the same without its peers.
