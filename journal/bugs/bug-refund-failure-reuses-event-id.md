# A refund's failure got the id of an earlier event after a restore

**Found by.** A model-run review of the code.

**Symptom.** A retry of a refund failed after the backup, and another one failed after the restore. Both `refund_failed` events had one id, so a shop that drops duplicates never learned of the second failure.

**Cause.** The id ended in the refund's `attempt_count`, which went back with the database.

**Fix.** It ends in a random value. The event is stored with its failure in one transaction, so every delivery of it still has one id.

**Test.** `MerchantFaultsIT.failureOfARetryAfterARestoreHasANewEventId`.

**Cost.** A refund that was queued in the backup and has failed since is always reported as failed again, with a new id. That depended on its attempt count before.
