# A restart began an index rebuild again

Found by a model-run review of the code, and reproduced in the simulation.

**Symptom.** A watchtower that restarted while it rebuilt an index file started over at the file's first block. With a long history it might never finish.

**Cause.** The sorted parts and the scan's position were only in memory, and a start deleted the parts as unused.

**Fix.** After each part, the manifest stores the parts and the boundary that they reach. A merged part is deleted only once the manifest no longer names it.

**Tests.** `ArchiveFaultTest.indexRebuildContinuesAfterEachRestart`, and `ReleasedIndexTest.rebuildAddsEachCanonicalReferenceOnceDespitePowerLosses`.

**Cost.** One small part and one manifest write for each `flush_records` records. An interrupted merge is repeated as a whole.
