# A failed automatic refund was paid if the wallet's backup was newer than the database's

**Found by.** A model-run tester of the merchant server.

**Symptom.** An automatic refund failed after both backups, and the shop returned the money by a payout. After the restore, the replay paid the refund too.

**Cause.** The wallet's newer progress revealed the restore, with a credit cursor from before the refund. The check of the zone's markers then took the database as repaired, and did nothing.

**Fix.** A marked token always cancels the automatic refunds of the credits that exist at the check. Only the cancellation of requests is skipped, since those since the first repair are new.

**Test.** `MerchantFaultsIT.restoreWithALaterWalletPaysNoFailedAutomaticRefund`.

**Cost.** If any payment has failed since the backup, the automatic refund of a credit that arrived during the restore fails too, also with a current wallet. It can be retried.
