# A zone stopped if a replica crashed while another was down

Found by a model-run review of the code.

**Symptom.** One replica was down, and a second was killed and restarted with its disk intact. Every zone of their group had no leader until the first returned or was replaced.

**Cause.** A replica could not tell an old disk from a current one, so `StartupGuard` waited for both peers. That protects P2.

**Fix.** A replica keeps the bound of its promises and its session tokens in `/dev/shm`. If its disk reaches the bound and one peer confirms its token, it needs no other.
[startup-guard.md](startup-guard.md#a-crash-while-another-replica-is-down) has the rules, the safety argument and the simulation's results.

**Rejected forms.**

- A marker on the disk is restored with the backup.
- A peer that only names the last incarnation. A delayed probe brings an old name back. And a replica can stop cleanly on X, tell A, run on Y beside A alone, and return to X, where B still names its first incarnation.
- Two replicas agree to exclude the third. They could not admit it again unless both were running, which is a new outage.

**Tests.** `DoubleFaultTest.zoneResumesAfterACrashOfOneReplicaWhileAnotherIsDown`, `RestartRecordTest`, `TmpfsRestartMemoryTest`, `RandomFaultTest`, and `LocalClusterIT` on real processes.
Three cases of `StartupGuardTest` asserted the wait after a plain restart. They now assert it after a restart without the record.

**Cost.** One message in peer protocol 3, a write of about 100 bytes to memory for each sync, and a 4 KiB file for each data directory, which stays until the next boot.
A [reboot still waits](bug-unproven-disks-wait-for-both-peers.md).
