# Restored watchtowers lacked the blocks of a moved replica

Found by a model-run tester of the operator's tools, from an earlier tester's lead.

**Symptom.** Back up the watchtowers, move the leading replica with `move-replica`, and restore all three. They stayed `recovering` with `no watchtower or replica
supplies block 29`, and 1,004 final payments were unreadable. `replace` and a lost disk had the same effect.

**Cause.** Only the leader journals a block, so each block was in one journal, and a new replica copied the state but no journal.

**Fix.** `JournalBackfill`: a replica whose journal is new copies up to 1 GiB of its zones' newest blocks from the watchtowers, once, in the background.

| Rejected | Why |
| --- | --- |
| Followers journal every block | They would have to sign, and one with a divergent state would sign a second block for a height. Moving all three still loses the older blocks |
| Followers read every block from the watchtowers | It adds two copies of all block traffic, for ever |

A second fault stalled the same restore on slow disks. A watchtower discarded a batch that took over 1 s to read and verify, at every attempt. Its timeout now doubles
when blocks arrive too late.

**Tests.** `RestoredWatchtowersTest.replicasWithNewDisksCopyTheBlocksOfTheLostJournals` and `journalsOnSlowDisksSupplyTheLostBlocks`.

**Cost.** Up to 1 GiB more disk for each group replica, and as many reads of the watchtowers at up to 20 MiB/s. Each upgraded replica copies once, which also closes
the gaps that earlier key changes left.
