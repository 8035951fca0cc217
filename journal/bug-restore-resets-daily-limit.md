# A restore reset an API key's daily limit

**Found by.** A model-run tester of the merchant server, by reading.

**Symptom.** A key spent its limit after a backup. After a restore on the same UTC day, it could spend the limit again with new requests.

**Cause.** `api_keys.spent_amount` went back with the database.

**Fix.** `RestoreGuard` keeps each key's day and amount in the wallet, and raises the database's to them. The shop's repeats of the lost requests would then count twice, so on
that day the server looks each payment up in the chain, and does not charge one that is paid. Keeping every idempotency key in the wallet was rejected: it grows with the requests.

That left a restore of every wallet too, since the chain has the payments but no keys. `KeySpending` now also records each key's amount in the zone. A marker is one bit that cannot be cleared, so an amount gets one
for each of its binary prefixes, and a server's start reads the highest amount bit by bit. Charging every key for the chain's unknown payments was rejected: it would count the owner's own payments.

**Test.** `MerchantFaultsIT.restoreDoesNotResetADailyLimit`, `repeatOfAPaidRequestAfterARestoreCountsOnce`, `restoreOfTheDatabaseAndTheWalletDoesNotResetADailyLimit` and `restoreOfTheDatabaseAndTheWalletKeepsTheExactSpending`.

**Cost.** One more query for each refund or payout, and one more file, which is written at most twice a second. A repeat of a lost request that was not paid counts again, as a retry does.
Each server writes an amount when it has grown by 1% of the limit, after a minute, and at its stop: at most about 1,540 times a day for a key, with one revocation for each changed set bit.

**Open.** Recording is asynchronous, so that the API works without the zone. If the wallets are restored too, the limit omits the requests that were not recorded at a crash, and all lost ones
while the zone does not answer after the start. `MerchantFaultsIT.dailyLimitHoldsAfterARestoreWithoutTheZone` is expected to fail.
