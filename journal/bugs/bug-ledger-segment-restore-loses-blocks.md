# The documented repair of a ledger block destroyed later blocks

**Found by** a model-run tester of the operator's procedures.

**How it showed.** The docs said to restore the damaged segment from a backup. That removed every block since the backup. A running ledger went on confirming blocks in the unlinked file, and never started again. The health check also named the wrong block.

**Cause.** The last segment grows for 64 MiB, so its backup is always old, and nothing could restore a single record.

**Fix.** The operator puts the backup beside the segment, and the log copies only a damaged record, which its checksum identifies. Before each block is published, the log checks the file's name. If an older copy has taken it, the log writes its own file back. If the copy overwrote the content, the ledger stops.

**Test.** `LogRepairTest`.

**Rejected.** Halting at a replaced file, which would close the only copy of the later blocks.

**Cost.** One open and three small reads for each block. An operator who overwrites a segment in place, or replaces it while the ledger is stopped, still loses blocks; the docs now forbid that.
