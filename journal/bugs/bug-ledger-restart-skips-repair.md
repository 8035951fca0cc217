# A restart repaired no ledger block below the snapshot

**Found by** a model-run tester of the operator's procedures.

**How it showed.** The operator put a backup beside a damaged segment, restarted the ledger, saw a healthy status, and deleted the backup. The block was still damaged.

**Cause.** A block is repaired when it is read, and a start read only those above the snapshot.

**Fix.** A start reads every segment that has a backup beside it, and fails the health check `data_damaged` if the backup does not repair it.

**Test.** `LogRepairTest.startRepairsABlockBelowTheSnapshotOrReportsIt`.

**Cost.** A start reads up to 64 MiB for each backup.
