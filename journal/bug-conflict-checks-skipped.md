# A restarted watchtower skips equivocation checks (open)

**Found by** a model-run review of the known limits.

**How it shows.** After a restart, a stolen zone key signs a second successor of a state behind more than 1,024 first debits of other channels. No watchtower that restarted files the proof.

**Cause.** `ConflictDetector` starts with an empty `SequenceTable`, looks up 100 first debits a second, and drops those beyond its queue of 1,024.

**Proposal, not tried.** Fill the table from the sequences in `TotalsTable`. That file can lag by ten minutes of blocks, so the debits until it is complete must be checked later from their blocks.

**Test.** `StateEquivocationTest.retiresAKeyThatHidesASecondSuccessorAmongManyDebitsAfterARestart`, expected to fail.
