# A migrated store misses near-duplicates of an earlier zone's payments

**Open. Found by** a model-run tester of the wallets' fixes.

**How it shows.** With dceecdca, pay `INV 001` from zone 0, exit, restore the key in zone 1, and pay anything. After the upgrade, a payout row `INV001` is
paid again. A store that this release wrote refuses it. By reading, localized dates and deleted batch rows of the earlier zone are missed too.

**Cause.** `WalletStore.migratePayoutKeys` adds the new keys only for the store's own channel. The other channels' records are keyed by a hash of their
reference, so they cannot be listed, and they are never read again.

**Test.** `WalletStoreMigrationTest.migratedStoreRefusesANearDuplicateOfAnEarlierZone`, expected to fail. It derives the store of version 2 from a
current one, by clearing the new keys. `migratedStoreRefusesANearDuplicateOfItsOwnZone` is the control, and passes.

**Next.** Read each other channel once more before a payout, without making payments wait for a zone that is lost. Until then, a restore into a new
directory indexes them.
