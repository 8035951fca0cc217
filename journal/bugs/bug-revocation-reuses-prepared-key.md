# The runbook for a stolen key could register a key that the thief held

Found by a model-run tester of the operator's tools.

**Symptom.** A rotation is prepared, copied to the replicas and postponed. Later a host is compromised, and `rebuild --no-wait` registers the prepared key, which is on that host.

**Cause.** Every kind of key change reused a stored key. The same code had a second fault: the record of a rotation that was interrupted after its registration made
`rebuild --no-wait` report success and change nothing.

**Fix.** A revocation generates a new key, and writes its public key to its record. It reuses or resumes only that key, for at most `W` blocks.

**Test.** `OperatorCommandsIT.revocationRegistersNoKeyThatAnEarlierCommandHasWritten`.

**Cost.** A key from `rebuild --prepare` is not used by `rebuild --no-wait`. Pass `--no-wait` to both.
