# A zone stops if a replica crashes while another is down (open)

Found by a model-run review of the code.

**Symptom.** One replica is down, and a second is killed and restarted with its disk intact. Every zone of their group has no leader until the first returns or is replaced.

**Cause.** A replica cannot tell an old disk from a current one, so `StartupGuard` waits for both peers. That protects P2; see [startup-guard.md](startup-guard.md).

**Proposal, not built.** Before each vote or acknowledgement, write the term, the log position and the incarnation to tmpfs, which no backup holds. Accept that as the
replica's own bound if the live peer names the same incarnation. A marker on disk would be restored with the backup. It must survive the simulation with rolled-back
disks before it lands, and a power loss would still need a fourth member.

**Counterexample to a weaker form, by reasoning.** The live peer's incarnation alone is not enough. C runs on host X, stops cleanly and tells A. It moves to host Y, and commits an entry with A while B is
cut off. It then starts on X again, with the old disk and the old tmpfs, while A is cut off. B still names the first incarnation, so C and B elect a log without that entry. A clean shutdown must
therefore delete the record before it tells a peer. A delayed probe must not change the incarnation that a peer names, either.

**Test.** `DoubleFaultTest.zoneResumesAfterACrashOfOneReplicaWhileAnotherIsDown`, expected to fail.
