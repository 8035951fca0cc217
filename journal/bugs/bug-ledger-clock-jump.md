# One jump of the ledger's clock stayed in its block time

**Found by** a model-run tester of the core.

**How it showed.** The ledger's clock was a day ahead for 3 s. Every later block was dated a day ahead, so after the ledger stopped, `nereid audit` still verified the old cut.

**Cause.** Each block's time was at least the prior one plus a whole interval.

**Fix.** A block's time is the clock's reading. The monotonic clock alone spaces the blocks. Both audit verifiers also reject a fetched cut that is dated over 30 s ahead of their clock.

**Test.** `LedgerNodeTest.blockTimeReturnsWithTheClockAfterAJump`. `blocksKeepTheirIntervalAcrossPausesRestartsAndClockSteps` checked the spacing in the stamped times, where the floor made it true by construction. It now checks it in the clock's readings.

**Rejected.** A time that never falls would stay ahead for as long as the jump was.

**Cost.** Block times can fall, and the blocks made during a jump keep their wrong dates.
