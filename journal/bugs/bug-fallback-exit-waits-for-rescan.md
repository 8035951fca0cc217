# Every exit that was filed in a fallback waited for a scan of whole links

**Found by** a model-run tester of the ledger, by reading, and reproduced on the simulator. The [holds](bug-slow-history-delays-challenges.md) caused it.

**How it showed.** A zone was lost with its watchtowers, and an owner filed a current exit during the fallback. It was held beyond its window until every other zone had read its whole link to that zone again,
for up to 7 more days. The tester estimated that a scan takes days after months of peak load.

**Cause.** `ReceiptDuty` kept nothing of a scan, so only another one could show that a new exit lacked no debit.

**Fix.** A scan records each sender's highest state in `SenderSequences`. `CheckedExits` compares later exits with it, and holds only the stale ones, which still get their scan.

**Test.** `SlowFallbackTest.currentExitWaitsForNoFurtherScanAlthoughAStaleOneDoes`.

**Cost.** A watchtower's heap holds [11 to 22 bytes](bug-sender-sequences-fill-heap.md) for each sender of a zone that is in or near its fallback. Beyond 12.6 million senders, every exit needs a scan again.
[The first scan](bug-first-scan-delays-fallback.md) can still delay exits.
