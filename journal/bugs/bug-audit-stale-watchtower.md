# One watchtower without the ledger made audits stale

**Found by** a model-run tester of the clients' history.

**How it showed.** A gateway kept using a watchtower that was cut off from the ledger. It answered 200 with a cut of 43 s, while its peers had one of 4 s.

**Cause.** The watchtower measured the cut's age against its own last ledger block.

**Fix.** It answers 503 once its zones' blocks have an epoch more than 2 s and two blocks beyond that, so gateways and clients move on. A watchtower that no peer answers does the same instead
of serving unproved zones. A model-run tester of this fix then cut a watchtower off from everything but the gateway, where neither sign appears. So it
also refuses once no ledger block has arrived for the age limit. The same tester noticed that `after=now` lacked the check for missing peers, which it now shares.

**Cost.** While the ledger is down, the newest cut is refused after 20 s, and only `?epoch=N` serves it. Verifiers rejected it after 30 s anyway.

**Tests.** `AuditTest.watchtowerWithoutTheLedgerLeavesTheAuditToTheOthers`, the same without its peers, and
`isolatedWatchtowerStopsServingItsCutAtTheAgeLimit`.
