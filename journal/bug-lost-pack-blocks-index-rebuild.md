# A lost pack blocks index rebuilds and empty watchtowers (partly open)

Found by a model-run tester of the storage, by reading. A model-run tester of the operator's tools showed the second symptom on real processes.

**Symptom.** A shared bucket loses a pack, which no node can supply.

- Fixed: a watchtower that had lost its whole index never finished the rebuild, and its reads of archived history failed in all its zones.
- Open: a watchtower with an empty disk stops at the lost block, and never counts toward that zone's quorum.
- Open: a single damaged index file that covers the pack is not rebuilt, so reads of its damaged pages fail in any zone. Nor is a file of an earlier release, or any older one, so searches there keep scanning.

Restoring the object cures all (`ArchiveFaultTest.indexRebuildFinishesOnceALostPackIsRestored`). So does [a copy of a peer](../docs/archive.md#a-lost-pack)
(`copyOfAPeerRecoversDespiteALostPack`), as long as a peer with an intact index stores all of the node's zones. It has also worked in one run on real processes.

**Cause.** One index run covers all zones, and `IndexRepair` waited for each block of it. `ZoneRepair` copies a chain from block 1, in order.

**Fix.** After three failed fetches the rebuild of a lost index goes on without the zone, and the run names the lost block. That zone's reads fail where they would reach the run or
the summary, and so does a lookup of an unknown transfer id. The node stays disqualified, and rebuilds the run once the block is back. A run that is only damaged is not replaced
in this way, since its intact pages may be the last index of the lost blocks.

**Why the gap is not skipped.** The index would then give an older state as a channel's last, which a watchtower attests, and would miss a paid reference, which a wallet pays again.
A node that only acknowledged blocks could not attest exits, and two of those would let a zone pay without that protection.

**Proposal for the rest, not built.** Let a node fetch a zone's index records for the lost heights from a peer, with the evidence that stays local. Keys are hashes under each node's own salt and do not name their zone,
so this needs a new index format.

**Tests.** `ArchiveFaultTest.lostPackDoesNotKeepAnotherZoneFromBeingIndexed` and `indexThatOmitsAZoneAnswersNothingAboutItsArchivedBlocks`. `emptyWatchtowerRecoversDespiteALostPack` and
`damagedRunsAreRebuiltForAnotherZoneDespiteALostPack` are expected to fail.

**Cost.** A list in the manifest. The archive is read a second time once the block is back.
