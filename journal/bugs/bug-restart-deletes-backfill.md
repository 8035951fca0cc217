# A restart deleted an unfinished backfill

Found by a model-run tester of the storage fixes, by reading, and reproduced in the simulation.

**Symptom.** All replicas get new disks, and their [backfill](bug-journal-lost-with-replica.md) cannot finish, as while an old block is unreadable. They restart, and
all watchtowers are restored from backups. Final payments that the replicas had already copied are lost.

**Cause.** `ReleaseJournal` deleted the backfill's log at each start until the marker `backfilled` existed.

**Fix.** The log stays. The next process indexes it, and copies only the missing heights. The runbook of `move-replica` now also waits for the backfill before it deletes the old journal.

**Tests.** `RestoredWatchtowersTest.unfinishedBackfillSurvivesARestart` and `resumedBackfillCopiesOnlyTheMissingBlocks`.

**Cost.** A start with an unfinished backfill reads up to 1 GiB in the background.
