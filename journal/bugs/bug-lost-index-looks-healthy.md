# `nereid status` succeeded for 10 s after a start with a lost index

Found by a model-run tester of the operator's tools.

**Symptom.** A watchtower that had to index its whole archive looked recovered, so an operator, or `operator restart`, went on to the next one. With all three rebuilding, exit evidence of idle channels was unavailable.

**Cause.** `data_damaged` waits 10 s, to ignore quick repairs, and counted them from the start.

**Fix.** Damage that the start finds fails the check at once. The run that stands for a lost index opens as damaged after a further restart too.

**Test.** `ArchiveFaultTest.lostIndexFailsTheCheckFromEachStartUntilItIsRebuilt`.

**Cost.** None.
