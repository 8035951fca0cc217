# An outage of the ledger stopped title proofs

**Found by** a model-run tester of the promises.

**How it showed.** With the ledger paused and 32 changed channels, every title proof and title list of the zone got 503 until the ledger returned.

**Cause.** A zone [hashes its title tree in slices](../title-tree.md) once a checkpoint is due by the clock, which overwrites the last checkpoint's nodes. Only a ledger block makes the next checkpoint.

**Fix.** `TitleTree` keeps the overwritten nodes until that checkpoint, so proofs continue. Slicing stops once the checkpoint is one interval late, which bounds them.

**Test.** `ZoneStateMachineTest` compares the proofs and lists of a machine that slices with those of one that does not. It used to expect no proof.

**Cost.** A map entry for each sliced node, not measured. The first checkpoint after an outage hashes all changed leaves at once. A replica that starts from a snapshot still has no proof before its next checkpoint.
