# A repeated `remove-gateway` failed

Found by a model-run tester of the operator's tools, on real processes.

**Symptom.** After a finished `operator remove-gateway gateway-1`, the repeat exited with 1: "gateway is gateway-1, expected one of [gateway-0]". An operator whose first run was killed before its output could not tell that from a wrong name. `remove-watchtower` has the same code.

**Cause.** The command looked for the node only in the current topology.

**Fix.** For a node of its role that only an earlier topology had, it changes nothing and prints the same result. A name that never existed still fails.

**Test.** `InterruptedCommandTest.finishedRemovalCanBeRepeated`.

**Cost.** None.
