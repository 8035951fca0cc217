# A running drain undid a `replace --host` from another terminal

Found by a model-run tester of the operator's tools.

**Symptom.** `replace` exited with 0 while a drain waited for a restart. The drain then signed a newer topology with the lost host's address.

**Cause.** The drain computed the topology before three restarts, and published it after them. No command locked the deployment.

**Fix.** Each command that changes the topology holds a lock from its read to its write. The drain holds it only to publish, and repeats its first steps if the revision has changed.
A lock for the whole drain was rejected, because a node that is lost during a drain must be replaceable.

**Test.** `WatchtowerDrainTest.keepsAChangeOfTheTopologyFromAnotherTerminal`.

**Cost.** Two more restarts in that case.
