# Two wrong clocks moved a zone's block time

**Found by.** A model-run review of the code.

**Symptom.** If two of a group's three clocks were ahead, its zones signed blocks with that time. Block time never falls, and runs at 7/8 speed once the clocks are
right, so it stayed ahead for 8 times the error. A client that used its own clock got `expired`, and receipts and statements showed the wrong time.

**Cause.** `GroupClock` takes the median of three clocks, and `ZoneClock` had no other source.

**Fix.** The ledger's clock is a fourth: the newest head's time, plus the monotonic time since it arrived. `GroupReplica` caps the median at the later of that plus 5 s and the earliest replica's clock.
So no single clock, the ledger's included, moves the time or holds it back. It is the leader's policy, and needs no version of the rules.

**Test.** `ClockSkewTest`.

**Cost.** Two against two cannot be decided, and the earlier pair wins, since a time that is behind catches up at once. So a slow ledger clock together with a slow replica's now slows the zone's time, as two slow replicas did.
Three clocks that are ahead still move it, and so do two if the leader has not reached the ledger since its start.
