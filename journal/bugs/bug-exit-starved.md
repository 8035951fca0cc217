# Exits of empty channels kept an honest exit off the ledger

**Found by** a model-run tester of the ledger.

**How it showed.** An owner passed 50.01 through new channels and exited each with its spent credit. An exit of 50.00 stayed queued for as long as that went on.

**Cause.** A zone's exits were served and evicted only by the balance that their own evidence showed.

**Fix.** A zone's largest and oldest exits take turns, and half of the lane is never evicted. That half goes to the exits that were first tried earliest: `ArrivalOrder` remembers the position of an evicted one until the lane is empty.

**First attempt.** The exempt half went to whoever took a freed slot first. With more than 400,000 prepared exits, an attacker could win each of those races.

**Test.** `ClaimFloodTest`: `exitsWithLargerStaleBalancesDelayAnExitOnlyByThoseBeforeIt`, `exitThatTakesAFreedSlotIsNotEvictedByLargerStaleBalances`, `staleExitsThatRefillAFullLaneKeepNoRetriedExitOut` and `retriedExitWaitsOnlyForEarlierOnesWhileLargerExitsAreRetriedToo`.

**Rejected.** A lottery or a sweep over the keys needs no memory, but its wait grows with the exits that arrive later.

**Cost.** In a mass exit, large balances get half of the room instead of all. Each evicted exit takes about 46 bytes, for at most 4,194,304 channels of a zone.
