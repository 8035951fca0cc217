# One failed archive request restarted an index rebuild

Found by a model-run tester of the storage, by reading, and reproduced in the simulation.

**Symptom.** A watchtower rebuilds the index of its archived blocks. Each request that still failed after the bucket client's three attempts began the rebuild again at block 1.
With a long history it might never end, and meanwhile reads of idle channels fail and the log is not trimmed.

**Cause.** `IndexRepair` and `HistoryIndex.finishRebuild` discarded their work at any I/O error.

**Fix.** In an outage, `RunBuilder` keeps its parts and records, the scan waits, and only the failed write or merge is repeated.

**Test.** `ArchiveFaultTest.indexRebuildContinuesAfterEachFailedWrite`.

**Cost.** None. A merge is repeated as a whole.
