# With slow history reads, challenges almost stop (open)

**Found by** a model-run review of the known limits.

**How it may show.** In `./nereid chaos --scenario exit-slow-history`, each read takes 120 ms. Attestations then correct the stale exits, since they need no history. With one watchtower there are none, and its challenges may not all land before the fallback. Deliveries have no bound either.

**Not reproduced.** Run that scenario at 2 s blocks with two watchtowers destroyed. An overpaid exit or a late delivery confirms it. By computation, 250,000 challenges of two reads each take 17 hours on one thread, against a default fallback window of 7 days.

**Test.** None.
