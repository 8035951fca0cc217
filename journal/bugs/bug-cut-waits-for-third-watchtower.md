# A key change waited for a watchtower that failed after the retirement

Found by a model-run review of the code.

**Symptom.** If one watchtower lost the ledger or its peers, or stopped, after the key was retired, the command timed out at every attempt. The zone stayed stopped,
and its seal countdown ran.

**Cause.** The cut needed the final head of all three watchtowers, and two copies of the highest.

**Fix.** After 4 s, `CutSelector` takes a head that two recovered watchtowers both report after the retirement. Every released block is on one of them, neither
acknowledges another, and the third cannot release alone. `--lost-watchtower` already relied on that. A repeated command accepts two as well, once the key is retired.
Before the retirement all three must still answer.

**Test.** `ZoneOperatorTest.keyChangeEndsWithoutAWatchtowerThatIsCutOffAtTheRetirement`.

**Cost.** Unreleased blocks that only the third watchtower holds become void. Their payments are retried.
