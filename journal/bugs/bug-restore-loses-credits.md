# A restore under a running merchant server lost credits

**Found by.** A model-run tester of the merchant server.

**Symptom.** After `pg_restore --clean --single-transaction` or SQLite's `.restore`, the next credit moved the cursor past those that the backup
lacked. A paid invoice became `open`, and then `expired`.

**Cause.** The fence compared only the epoch, which a recent backup shares. The term went on from its positions in memory, and overwrote the cursors.
A restore also let an epoch occur again, so a leader that was paused across it passed the fence.

**Fix.** Each fenced transaction requires its own holder and exactly the heartbeat that this lease last wrote, so any lost transaction ends the term.
The invoices' fence has its own counter: with the leader's alone, a duplicate payment could pay the restored invoice before the term ended. The credit
cursor moves only from the expected value.

**Test.** `MerchantFaultsIT.restoreUnderARunningServerLosesNoCredit` and `leaderThatWasPausedAcrossARestoreCannotCommit`.

**Cost.** Version 2 of the schema, which the earlier release refuses at its start. A restore in several transactions still needs stopped servers.
