# A right passphrase was rejected once

**Found by** a CI run of the commit b77af18a, in `examples/shop/shop.test.js`. Open and unexplained.

**Symptom.** `merchant serve` exited with "the passphrase is wrong, or its key file is corrupt", seconds after `wallet create` had written that file with the same `NEREID_PASSPHRASE`.
The test passed in one earlier and one later run of nearly the same code. The key file was not examined.

**Cause.** Unknown. `KeyFile` and `Argon2id` are unchanged since dceecdca. The command starts `Ed25519.startBatchWarmUp` before it unlocks the key, and that JVM ran without its optimizing compiler.

**Next.** Create and unlock wallets in a loop with the test's JVM options, and keep a file that fails. If the error is in the encryption, that key is lost, so `wallet create` should unlock the file that it has written.

**Test.** None reproduces it.
