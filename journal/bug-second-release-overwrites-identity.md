# The second release overwrites an upgraded `identity.json` (open)

Found by a model-run tester of the storage fixes, in 2 of 2 runs on real processes.

**Symptom.** dceecdca starts on an upgraded data directory, as in a rollback. It logs "Replacing the damaged identity.json" and rewrites the file, although a node
must refuse a later release's data. The ledger then refuses its rules version, but a watchtower and a server run. That alone lost nothing. If the directory is another
node's, dceecdca starts on it, and the owner then refuses its own data.

**To reproduce.** Start and stop `watchtower-0` with this release. Start `watchtower-1` with dceecdca on the same data directory.

**Cause.** The fix of [the discarded block log](bug-first-release-discards-block-log.md) moved `node` and `network_id` from the top level of the file into `owner`,
so that the first release refuses it. dceecdca counts a file without them as missing.

**Possible fix.** None was attempted. Both releases read the same fields, so writing them again needs another way to stop the first release before it opens the block log.
`IdentityFileTest.firstReleaseCannotReadTheFileOfAnUpgradedNode` must then be replaced with a test of that way.

**Test.** `IdentityFileTest.secondReleaseCanReadTheOwnerOfAnUpgradedNode`, expected to fail. It reads the file with dceecdca's record type, and does not run dceecdca.
