# A rotation retired the key beside an isolated replica

Found by a model-run tester of the operator's tools.

**Symptom.** One replica cannot reach its peers, and the zone pays on the other two. `rotate-key` retired the key. The new log needs all three replicas, so the zone had
no leader until an exit sealed it.

**Cause.** `ReplicaChecks` looked at the key file, the ledger head and the node's own checks. None of those fails on a replica that hears no peer.

**Fix.** Each replica must have caught up, and all three must name the same leader.

**Test.** `ZoneOperatorTest.workingZoneKeepsItsKeyWhileAReplicaIsCutOffFromItsPeers`.

**Cost.** None. A partition between the two followers alone, or one that begins after the check, still delays the new log until it heals.
