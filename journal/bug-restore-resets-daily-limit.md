# A restore reset an API key's daily limit

**Found by.** A model-run tester of the merchant server, by reading.

**Symptom.** A key spent its limit after a backup. After a restore on the same UTC day, it could spend the limit again with new requests.

**Cause.** `api_keys.spent_amount` went back with the database.

**Fix.** `RestoreGuard` keeps each key's day and amount in the wallet, and raises the database's to them. The shop's repeats of the lost requests would then count twice, so on
that day the server looks each payment up in the chain, and does not charge one that is paid. Keeping every idempotency key in the wallet was rejected: it grows with the requests.

**Test.** `MerchantFaultsIT.restoreDoesNotResetADailyLimit` and `repeatOfAPaidRequestAfterARestoreCountsOnce`.

**Cost.** One more query for each refund or payout, and one more file, which is written at most twice a second. A repeat of a lost request that was not paid counts again, as a retry does.

**Open.** If every wallet is restored too, nothing records which key made the lost requests: the chain has the payments, but no keys. The limit then counts only the backup's requests.
`MerchantFaultsIT.restoreOfTheDatabaseAndTheWalletDoesNotResetADailyLimit` is expected to fail.
