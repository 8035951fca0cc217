# The ledger could take its damaged last block for a torn tail

**Found by** a model-run review of the known limits.

**How it showed.** After a power loss and damage to the last block, the ledger dropped that block, which it had published.

**Cause.** The log wrote its watermark after the sync, so a power loss could lose it.

**Fix.** The ledger's log syncs the watermark too before a block is published.

**Test.** `LogRepairTest.neverTakesADamagedPublishedBlockForATornTail`.

**Cost.** A second sync for each ledger block.
