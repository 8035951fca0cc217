# A standby neither locked its wallet nor saved earlier credits

**Found by.** A model-run review of the code suspected it, and a model-run tester of the merchant server showed it.

**Symptom.** `wallet pay` spent from a standby's wallet, and would have blocked its takeover. The files of a standby that started after the last
credit proved a balance of 0.

**Cause.** Only a term opened the wallet, and the standby's feed started at the database's cursor.

**Fix.** The server holds the store's lock until it stops, and saves the last 1,000 credits once at its start.

**Test.** `MerchantFaultsIT.standbyLocksItsWalletAndSavesEarlierCredits`.

**Cost.** Commands that open the store, such as `export --evidence`, need a copy of a standby's wallet too.
