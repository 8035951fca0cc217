# A restore failed a payout that was accepted after it

**Found by.** A model-run tester of the ledger. The [fix that keeps failures in the zone](bug-restore-pays-failed-payment.md) caused it.

**Symptom.** The wallet was restored with the database, a payment had failed since the backup, and the zone did not answer at the server's start. A payout that the API accepted meanwhile
failed with `database_restored` once the zone returned.

**Cause.** The leader learns of such a restore only from the zone, and then cancelled every queued payment.

**Fix.** Before it opens its API, a server notes the database's token and the queued requests (`StartupQueue`). If that token turns out to be retired, it cancels only those requests and the automatic
refunds. It drops the note after its first check, or when the zone shows that the token is current, so a later restore cancels everything.

**Rejected.** A flag in the row, which a backup would hold too. The time of the request, since the clock of a restored machine can be wrong.

**Test.** `MerchantFaultsIT.restoreThatIsDetectedLateCancelsOnlyThePaymentsOfTheBackup`.

**Cost.** One query and one read of the zone at each start.

**Limit.** If the server that makes the check started after the request, as after a restart during the outage, the request still fails. That server sees the same database and markers as
after the restore of a backup that holds the request, whose failure may have been reported.
