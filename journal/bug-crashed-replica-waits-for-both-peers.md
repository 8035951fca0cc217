# A zone stops if a replica crashes while another is down (open)

Found by a model-run review of the code.

**Symptom.** One replica is down, and a second is killed and restarted with its disk intact. Every zone of their group has no leader until the first returns or is replaced.

**Cause.** A replica cannot tell an old disk from a current one, so `StartupGuard` waits for both peers. That protects P2; see [startup-guard.md](startup-guard.md).

**Proposal, not built.** Before each vote or acknowledgement, write the term, the log position and the incarnation to tmpfs, which no backup holds. Accept that as the
replica's own bound if the live peer names the same incarnation. A marker on disk would be restored with the backup. It must survive the simulation with rolled-back
disks before it lands, and a power loss would still need a fourth member.

**Test.** `DoubleFaultTest.zoneResumesAfterACrashOfOneReplicaWhileAnotherIsDown`, expected to fail.
