# A damaged snapshot delayed a key rotation by 6 s

**Found by** simulation: seed 9241256 of the commit e3a79c92, by `NoAvoidableSeal`. Its challenge window is 7.5 s, so the zone was sealed.

**Cause.** Only one watchtower had the newest snapshot, and dropped it when the new leader's read found a damaged chunk. A refusal can also mean that a watchtower is busy, so the leader asked
all three for that chunk until its timeout.

**Fix.** After 1 s without a chunk, the download lists the snapshots again, and starts over if all three watchtowers answer without this one. It still waits for a silent watchtower, since a replay from block 1 can take far longer.

**Test.** `FileFaultTest.downloadEndsSoonWhenEveryCopyOfTheSnapshotIsDamaged`.

**Cost.** Three small queries for each chunk that takes over 1 s.
