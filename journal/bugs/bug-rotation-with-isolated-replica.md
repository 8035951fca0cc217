# A rotation retired the key beside an isolated replica

Found by a model-run tester of the operator's tools.

**Symptom.** One replica cannot reach its peers, and the zone pays on the other two. `rotate-key` retired the key. The new log needs all three replicas, so the zone had
no leader until an exit sealed it.

**Cause.** `ReplicaChecks` looked at the key file, the ledger head and the node's own checks. None of those fails on a replica that hears no peer.

**Fix.** Each replica must have caught up, must hear both of its peers, and must name the same leader as they do. Two followers that are cut off from each other
stop a new log too, so `GET /v1/status` has the new field `reporting_peer_count`.

**Test.** `ZoneOperatorTest.workingZoneKeepsItsKeyWhileAReplicaIsCutOffFromItsPeers` and `workingZoneKeepsItsKeyWhileItsFollowersAreCutOffFromEachOther`.

**Cost.** None. A partition that begins in the 5 s before the check, or after it, still delays the new log until it heals.
