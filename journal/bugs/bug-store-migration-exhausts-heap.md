# The store's migration exhausted the heap

**Found by** a model-run tester of the wallets' fixes, before any release had it.

**How it showed.** With 1,000,000 payouts in a store of dceecdca, `merchant serve` ended with `OutOfMemoryError` while it opened the wallet.

**Cause.** The fixes of near-duplicates and batch rows added their index keys in the store's constructor. Nothing can be committed there, and uncommitted
records stay on the heap, 1 to 2 KB for each payment.

**Fix.** Only payout files need those keys, so their plan adds them, 2,048 states to a commit, behind a stored cursor. Opening the store only reads it.
Another model-run tester noticed that a store of the first release still got every key at once. It now gets only those of references that are not canonical.

**Test.** `WalletStoreMigrationTest.migratedStoreRefusesANearDuplicateOfItsOwnZone` requires that opening adds none of them, and that the plan does.

**Cost.** Until its first commit, each opening of an old store reads every state once, to find unpaid withdrawals. The first payout file reads them again.
