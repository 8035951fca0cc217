# A batch row was paid again after another row was deleted

**Found by** a model-run tester of the wallet.

**How it showed.** A recipient's first row was abandoned and the second paid as `salaries/2`. With the first deleted, the same command paid the
second again as `salaries`.

**Cause.** Rows were matched only against the references that the current file generates.

**Fix.** The store links the paid references `NAME/NUMBER` of each recipient, and `PayoutMatcher` matches against all of them. Probing upwards
would have stopped at the first gap. A paid reference that no row matches goes to an unmatched row first, so an edited amount is an error.

The first version skipped a row that matched such a reference. A model-run tester of the fix showed that a new batch `bonus` was then reported as paid
because of `bonus/2026`. The store cannot tell the two apart, so a reference that the file does not generate now refuses the file.

Two related mistakes went with it. A transfer whose outcome is unknown now counts as paid for matching and for near-duplicates, so sorting the file
within its 30 s cannot give its reference to another row. And `january/1902` is no longer a near-duplicate of `january/2` of the same batch.

**Tests.** `PayoutRerunTest`: `batchRowIsFoundAfterItsUnpaidPredecessorsAreDeleted`, `unknownRowsAreMatchedLikePaidOnes` and
`rowsOfOneBatchAreNoNearDuplicates`.

**Cost.** Two more index entries for each such payment.
