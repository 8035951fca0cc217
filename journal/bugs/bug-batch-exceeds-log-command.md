# A zone's largest batch could exceed the log's limit

**Found by.** A model-run tester of the clients' record, by reading. It was never seen to happen.

**Symptom.** A batch above 4 MiB would halt the leader's server.

**Cause.** `SegmentSizes` left 0.5 MiB for ledger events, but an update can hold 12,000 deposits, which take 0.9 MB. Honest segments kept the sum below the
limit; the largest segment that a stolen key may sign did not.

**Fix.** A batch takes segments up to 768 KiB instead of 1 MiB, and then one more.

**Test.** `SegmentSizesTest.theLargestPartsOfABatchFitOneCommand`.

**Cost.** A backlog of small segments needs up to a third more rounds.
