# A few payments of each full-size run took 9 to 19 s

**Found by** full-size benchmark runs, and traced by a model from their reports.

**Symptom.** In one run of 3.6 million payments, the p99.9 was 1.4 s. The slowest payment of each shard took 11 s or more, and some expired. The merchants' maxima equalled the payers', and reads on open connections took at most 1.7 s.

**Cause.** Slow gateways closed about a third of the new connections, which is how they send clients to faster ones. The Java SDK tried four others at once, and counted every further close as a reset: it waited 0.5 to 1 s,
2 to 4 s, and then 4 to 8 s each time. So seven closes in a row cost 6.5 to 13 s. At a third for each attempt, that is one visit in 2,200.

**Fix.** A call [pauses briefly after each five](../slow-gateways.md#many-closes-in-a-row), and backs off only from the fifteenth.

**Test.** `HedgingTest.pausesAfterEveryFifthClosedConnectionAndBacksOffFromTheFifteenth`.
