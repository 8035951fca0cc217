# After one failed rolling restart, the next one restarted nothing

Found by a model-run tester of the operator's tools.

**Symptom.** A restart failed at its last node, which the operator restarted by hand. Later, after `init renew`, `operator restart` printed "Restarted []." and exited with 0. All nodes kept their
old certificates. In the same way, an old record of `top-up-bond` could make a later top-up of the same amount do nothing.

**Cause.** The record of an interrupted run never expired, and exempted every process that had started since.

**Fix.** `restart` keeps no record, and prints the remaining processes when it fails. An expiry or a comparison of the deployment's files would not do: a new release can be installed on
the hosts at any time, and the command cannot see that. A top-up must not happen twice, so after 10 minutes it refuses, and names the earlier nonce.

**Test.** `OperatorCommandsIT.restartRefusesANodeThatItsZoneNeedsAndSkipsNone`, whose last restart used to assert the skip, and `topUpDoesNotPassForAnInterruptedOneOfLongAgo`.

**Cost.** A repeated command restarts some processes twice.
