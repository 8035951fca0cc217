# A zone stops if a watchtower and two replicas restart while another watchtower is lost (partly open)

Found by a model-run review of the code.

**Symptom.** No leader signs until the lost watchtower is replaced, and an exit can seal the zone meanwhile. Watchtowers that restarted during an outage of their zone also
served only stale reads.

**Cause.** A restarted watchtower recovers from a signing leader or from both peers (`ZoneRecovery`). A new leader needs two recovered watchtowers or two replicas that
have not restarted (`ContinuityCheck`). And only a leader could make a watchtower a read witness.

**Fixed: reads after restarts in turn.** A recovered watchtower becomes a read witness once it reaches the heads of both peers, if both are read witnesses. Every released block is on one of them.
The query already existed, so dceecdca answers it too. A watchtower that no leader confirms queries its peers until they do. `RestartsInOutageTest` shows it, and that restored disks are still refused.

**Fixed: restarts in turn.** A restarted replica [regains its continuity](../startup-guard.md#exclude-then-restart) from both peers, or from the holder of its record. `DoubleFaultTest` has both cases, with faults 2 s apart.

**Open.** The zone still stops if two replicas crash together. And while it has no leader, reads stay stale if two watchtowers restart at once, or one while another is down.

**Attempts.**

- A replica stayed continuous across a restart by its record in tmpfs. That record [can be outdated](bug-restart-record-loses-commits.md), and was reverted.
- A record in the watchtower's tmpfs that one peer confirms. W crashes on host X. It starts on Y while P is cut off, recovers from the leader, and releases a block with Q.
  Then it returns to X while Q is down. P still confirms X's record, and the two serve reads that lack a final payment, with only one old disk.
- A record that the watchtower leaves with one peer, as replicas do. The start from a leader [makes it stale](bug-restarted-watchtower-needs-ledger.md).
- Counting a restarted watchtower's head unconditionally allows a double spend after a rollback.

**Tests**, expected to fail: `DoubleFaultTest.zoneResumesAfterRestartsOfTwoReplicasAndAWatchtowerWhileAnotherIsLost`,
`zoneResumesAfterCrashesOfAllReplicasAndAWatchtowerWhileAnotherIsLost`, and `RestartsInOutageTest.serveCurrentReadsAfterTwoRestartAtOnce`.
