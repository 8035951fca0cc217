# An export omitted a withdrawal that the exit subtracted

**Found by** a model-run tester of exits, on real processes.

**Symptom.** Two withdrawals of 30.00 ended as `unknown` while the ledger was down, and the zone signed both. The wallet exported its evidence, and the zone was lost with its watchtowers.
The exit paid 68.00 of 98.00, in both SDKs.

**Cause.** A refresh for an export or an exit stored the latest state, whose total includes both, but did not read the states of the stored transfers. Only a payment or a lookup did, and in
Java a balance.

**Fix.** That refresh, and TypeScript's `getBalance`, read them from the zone or from every watchtower that answers.

**Tests.** `LostZoneExitTest.refreshStoresTheWithdrawalsWhoseCallsEndedAsUnknown`, and `moves-and-exits.test.ts`.

**Cost.** One more read, only if a transfer has no outcome.
