# With slow history reads, the fallback overpaid stale exits

**Found by** a model-run review of the known limits, and reproduced on the simulator.

**How it showed.** A zone in the fallback had one watchtower left, with reads of 120 ms. A stale exit behind 100 others was paid before the watchtower had read its latest state. The same happened if another zone's scan for debits took longer than `W`.

**Cause.** The fallback paid at the end of the window, whether or not a watchtower was still checking.

**Fix.** `HoldDuty` sends the ledger the indices of the exits whose check has waited for `W/8` blocks, and the ledger holds those that are about to be paid.

**Test.** `SlowFallbackTest`, and `FallbackHoldTest` for the bound.

**A fault of this fix,** which a model-run tester found: one watchtower without its archive held every exit of another zone's fallback. `HoldRequests` now ignores a request for exits that two watchtowers of that zone have checked.

**Deliveries.** `exit-slow-history` had been relaxed to 120 s for each delivery. With its limit of 120 s for all restored, it failed on real processes: a claim held one block's debits, and looked up a countersignature for each.
A claim now holds at least eight blocks, and one lookup shows that none is confirmed. The same run then passed, with 46 deliveries. The time still grows with the number of blocks that hold open transfers.

**Cost.** A message of peer version 3. Slow storage now delays a payout, by at most `F + W` blocks. That includes an honest exit, during the other zones' [first scan](bug-first-scan-delays-fallback.md) of long links.
