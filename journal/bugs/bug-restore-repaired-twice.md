# Three merchant servers repaired one restore twice

**Found by.** A model-run tester of the operator's procedures.

**Symptom.** Servers that had stopped in turn were started in the same order after a restore. The last one failed a new payout with `database_restored`.

**Cause.** The first repair raised the epoch by one above its own wallet's, which was still below the last wallet's.

**Fix.** A repair raises the epoch by a billion.

**Test.** `MerchantFaultsIT.serverThatStoppedLaterDoesNotRepairARestoreAgain`.

**Cost.** None.
