# A replaced watchtower that still runs can lose a final block (partly open)

Two leads from a model of the start rules. Both are confirmed in the simulator, and were not tried on real processes.

**Precondition.** Watchtower B's old process B0 still runs and reaches C. Its replacement B1 recovers from the leader and never reaches C. `operator replace` revokes B0's certificate, and
the runbook installs the revocation on every node before B1 starts, which excludes this.

**Cause.** A and B1 name each other, and so do C and B0. These two quorums share no process.

| Case | Steps | State |
| --- | --- | --- |
| A cut | A and B1 release a block. The key is retired, and the operator reaches only C and, at B's address, B0. Both report the block before it | Fixed if B1's key was registered before the retirement, which takes about one ledger block from its start |
| A release by reports | The leader ignores B0, since it has heard B1. B0 and C both store a block, and C releases it on B0's heartbeat. A and B1 could then cut below it | Open until C sees B1's key on the ledger |

**Fix.** A process that sees the retirement has seen every earlier registration. If its own slot has a later key, it reports `recovering`, which no cut accepts.

**Rejected.** B1 could wait for both peers, or for half a challenge window after its registration, by when every lease of C and B0 has ended. But a replacement is most urgent
when a second watchtower is down, and the zone would stay stopped for that long. Sending the leader's key generations to the watchtowers closes the second case only until the leader changes.
Neither helps if B1 is a copy with B0's key. A complete fix needs process numbers that two watchtowers store.

**Tests.** `ReplacedProcessTest`. `oldProcessSupportsNoCutBeforeTheNewKeyIsRegistered` and `peerReleasesNoBlockThatOnlyTheOldProcessAlsoHolds` are expected to fail.
