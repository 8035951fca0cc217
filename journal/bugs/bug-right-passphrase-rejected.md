# The merchant server rejected a right passphrase

**Found by** a CI run of the commit b77af18a, in `examples/shop/shop.test.js`.

**Symptom.** `merchant serve` exited with "the passphrase is wrong, or its key file is corrupt", seconds after `wallet create` had written that file with the same `NEREID_PASSPHRASE`.

**Cause.** That test's passphrase has non-ASCII letters. The launcher replaced an ASCII locale with `C.UTF-8` only for the client commands, so `merchant` decoded the variable as ASCII.
A service manager or cron starts programs in such a locale. The failed run's locale was not recorded, but `LC_ALL=C` gives the same error. No key file was damaged.

**Wrong guess.** A rare fault in Argon2id or the cipher, since the test passed when it was run again from a shell.

**Fix.** The launcher replaces an ASCII locale for every command. A model-run tester of that fix found the same error with `LANG=C.UTF-8` and an `LC_TIME` that is not installed, as ssh forwards it.
The JVM then uses ASCII too, so the launcher also replaces a locale about which `locale` warns.

**Test.** `LostZoneJourneyIT` starts `merchant serve` with `LC_ALL=C`. Without the fix it fails with that message. It also pays with such an `LC_TIME`.

**Cost.** One call of `locale` at each start.
