# Dust deposits open channels until replicas run out of heap (open)

**Found by** a model-run review of the known limits.

**How it shows.** The ledger takes 10,000 deposits a block, and a zone must consume each. A replica's default heap is sized for 1,500,000 channels, which deposits of one minor unit reach in five minutes.

**Cause.** The [channel limit](channel-limit.md) binds only payments. The ledger has no limit, and does not know a zone's.

**Proposal, not tried.** Reject at admission a deposit that adds a channel record above a limit for each zone, which the operator sets. That needs no rules version. The same flood would then close the zone to new depositors until the limit is raised, so it needs a reserve by paying account too.

**Test.** `OpenLimitsTest.dustDepositsOpenNoMoreChannelsThanAReplicaHolds`, expected to fail.
