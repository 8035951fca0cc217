# A lost pack blocks the rebuild of the archive's index (open)

Found by a model-run tester of the storage, by reading, and reproduced in the simulation.

**Symptom.** A shared bucket loses a pack, which no node can supply. A watchtower that then needs to rebuild its archived index never finishes. It fails `data_damaged`, and its
reads of archived history fail in all its zones. By reading, a new watchtower cannot copy that zone's chain either. Restoring the object from the bucket's versions cures it
(`ArchiveFaultTest.indexRebuildFinishesOnceALostPackIsRestored`).

**Cause.** One index run covers all zones, and `IndexRepair` waits for each block of it.

**Why the gap is not skipped.** The index would then give an older state as a channel's last, which a watchtower attests, and would miss a paid reference, which a wallet pays again.

**Proposal, not built.** Store the zones that a run lacks in its descriptor, fail only their lookups, and rebuild the run when the pack returns. Keys are salted hashes,
so each lookup, merge and summary would have to carry its zone. That is a new manifest version.

**Test.** `ArchiveFaultTest.lostPackDoesNotKeepAnotherZoneFromBeingIndexed`, expected to fail.
