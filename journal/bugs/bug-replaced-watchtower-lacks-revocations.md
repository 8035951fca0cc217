# A new watchtower counted before it had a sealed zone's revocations

Found by a model-run review of [the fix that introduced them](bug-no-revocation-after-seal.md), and reproduced on the simulator with a delayed copy.

**Symptom.** After a drain or a replacement, a watchtower passed its health checks before it had copied the revocations. An operator who replaced all three in turn, faster than that copy, lost them.
With one new disk, and another watchtower that had missed a revocation, those two served the revoked delegate.

**Cause.** The copy ran in the background, and neither the health checks nor the quorum of a read knew of it.

**Fix.** A started watchtower fails `lagging` until it has read one peer's list to its end, and that of any other that answers. A delegate's read asks both peers.

**Rejected.** Requiring all three answers: a sealed zone's watchtower may be lost for good. So a delegate can still read if, besides those two faults, the last holder is silent or 200 ms slower than the other peer.

**Tests.** `RevocationTest.holdsAfterASealIfEachWatchtowerIsReplacedOnceItsPeersAreHealthy` and `holdsAfterASealWhileOneWatchtowerHasMissedItAndAnotherHasANewDisk`.

**Cost.** In a sealed zone a delegate's read takes one more query, and 200 ms more while a connected peer is silent. A rolling restart waits for each copy.
