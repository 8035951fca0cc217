# One owner's old receipts stopped the ledger's blocks

**Found by** model-run testers of the ledger and of payouts.

**How it showed.** With 30,000 filed receipts, 16 small requests about their exit stopped the blocks for 67 s. Filing 60,000 receipts newest first stopped them for 60 s in the block of a seal.

**Cause.** Each valuation summed all of a channel's receipts and later debits, about 50 times a claim. Each insertion of a debit searched a linked list. The seal's block recorded every deferred payment, and each receipt was an ordinary object in the heap and in the snapshot's header.

**Fix.** `SumTrees` holds debits by sequence and receipts by position in packed B+ trees with subtree sums, so a lookup, a sum and an insertion are logarithmic. A block records 4,096 deferred payments of sealed zones, and the fallback pays nothing while more wait. The ledger holds 200,000 deferred payments in all. [The bounds](../ledger-bounds.md) lists the other loops.

**Test.** `ClaimFloodTest`, `PackedRecordsTest`, and `RulesV2UpgradeTest`, whose snapshots hold the old linked lists.

**Rejected.** Chunks keyed by `sequence / 64` make an insertion constant, but a sum stays linear, and a merchant's sparse withdrawals would take a chunk each. An index in the heap costs about 60 bytes a debit.

**Cost.** Snapshot format 4. Format 3 opens: its receipts move into the tables at the start, and each list of debits becomes a tree at its first use. A channel with debits takes about two bytes more.
