# The ledger's heap grows until it halts (open)

**Found by** a model-run review of the known limits.

**How it shows.** No deposit, channel, withdrawal, exit or proven payment is ever removed. The [capacity run](../docs/ledger.md#capacity) fills 3,131 of 3,500 MiB. Beyond its heap the ledger stops, until it is started with a larger one.

**Cause.** `RowTable` and `BlobList` keep their pages in the heap. A paid exit can be raised and an old order can be replayed, so none can be deleted.

**Proposal, not tried.** Keep the pages in a memory-mapped file that each start rebuilds from the snapshot. A snapshot shares pages with the live tables, so pages need reference counts.

**Test.** `OpenLimitsTest.heapDoesNotGrowWithTheDepositsOfOneChannel`, expected to fail.
