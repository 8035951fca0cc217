# A restore reset an API key's daily limit

**Found by.** A model-run tester of the merchant server, by reading.

**Symptom.** A key spent its limit after a backup. After a restore on the same UTC day, it could spend the limit again with new requests.

**Cause.** `api_keys.spent_amount` went back with the database.

**Fix.** `RestoreGuard` keeps each key's day and amount in the wallet, and raises the database's to them. The shop's repeats of the lost requests would then count twice, so on
that day the server looks each payment up in the chain, and does not charge one that is paid. Keeping every idempotency key in the wallet was rejected: it grows with the requests.

That left a restore of every wallet too, since the chain has the payments but no keys. `KeySpending` now also records each key's amount in the zone. A marker is one bit that cannot be cleared, so an amount gets one
for each of its binary prefixes, and a server's start reads the highest amount bit by bit. Charging every key for the chain's unknown payments was rejected: it would count the owner's own payments.

Recording was at first only asynchronous, and a server whose zone did not answer at its start trusted the database. It now answers 503 to a limited key's refunds and payouts until it has read the markers,
and the leader records a change of 1% of the limit before it pays.

**Test.** In `MerchantFaultsIT`: `restoreDoesNotResetADailyLimit`, `repeatOfAPaidRequestAfterARestoreCountsOnce`, `restoreOfTheDatabaseAndTheWalletDoesNotResetADailyLimit`, `restoreOfTheDatabaseAndTheWalletKeepsTheExactSpending`,
`dailyLimitHoldsAfterARestoreWithoutTheZone` and `dailyLimitCountsARefundThatWasPaidJustBeforeACrash`.

**Cost.** One more query for each refund or payout and for each batch of attempts, and one more file, which is written at most twice a second. A repeat of a lost request that was not paid counts again, as a retry does.
Each server writes an amount when it has grown by 1% of the limit, after a minute, and at its stop: at most about 1,540 times a day for a key, with one revocation for each changed set bit. A payment that completes such a 1% waits for those revocations.
A server that starts during an outage of its zone queues no payout of a limited key until the outage ends.

**The last gap.** After a crash and a restore of the database and the wallets, the limit omitted paid requests of the last minute, if they totalled less than 1% of it. Two remedies were rejected by reasoning.
Markers for each payment would add several permanent revocations to each refund. Charging 1% at each start that follows no clean stop would refuse valid requests after an ordinary crash, and whenever a standby starts.

Each state already has 32 random bytes, its salt, which only the channel's readers see. A limited key's payment now carries that key's spending there, encrypted, so the record is atomic with the payment and costs no write.
A server's start reads the chain backwards to the first payment whose outcome its database has, or to the start of the day. Usually that is one page of 16. It pays nothing before that read, which would end a later search too early.
`MerchantFaultsIT.dailyLimitCountsASmallRefundThatWasPaidJustBeforeACrash` passes. A transfer that reaches the zone after that read, at most 10 s after the crash, is not counted until the next start.

**A restore under a running server.** A server read the zone's records only at its start, so such a restore lost the requests since the wallet's last sample: a test paid 1,801 on a limit of 1,000.
Every restore ends the lease, so `KeySpending` now reads them once in each epoch, and the leader pays only after that. A limited key's request waits up to 2 s for that read, and then gets 503, also after an ordinary change of leader.
The test is `MerchantFaultsIT.dailyLimitCountsARefundThatWasPaidJustBeforeARestoreUnderARunningServer`. A request between the restore and the next epoch is still checked against the lower count.
`RestoreGuard` cancels it. It used to miss a backup that was newer than the wallet's last sample, which is up to half a second old. The leader now saves its lease's last committed heartbeat when the lease ends, and every
payment follows a heartbeat, so no backup that lacks one passes. Saving before each payment was rejected for its sync. 
The test is `dailyLimitHoldsForARequestThatPrecedesTheNextEpochAfterARestore`.

**With the leader's crash too,** no wallet shows that restore, as when one host runs both the leader and the database's primary. The chain does: it has a limited key's payment whose request the database lacks.
Before its first payment, each leader now looks for one. It then adds that key's queued requests to the spending in the chain, and cancels them if the sum exceeds the limit. A request that the backup had already counted is then counted twice, which errs
on the safe side. Cancelling every queued request was rejected, since a second change of leader would cancel valid ones. The same test covers this with `isLeaderLost`.
