# An outage of the zone that a key has left stops its new stores

**Open.** Found by a model-run tester of the wallet's fixes, on real processes. It is a consequence of [paying from one channel at a time](bug-old-store-pays-again.md): dceecdca's wallet makes this payment.

**Symptom.** A key pays in zone 0, exits, receives the payout and moves to zone 1. It is then restored on another device. While zone 0's replicas are down, although its watchtowers and the
ledger run, that device's payments end as `not_sent`: "cannot read the key's last payments in zone 0, which neither answers nor has frozen books". No money is lost. By the code, this
affects each store that has not yet seen the old channel closed, until zone 0 returns or is sealed with frozen books.

**Cause.** `OtherChannels.indexChannel` learns that a channel is closed only from its zone's view or from frozen books. It never asks the ledger, which holds the acknowledged exit.
TypeScript's `KeyChannels.readStanding` has the same logic (read, not run). There it also affects upgraded stores, since `closedZones` starts empty.

**Suggested fix, not tried.** If the zone is silent, ask the ledger for the channel's exit (`findExit`). An exit that the zone has acknowledged ends the chain, so index the payments from the
watchtowers and mark the channel closed. Check that the watchtowers hold the channel's last state first. An exit that is only requested must not count, since the zone may still release
payments (`TwoZoneKeyTest.movedKeyWaitsForAnUnsealedZoneThatMayHoldAnUnreleasedPayment`).

**Tests.** `ExitedZoneOutageTest.newStorePaysWhileTheExitedZoneIsDown` is expected to fail. `newStorePaysWhileTheExitedZoneIsUp` passes with the same steps and no outage. TypeScript has no test.
