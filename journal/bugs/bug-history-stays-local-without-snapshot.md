# A replaced watchtower kept a quiet or sealed zone's whole history on its disk

Found by a model-run tester of storage.

**Symptom.** A watchtower that started with an empty disk kept 2.2 MB of a sealed zone's log where its peers kept 0.1 MB. With a long history the disk fills.

**Cause.** Blocks after the zone's snapshot stay local, for rebuilds. Only a leader uploads snapshots, every 2,000,000 entries, so a new node's snapshot height stayed 0.

**Fix.** A sealed zone cannot be rebuilt, so it retains only the blocks from its books on. `SnapshotRepair` copies a missing snapshot from a peer once the log is trimmed.

**Tests.** `ArchiveFaultTest.sealedZoneIsArchivedWithoutASnapshot` and `replacedWatchtowerCopiesTheSnapshotOfAnIdleZone`.

**Cost.** A zone's watchtowers may read each other's snapshot. A peer of the second release refuses, and the copy is repeated after its upgrade.
