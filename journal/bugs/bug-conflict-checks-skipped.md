# A restarted watchtower skipped equivocation checks

**Found by** a model-run review of the known limits.

**How it showed.** After a restart, a stolen zone key signed a second successor of a state behind more than 1,024 first debits of other channels. No watchtower that restarted filed the proof.

**Cause.** `ConflictDetector` started with an empty `SequenceTable`, looked up 100 first debits a second, and dropped those beyond its queue of 1,024.

**Fix.** `TotalsTable` collects each channel's sequence from its file and from the blocks that the file lacks. First debits wait until that is complete, and only those that it contradicts need a lookup.

**Test.** `StateEquivocationTest.retiresAKeyThatHidesASecondSuccessorAmongManyDebitsAfterARestart`.

**Cost.** The table holds every channel of a zone: 4 MiB for 250,000, and at most 16 MiB. Up to 262,144 first debits wait, in about 30 MB.
