# A restart of all nodes during a drain stopped the moved zones

Found by a model-run tester of the operator's tools.

**Symptom.** All nodes are killed and started while a move is unfinished. The moved zones get no leader, and the repeated drain refuses to restart the last peer
because the others are `recovering`. One exit then seals the zone. A test showed it at every step from the first peer's restart to the last peer's.

**Cause.** Without a leader, a restarted watchtower recovers only from both peers of its own assignment. During a move the nodes have two assignments, so at most one
recovers, and a new leader needs two. The remaining restarts would end that, but each waited for the recovery.

**Fix.** The drain recognizes this stall: a moved zone has no leader, and its source or a peer is recovering. It then goes on with the watchtowers' restarts, before
those of the replicas, and ignores a watchtower that recovers only moved zones. The source still waits for the last peer, which can recover and may need its blocks.

Letting the last peer recover without the source was rejected. It cannot tell a source that has left from a replaced one that it does not reach.

**Test.** `WatchtowerDrainTest.finishesAfterARestartOfAllNodes` and `repeatedCommandFinishesAfterARestartOfAllNodes`.

**Cost.** None. The zones resume only while the command runs.
