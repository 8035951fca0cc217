# A migrated store missed near-duplicates of an earlier zone's payments

**Found by** a model-run tester of the wallets' fixes.

**Symptom.** With dceecdca, a key paid `INV 001` from zone 0, exited and moved. After the upgrade, a payout row `INV001` was paid again.

**Cause.** The migration added the new index keys only for the store's own channel. The other channels' records are keyed by a hash of their reference, and nothing listed them.

**Fix.** The migration scans the store's names in 4,096 ranges of the trie, in committed steps, and indexes each state that it finds. Reading those channels again from the network
was rejected, since their zones may be lost.

**Tests.** `WalletStoreMigrationTest.migratedStoreRefusesANearDuplicateOfAnEarlierZone`, and `KeyValueLogTest.rangesListEachNamedValueOnce`.

**Cost.** The first payout of a migrated store that has other channels reads each of its named records once.
