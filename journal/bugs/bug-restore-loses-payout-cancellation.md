# A restore paid a cancelled payout

Found by a model-labelled review, and reproduced.

**Symptom.** A payout was cancelled with 200 before any of its rows had failed. After a restore of the database and the wallet, the next leader paid it.

**Cause.** Only a failure left a marker in the zone, so nothing showed the restore.

**Fix.** The request sets a marker for the payout before it answers, and a new leader reads the marker of each queued payout before it pays. Without the zone the request still cancels, and answers 503.
Retiring the restore token from the API was rejected: on a restored database that no leader has checked, it could reach an unmarked token and hide the restore.

**Test.** `MerchantAccountingIT.cancellationBeforeAnyRowHasFailedSurvivesARestoreOfTheDatabaseAndTheWallet`.
