# An outage of the zone that a key had left stopped its new stores

**Found by** a model-run tester of the wallet's fixes, on real processes. It was a consequence of [waiting for a silent zone](bug-move-during-outage-pays-twice.md).

**Symptom.** A key paid in zone 0, exited, moved to zone 1, and was restored on another device. While zone 0's replicas were down, that device's payments ended as `not_sent`.

**Cause.** Both SDKs learned that a channel was closed only from its zone or from frozen books, although the ledger held the zone's closing totals.

**Fix.** If the zone is silent, they ask the ledger. An exit that is due or paid has an approval. One in its challenge window has one unless a seal started that window, so
they then read the ledger's own head, after the exit. A zone signs closing totals only for released blocks, so a current read of the watchtowers has every payment.

**Tests.** `ExitedZoneOutageTest`, and `moves-and-exits.test.ts`. Its test of a silent earlier zone had asserted the wait after an approval, and now hides the ledger's answer too.

**Cost.** Up to two ledger reads, after the timeout for the silent zone.
