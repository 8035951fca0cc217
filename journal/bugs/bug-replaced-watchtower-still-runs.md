# A replaced watchtower that still runs can lose a final block (partly open)

Two leads from a model of the start rules. Both are confirmed in the simulator, and were not tried on real processes.

**Precondition.** Watchtower B's old process B0 still runs and reaches C. Its replacement B1 recovers from the leader and never reaches C. `operator replace` revokes B0's certificate, and
the runbook installs the revocation on every node before B1 starts, which excludes this.

**Cause.** A and B1 name each other, and so do C and B0. These two quorums share no process.

| Case | Steps | State |
| --- | --- | --- |
| A cut | A and B1 release a block. The key is retired, and the operator reaches only C and, at B's address, B0. Both report the block before it | Fixed for a new key |
| A release by reports | The leader ignores B0, since it has heard B1. B0 and C both store a block, and C releases it on B0's heartbeat. A and B1 could then cut below it | Fixed for a new key |

**First fix.** A process that sees the retirement has seen every earlier registration. If its own slot has a later key, it reports `recovering`, which no cut accepts. That left the block before the registration, and the second case.

**Fix.** Processes take [ordered numbers](../startup-guard.md#exclude-then-restart), whose top bits are the key's generation, so B0 can never outrank B1. B1 counts only once both peers have synced its number.
A peer says so in its heartbeat, and remembers it on disk, so later starts with that key need only one peer. A leader passes numbers on to a watchtower that names an older one, so the route between B1 and C may be down.

The first fix had rejected that wait, since a replacement is most urgent while a second watchtower is down. But the operator can replace that one too, and no promise then rests on the order of the runbook's steps.

**Open: a copy with B0's key**, such as a cloned machine, if C hears neither it, A nor the leader. To them this is a restart just after the loss of C, after which a zone must resume
(`DoubleFaultTest.zoneResumesAfterCleanRestartsOfTwoReplicasAndAWatchtowerWhileAnotherIsLost`). Exclusion does not close it either: A hears nobody, and so excludes nobody.

**Three holes in that fix**, which a model-run tester found within 20 minutes (`OverlappingWatchtowersTest`):

| Hole | Fix |
| --- | --- |
| B1 kept a leader's recovery point until its key was established. Meanwhile B0 and C released a later block | The leader names a point only after the key is established |
| A superseded process kept its lease, and released a block above the cut that its copy had reported | It discards the lease, and asks the ledger or both peers again |
| B0 resumed and told C's read barrier an old head before it had learned of B1 | A head carries the numbers, and does not count beside one that names a later process |

**Tests.** `ReplacedProcessTest`, `IncarnationsTest` and `IsolatedPeerTest`, whose `copyWithTheSameKeyCountsOnlyOnceBothPeersRefuseTheOldProcess` is expected to fail.
