# An interrupted `grant-support` could not be repeated

Found by a model-run tester of the operator's tools.

**Symptom.** The command stopped after it had written its key. The repeat failed with "--output FILE already exists", although the runbooks say to
repeat an interrupted command.

**Cause.** `GrantSupportCommand` recorded no intent, so it could not tell its own file from another.

**Fix.** It records the name and the public key in `operator/unfinished/` first, and reuses an `--output` file that holds that key. After a finished grant it still
refuses the file, since whoever replaces a leaked key must not get the same one. `grant-support` and `revoke-support` now also take the deployment's lock, since a
grant could undo a concurrent revocation.

**Test.** `InterruptedCommandTest.interruptedGrantCanBeRepeated`. A write error stands in for the kill. The lock has no test.

**Cost.** None.
