# A restored key paid a first-release reference again without its white space

**Found by** a model-run tester of the wallet. A model-run tester of the SDKs showed that the first fix missed an index of dceecdca.

**Symptom.** The first release paid `"order-1 "`. A wallet that lacked that state, after a restore or on another device, paid `"order-1"` too.

**Cause.** Watchtowers indexed the signed bytes, and a wallet cannot list every text that trims to its own.

**Fix.** Watchtowers also index such a payment under its canonical form, and both SDKs search with `match=canonical`. The entry has the key that a canonical payment would have, so
the peer query is unchanged, and a watchtower of dceecdca answers it as before. Nodes filter those matches out for clients without the parameter, which would reject them.

The runs of dceecdca's manifest open as outdated, and so does a merge or an archived copy of one. They stay readable, and are rebuilt in the background. Until then
`CanonicalReferenceScans` reads the channel's states in them, so that no search is incomplete.

**Rejected.** An upgrade step that deleted the manifests: the default stayed wrong. A rebuild alone: searches would be wrong for as long as it takes. Refusing them for that long: it would stop
every restored wallet. Locking an outdated run against merges: a lost pack would stop the archiving for good.

**Tests.** `UntrimmedReferenceTest`, the refund key with a leading space in `sdk.test.ts`, `ReleasedIndexTest` on disks that dceecdca wrote, and `OutdatedRunTest`.

**Cost.** One more index record for each payment whose reference is not canonical, and version 4 of the index's manifest. After the upgrade each watchtower reads its history once.
A wallet that lacks a long history waits for the scan of its channel, which needs the archive. While two of a zone's watchtowers still run dceecdca, the search is exact as before, and an old client of
an old leader can get an error for exactly these references.
