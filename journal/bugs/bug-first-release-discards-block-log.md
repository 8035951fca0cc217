# The first release discarded an upgraded block log

Found by a model-run tester of the operator's tools.

**Symptom.** After an upgrade, someone starts the first release again. The ledger and the replicas refuse, but each watchtower logs `The block log is corrupt`,
renames its segments to `*.corrupt` and runs on an empty log. Back on the current release, no node supplies block 1.

**Cause.** Version 2 of the segment header is longer, and the first release verifies the checksum at the old length before it reads the version.

**Fix.** The first release cannot be changed, so something that it reads earlier must stop it. `identity.json` now nests its two fields under `owner`, and
[names another network](bug-second-release-overwrites-identity.md) at the top level, so the first release stops before it opens `state/`. A marker segment with the old header length was rejected: it would have to sort before segment 0.

**Test.** `IdentityFileTest`. The first release's binary was also run on upgraded data.

**Cost.** Data that only the second release has opened is not protected;
`docs/upgrading.md` says how to recover it.
