# A flood of history reads starved wallets' payments

**Found by.** The simulation, whose check had then been changed to bypass the SDK; a model-run review of weakened tests noticed that.

**Symptom.** A wallet that must read its evidence or look up a reference before it signs got `unavailable` for as long as any owner flooded the watchtowers with
pages.

**Cause.** All clients' reads shared one first-in, first-out queue at the lowest priority.

**Fix.** Evidence, lookups and pages of one record run at the priority of resubmissions. Within a priority, channels take turns, and a read is refused on
arrival only by the wait of its own channel. The watchtower derives both from the query.

**Test.** `ReadFairnessTest`, and the Java SDK's `HistoryFloodTest`.

**Rejected.** A new priority in the peer message: it needs a version, and a flood would move there.

**Cost.** No message changed. A flood of lookups from as many funded channels as a watchtower can serve in 150 ms still competes equally with wallets.
