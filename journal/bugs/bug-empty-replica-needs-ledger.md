# An empty replica did not rejoin during a ledger outage after a key change

**Found by** a model-run tester of the [stored key registry](bug-restart-forgets-replaced-keys.md), on real processes. Fixed.

**Symptom.** A replica with an empty disk, in a group whose log a key change had replaced, stayed `recovering` until the ledger returned. If a second replica stopped meanwhile, the zone waited.

**Cause.** Only a head from the ledger selected the log's generation. A peer's head reached `RegistryStore`, but not `Keyring`.

**Fix.** Until the ledger's first head, the newest head from a peer selects the keys and the log (`GroupNode.onPeerHead`). The ledger has signed it, so it only moves the replica from the genesis
toward newer keys. A head that is too old gives it the keys of a replica that is cut off from the ledger, whose blocks the watchtowers fence.

**Rejected.** Adopting a peer's head at any time. A replica could then lead an added zone that its own ledger head lacks, and the leader reads that zone's account from there.

**Test.** `LedgerOutageTest.emptyReplicaOfAZoneWhoseKeyWasReplacedRejoins`.

**Cost.** None.
