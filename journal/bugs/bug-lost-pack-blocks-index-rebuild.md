# A lost pack blocks index rebuilds and empty watchtowers (partly open)

Found by a model-run tester of the storage, by reading. A model-run tester of the operator's tools showed the second symptom on real processes.

**Symptom.** A shared bucket loses a pack, which no node can supply.

- Fixed: a watchtower that had lost its whole index never finished the rebuild, and its reads of archived history failed in all its zones.
- Fixed: a single damaged index file that covered the pack was not rebuilt, so reads of its damaged pages failed in any zone, and no other damaged file was rebuilt. The same held for files of an earlier release.
- Open: a watchtower with an empty disk stops at the lost block, and never counts toward that zone's quorum.

Restoring the object cures all (`ArchiveFaultTest.indexRebuildFinishesOnceALostPackIsRestored`). So does [a copy of a peer](../../docs/archive.md#a-lost-pack)
(`copyOfAPeerRecoversDespiteALostPack`), as long as a peer with an intact index stores all of the node's zones. It has also worked in one run on real processes.

**Cause.** One index run covers all zones, and `IndexRepair` waited for each block of it. `ZoneRepair` copies a chain from block 1, in order.

**Fix.** After three failed fetches the rebuild of a lost index goes on without the zone, and the run names the lost block. That zone's reads fail where they would reach the run or
the summary, and so does a lookup of an unknown transfer id. The node stays disqualified, and rebuilds the run once the block is back.

A run that is only damaged or outdated is rebuilt in the same way, but not replaced, since its intact pages may be the last index of the lost blocks. `PartialRebuilds` keeps the new run beside it.
The other zones read the new one. The omitted zone, and lookups by transfer id, which name no zone, read the old one. The manifest does not name the new run, so each start builds it again.

**Why the gap is not skipped.** The index would then give an older state as a channel's last, which a watchtower attests, and would miss a paid reference, which a wallet pays again.
A node that only acknowledged blocks could not attest exits, and two of those would let a zone pay without that protection.

**Proposal for the rest, not built.** Let a node fetch a zone's index records for the lost heights from a peer, with the evidence that stays local. Keys are hashes under each node's own salt and do not name their zone,
so this needs a new index format.

**Tests.** `ArchiveFaultTest.lostPackDoesNotKeepAnotherZoneFromBeingIndexed` and `indexThatOmitsAZoneAnswersNothingAboutItsArchivedBlocks`. For a damaged run: `damagedRunsAreRebuiltForAnotherZoneDespiteALostPack`,
the two cases after it, and `OutdatedRunTest`. `emptyWatchtowerRecoversDespiteALostPack` is expected to fail.

**Cost.** A list in the manifest. The archive is read a second time once the block is back. A partial run takes up to the space of its original.
