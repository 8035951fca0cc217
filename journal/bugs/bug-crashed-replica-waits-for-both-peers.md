# A zone stops if a replica crashes while another is down (partly open)

Found by a model-run review of the code.

**Symptom.** One replica is down, and a second is killed or loses power, and restarts with its disk intact. Every zone of their group has no leader until the first returns or is replaced. Nothing is lost.

**Cause.** A replica cannot tell an old disk from a current one, so `StartupGuard` waits for both peers. That protects P2; see [startup-guard.md](../startup-guard.md).

**Attempts.**

- A record of the replica's promises in tmpfs, which one peer confirms, ended the wait after a crash. It [lost commits](bug-restart-record-loses-commits.md), and was reverted.
- A marker on the disk is restored with the backup.
- A peer that only names the last incarnation. A delayed probe brings an old name back. And a replica can stop cleanly on X, tell A, run on Y beside A alone, and return to X, where B still names its first incarnation.
- Two replicas agree to exclude the third. They cannot admit it again unless both are running, which is a new outage. This was rejected at first.

**Fixed for faults over 1.2 s apart**, by [that exclusion](../startup-guard.md#exclude-then-restart). Its outage needs the lasting loss of two replicas' contact in turn, and the old one only a crash.

**Open.** A sooner crash, or a restart of both survivors together, needs a [fourth member](../startup-guard.md#a-witness-not-built): the two running nodes hold the same bytes as after a restore.

**Tests.** `ExclusionTest` and `DoubleFaultTest.zoneResumesAfterEachPowerLossInTwoSitesWhileTheThirdIsLost` pass. The simultaneous cases are expected to fail: `DoubleFaultTest.zoneResumesAfterACrashOfOneReplicaWhileAnotherIsDown` and `zoneResumesAfterARebootOfOneReplicaWhileAnotherIsDown`.
