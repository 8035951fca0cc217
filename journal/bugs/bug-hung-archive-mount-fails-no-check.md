# A hung archive mount failed no check

**Found by** a model-run tester of the operator's procedures, who paused the FUSE daemon behind `state/archive`.

**How it showed.** With all three archives hung for over a minute, `status` exited with 0 and `/v1/ready` gave 200, while archived history gave 503 and the archiver was blocked.

**Cause.** `MonitoredDisk` timed only reads, writes and syncs. Each access to the archive begins with an open, and hung there.

**Fix.** It times every operation.

**Test.** `MonitoredDiskTest.reportsEachOperationWhileItRuns`, which takes the operations from the two interfaces.

**Cost.** Such a watchtower is no longer ready, as documented.
