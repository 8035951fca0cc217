# `operator restart` stopped a watchtower that a zone needed

Found by a model-run tester of the operator's tools.

**Symptom.** One watchtower was cut off from a zone's replicas, and copied the blocks from its peers. `nereid status` succeeded, and a restart of another
watchtower stopped the zone for 37 s.

**Cause.** Health compared only stored heights. A simulation showed two more such states: two watchtowers that cannot learn each other's incarnation, and two followers that
cannot reach each other.

**Fix.** A leader reports `quorum_watchtowers`, those that answered in the last 2 s and pair with each other. A watchtower outside that list, or a replica that misses a peer,
is `disconnected`, which keeps its peers running. The list names the good ones, so that a new leader has no period in which all look good. The probe asks again for 5 s
before it reports one. This also shows a watchtower that has returned to an old assignment after a drain.

**Test.** `ConnectivityHealthTest`, and `WatchtowerDrainTest.statusFailsIfAPeerReturnsToTheOldAssignment`.

**Cost.** `nereid status` takes 5 s longer while a node is disconnected, and fails during a drain, which ignores this problem for its own zones. A leader of the previous
release reports no list, so its watchtowers are judged as before.
