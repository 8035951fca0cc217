# The second release overwrote an upgraded `identity.json`

Found by a model-run tester of the storage fixes, in 2 of 2 runs on real processes.

**Symptom.** dceecdca started on an upgraded data directory, as in a rollback. It logged "Replacing the damaged identity.json" and rewrote the file, although a node
must refuse a later release's data. If the directory was another node's, the owner then refused its own data.

**Cause.** The fix of [the discarded block log](bug-first-release-discards-block-log.md) moved `node` and `network_id` from the top level of the file into `owner`,
so that the first release refuses it. dceecdca counts a file without them as missing.

**Fix.** The top level has both fields again, with a `network_id` of all ones. Both releases refuse a readable file of another network, and change nothing.
The true values at the top level would have let both start.

**Test.** `IdentityFileTest.earlierReleasesReadAnotherOwnerFromTheFileOfAnUpgradedNode`. It replaces a test that required an unreadable file.

**Cost.** The earlier releases' message names a network that does not exist. `docs/upgrading.md` explains it.
