# An empty replica does not rejoin during a ledger outage after a key change

**Found by** a model-run tester of the [stored key registry](bug-restart-forgets-replaced-keys.md), on real processes. Open; no fix has been tried.

**Symptom.** A replica with an empty disk, in a group whose log a key change has replaced, stays `recovering` until the ledger returns. If a second replica stops meanwhile, the zone waits. Nothing is lost.

**Cause.** Only `GroupNode.onLedgerHead` selects the log's generation. A peer's head reaches `RegistryStore`, but not `Keyring`.

**Test.** `LedgerOutageTest.emptyReplicaOfAZoneWhoseKeyWasReplacedRejoins`, which is expected to fail.
