# With one replica lost, one slow clock set the zone's time

**Found by** a model-run tester of the clients' record, on real processes.

**How it showed.** One server was down, the leader had restarted since, and one of the two clocks was 5 minutes behind. Valid read tokens got 401, and after a minute transfers got `expiry_too_far`.

**Cause.** A restarted replica has no report of the lost peer, and `GroupClock` takes the lower of two clocks.

**Fix.** `BatchClock` replaces the missing clock in the median with the later of the ledger's time and the last batch's time plus the monotonic time since. It ignores a ledger on a replica's host,
since that host's clock would count twice and could move the time ahead.

**Test.** `ClockSkewTest.oneWrongHostHasNoEffectAfterRestartsBesideALostReplica`.

**The first fix caused a new bug**, which a model-run tester found: while a clock was missing, the ledger's and one replica's that jumped ahead moved the time for good. The ledger's now counts only until
the batches have reached both replicas' clocks (`twoClocksThatJumpAheadBesideALostReplicaDoNotMoveTheZonesTime`).

**Cost.** If a replica's clock is ahead from the restart on, and the ledger's is too, they move the time. That looks like a longer downtime with the other clock behind. With the ledger on a replica's host only two hosts are left, so a slow one still delays the time by the group's downtime.
