# A zone's time lags after a restart, if the ledger's clock and a replica's are behind (open)

**Found by** a model-run tester of the servers. The [fix for two clocks that are ahead](bug-two-wrong-clocks-move-block-time.md) caused it.

**How it shows.** The ledger's clock and one replica's are behind, for example because they share a machine, and all three replicas restart. The zones' time then lags by the downtime until either clock is corrected,
and catches up at once. Clients that use their own clock get `expiry_too_far` or 401. The CLI, which follows the zone's time, keeps paying.

**Cause.** Two clocks against two cannot be decided. `BatchClock` breaks the tie with the last batch's time plus the monotonic time since, which misses the downtime.

**Why that fix stays.** A time that is ahead outlasts its cause eightfold, and is signed into receipts. This lag ends with its cause.

**Possible fix, not tried.** Ignore the ledger's clock if the topology puts it on the host of one of the group's replicas. One machine's clock then never causes it.

**Test.** `ClockSkewTest.aRestartWithTwoSlowClocksDoesNotDelayTheZonesTime`, expected to fail.
