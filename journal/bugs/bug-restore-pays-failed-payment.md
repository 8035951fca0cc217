# A restore paid a failed refund under the id of its failure

**Found by.** A model-run review of the code suspected it, and a model-run tester of the merchant server showed it.

**Symptom.** A refund and a payout failed after a backup. After the restore the shop repeated them, and they were paid. The new events had the ids of
the old ones, so the shop dropped them and kept `failed`. A payment that was queued in the backup was paid without any repeat.

**Cause.** Ids came from the request and its attempt count. The database was the only record of a failure.

**Fix.** An id holds a hash of the outcome. `RestoreGuard` keeps the lease's highest epoch and heartbeat in each wallet. A server that finds the
database behind them cancels all queued payments: each is looked up in the chain, and fails with `database_restored` unless it was paid.

**Rejected on paper.** A journal of failures in the leader's wallet: it grows without limit, and a standby lacks it.

**Gaps in the first fix.** A model-run tester found three. A running leader released its lease after the restore, which raised the epoch and hid it; a
release now requires the last committed heartbeat (`endOfATermDoesNotHideARestore`). The replay queued automatic refunds again; those of credits up to
the wallet's saved cursor are now cancelled (`restoreRefundsNothingByItself`). The wait before `failed` came from the local clock; the next term now
sets it from the network's, which no test checks.

**Second fix.** If all wallets were restored with the database, which is the usual backup of the default SQLite file, no trace of a failure or of a revoked key remained. The zone
now keeps one, as the revocation of a delegate that nothing else uses (`ZoneMarkers`). The database has a random token. Before a failure is reported, one transaction cancels the payment and
replaces the token, and the zone marks the old one. A leader that finds its token marked was restored. Marking first was rejected on paper: a crash before the commit would look like a restore,
and cancel a whole payout. A file's change time was rejected too, since a snapshot restores it.

**Test.** `MerchantFaultsIT`: `restoreGivesNoSequenceAndNoIdASecondMeaning`, `restoreNeitherPaysAFailedPaymentNorRevivesARevokedKey`, `restoreOfTheDatabaseAndTheWallet…` and
`restartAfterAnInterruptedFailureCancelsNoOtherPayment`.

**Cost.** A payment that was only waiting fails too, and needs a retry; so do the queued payments after a failover to a PostgreSQL replica that
lagged. Each server syncs a small file twice a second. Each batch of failures takes one more transaction and an entry in a block. A new leader reads the zone once for
each API key before it pays, and a server's start waits up to 2 s for a silent zone.
