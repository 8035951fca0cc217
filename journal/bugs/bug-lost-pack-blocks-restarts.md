# A lost pack blocked every rolling restart

Found by a model-run tester of the operator's tools, on real processes.

**Symptom.** A shared bucket loses one pack. All three watchtowers fail `data_damaged`, and `operator restart` refuses for good, so nobody can renew certificates or upgrade.

**Cause.** The check was always disqualifying, although those watchtowers acknowledge blocks.

**Fix.** It still fails, but disqualifies only for damage to the local log or the index. A drain and `replace` still refuse, since a new node
[could not copy the history](bug-lost-pack-blocks-index-rebuild.md).

**Tests.** `ArchiveFaultTest.lostPackDisqualifiesNoWatchtowerUnlikeALostLocalBlock` and `WatchtowerDrainTest.lostArchivedBlockPreventsAMoveAndAReplacementButNoRestart`.

**Cost.** None.
