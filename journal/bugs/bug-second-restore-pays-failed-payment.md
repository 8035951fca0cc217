# A failed payment was paid after a second restore from a newer backup

**Found by.** A model-run tester of the merchant server.

**Symptom.** After the restore of an older backup, a queued payout failed with `database_restored`. The operator then restored the newest backup, and the payout was paid.

**Cause.** Restore tokens were random, so a failure marked only the tokens that descended from the restored backup.

**Fix.** Tokens count up, and a restored database continues after the first unmarked one. Its next failure then marks the token of every earlier backup.

**Test.** `MerchantFaultsIT.secondRestoreFromANewerBackupPaysNoFailedPayment`.

**Cost.** After a restore, a number of reads that is logarithmic in the failures since the backup.
