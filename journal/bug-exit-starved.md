# Exits of empty channels kept an honest exit off the ledger

**Found by** a model-run tester of the ledger.

**How it showed.** An owner passed 50.01 through new channels and exited each with its spent credit. An exit of 50.00 stayed queued for as long as that went on.

**Cause.** A zone's exits were served and evicted only by the balance that their own evidence showed.

**Fix.** A zone's largest and oldest exits take turns, and half of the lane is never evicted.

**Test.** `ClaimFloodTest.exitsWithLargerStaleBalancesDelayAnExitOnlyByThoseBeforeIt` and `exitThatTakesAFreedSlotIsNotEvictedByLargerStaleBalances`.

**Cost.** In a mass exit, large balances get half of the room instead of all. With more than 400,000 prepared exits, an attacker still competes for each freed slot; without fees or identities, nothing tells its exits from honest ones.

**What remains.** `ClaimFloodTest.staleExitsThatRefillAFullLaneKeepNoRetriedExitOut` is expected to fail. In a lane of 1,000, stale exits take each freed slot first, and an exit that is retried in each of 20 blocks never reaches the ledger.
