# A standby that lost a takeover could end the winner's term

**Found by.** A model-run review of the code.

**Symptom.** With three merchant servers, two standbys time out together. The slower one terminated the transaction of the new leader, which cost another takeover.

**Cause.** It terminated every holder of the lease's row lock before it compared the epoch.

**Fix.** The statement that terminates them requires the epoch that the standby has observed.

**Test.** `MerchantFaultsIT.standbyThatLosesATakeoverEndsNoTransactionOfTheWinner`.

**Cost.** None.
