# A restored Java wallet with a filed exit called a payment `abandoned`, and it was then paid

**Found by** a model-run review of the code. The test below reproduces it.

**Symptom.** A device sends a transfer and is lost. The restored wallet files an exit and repeats the payment, which is `abandoned` with `channel_exiting`. The zone has not seen the
exit yet, and signs the delayed transfer.

**Cause.** The [fix for lost transfers](bug-abandoned-then-paid-after-restore.md) took `channel_exiting` as proof that the zone refuses them too. Java gives that reason as soon as the
ledger has the exit. TypeScript gives it only on the zone's answer, and was right.

**Fix.** The reason no longer excludes a lost transfer. The zone's view of the exit already ends the wait for those, so the payment is `abandoned` from then on.

**Tests.** `RestoreTest.exitExcludesTheLostTransfersOnlyOnceTheZoneHasIt` and `paymentAfterAnAcknowledgedExitIsAbandoned`.

**Cost.** `unknown` until a call's read of the zone shows the exit, for at most 40 s after the restore.
