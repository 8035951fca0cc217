# One invalid file in `received/` stopped every exit

**Found by** a model-run tester of the wallet, by reading.

**Symptom.** `exit` failed before it filed anything if a reader's file was damaged, or held a credit that a key's retirement had left unconfirmed.

**Cause.** `Wallet.exit` imported those files as strictly as a backup.

**Fix.** It skips an unreadable file and each credit that does not verify, with a warning. Raising a payout has no deadline, so a repeated `exit` can add them later.
The stored balance and the export still fail, since they would report too little.

**Tests.** `ReceivedCreditsTest`.

**Cost.** None.
