# A zone's time lagged after a restart, if the ledger's clock and a replica's were behind

**Found by** a model-run tester of the servers. The [fix for two clocks that are ahead](bug-two-wrong-clocks-move-block-time.md) caused it.

**How it showed.** The ledger's clock and one replica's were behind, for example because they shared a machine, and all three replicas restarted. The zones' time then lagged by the downtime until either clock was corrected.
Clients that used their own clock got `expiry_too_far` or 401.

**Cause.** Two clocks stood against two. `BatchClock` broke the tie with the last batch's time plus the monotonic time since its replay, which omits the downtime.

**Fix.** Until the batches have reached the median of all three clocks once, the ledger's clock limits nothing if the topology puts it on a replica's host, or if it is over 10 s behind the last batch.
So one machine's clock never causes the lag.

**Rejected.** Ignoring a ledger on a replica's host at all times: two clocks that jump ahead would move the time of such a running group again.

**Tests.** The three restart cases of `ClockSkewTest`, and `aLedgerOnAReplicasHostLimitsTwoClocksThatJumpAhead`.

**What remains.** If the two clocks are on different hosts, and slow by less than the downtime plus 10 s, the time lags by at most their error. The replicas then see the same four clocks and the same log
as after a shorter downtime with the two other clocks ahead, so no rule is right in both cases. The lag ends with its cause, while a time that is ahead outlasts it eightfold.

**Cost.** If the ledger shares a replica's host, and the group restarts while the two other hosts' clocks are ahead, they move its time.
