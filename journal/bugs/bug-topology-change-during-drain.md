# A change of the topology during an interrupted drain undid its first steps

Found by a model-run tester of the operator's tools.

**Symptom.** A drain stops after the first peer's restart. The operator replaces another node, copies `client.json` to every host, and repeats the drain, which succeeds.
At its next restart the first peer returns to the old assignment, and the zone has no spare watchtower.

**Cause.** The copy has the old assignment, and the repeated drain skipped a process that still *ran* the new one.

**Fix.** The drain records the topology's revision. If it has changed, the repeated command installs and restarts the first peer and the source again.
Keeping the staged file in the deployment would not do: the runbook copies one node's file to all the others.

**Test.** `WatchtowerDrainTest.repeatedCommandInstallsTheAssignmentAgainAfterAnotherChangeOfTheTopology`.

**Cost.** Up to two more restarts in that case.
