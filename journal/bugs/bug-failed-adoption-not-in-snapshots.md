# A failed adoption was not in snapshots (fixed)

Found by a model's reading of `ZoneCopy`.

**Symptom.** A copy that does not end in the source's last block fails its `Adopt`, and stays unusable. A replica that restored a later snapshot had a usable copy instead.
A second `Adopt` that matched would have given the zone to that replica alone. No run has shown that, and it needs a leader that first proposes an adoption that does not match.

**Cause.** A snapshot holds the copy's steps, and the failure was a flag beside them.

**Fix.** A failed `Adopt` becomes a step, whose replay fails. The copy's digest counts it.

**Test.** `ZoneCopyTest.failedAdoptionSurvivesASnapshot`.
