# Open: a restore resets an API key's daily limit

**Found by.** A model-run tester of the merchant server, by reading. The test below shows it.

**Symptom.** A key spends its limit after a backup. After a restore on the same UTC day, it can spend the limit again with new requests.

**Cause.** `api_keys.spent_amount` goes back with the database.

**Possible fix.** `RestoreGuard` could keep each key's amount. The shop's repeats of the lost requests would then count twice and be refused, so it
must also keep their idempotency keys. This was not attempted.

**Test.** `MerchantFaultsIT.restoreDoesNotResetADailyLimit`, which is expected to fail.
