# A lost pack blocks index rebuilds and empty watchtowers (open)

Found by a model-run tester of the storage, by reading. A model-run tester of the operator's tools showed the second symptom on real processes.

**Symptom.** A shared bucket loses a pack, which no node can supply.

- A watchtower that must rebuild its archived index never finishes, and its reads of archived history fail in all its zones.
- A watchtower with an empty disk stops at the lost block, and never counts toward that zone's quorum.

Restoring the object cures it (`ArchiveFaultTest.indexRebuildFinishesOnceALostPackIsRestored`). So does [a copy of a peer](../docs/archive.md#a-lost-pack)
(`copyOfAPeerRecoversDespiteALostPack`), as long as a peer with an intact index stores all of the node's zones. It has also worked in one run on real processes.

**Cause.** One index run covers all zones, and `IndexRepair` waits for each block of it. `ZoneRepair` copies a chain from block 1, in order.

**Why the gap is not skipped.** The index would then give an older state as a channel's last, which a watchtower attests, and would miss a paid reference, which a wallet pays again.
A node that only acknowledged blocks could not attest exits, and two of those would let a zone pay without that protection.

**Proposal, not built.** Let a node fetch a zone's index records for the lost heights from a peer. Keys are hashes under each node's own salt and do not name their zone,
so this needs a new index format.

**Tests.** `ArchiveFaultTest.lostPackDoesNotKeepAnotherZoneFromBeingIndexed` and `emptyWatchtowerRecoversDespiteALostPack`, both expected to fail.
