# A paid refund read `failed` after a restore

**Found by.** A model-run tester of the operator's procedures.

**Symptom.** A refund had failed in the backup, and a retry paid it later. After the restore it was `failed` again.

**Cause.** Only the queued payments were looked up after a restore.

**Fix.** The leader also looks up each failed refund, until any lost transfer has expired. One that the chain has becomes `final`, with the id of its earlier event. Queuing all of them was rejected, since each would report its failure again. A model-run tester then showed that nothing revealed a restore of the wallets too, so a retry now retires the database's token, as a failure does. At first it did so only once it was final, and another tester lost the server while it was `pending`. It now does so before its first attempt.

**Test.** `MerchantFaultsIT.refundThatWasRetriedAfterTheBackupBecomesFinal` and `retryIsNotPaidBeforeTheZoneHasRecordedIt`.

**Cost.** About ten reads for each failed refund after a restore. Until the first, it reads `failed`. A retry waits for one more block of the zone.
