# The console took an audit that was dated in the future for current

**Found by.** A model-run tester of the audit, by reading.

**Symptom.** A cut that a ledger with a fast clock had dated showed as `Audit verified` until that date, while `nereid audit` rejected it.

**Cause.** The console verifies a named epoch, which skips the SDK's check of the clock, and its own check tested only for old cuts.

**Fix.** The same limit applies in both directions.

**Test.** `model.test.ts`.

**Cost.** None.
