# An interrupted `restart --allow-expired` could not be repeated

Found by a model-run tester of the operator's tools, on real processes.

**Symptom.** All certificates have expired, and the command stops after two watchtowers. The repeat refuses, because "a zone needs" one of those while the other is `recovering`.
They cannot recover while the rest is expired, so the network stayed down.

**Cause.** `RollingRestart.planRestarts` judged the unexpired processes by their problems before the expired ones had restarted.

**Fix.** If the plan has an expired process, those restart first, and each other process is checked only at its turn.

**Test.** `ExpiredCertificatesTest.finishesARunThatWasInterruptedAfterTwoWatchtowers`.

**Cost.** With an expired process, `--dry-run` does not foresee a later refusal.
