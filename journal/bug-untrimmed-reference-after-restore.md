# A restored key paid a first-release reference again without its white space

**Found by** a model-run tester of the wallet.

**Symptom.** The first release paid `"order-1 "`. A wallet that lacked that state, after a restore or on another device, paid `"order-1"` too.

**Cause.** Watchtowers indexed the signed bytes, and a wallet cannot list every text that trims to its own.

**Fix.** Watchtowers also index such a payment under its canonical form, and both SDKs search with `match=canonical`. The entry has the key that a canonical payment would have, so
the peer query is unchanged, and a watchtower of dceecdca answers it as before. Nodes filter those matches out for clients without the parameter, which would reject them.

**Tests.** `UntrimmedReferenceTest`, and the refund key with a leading space in `sdk.test.ts`. `ReleasedIndexTest` starts watchtowers on disks that dceecdca wrote: the search for the
canonical form is expected to fail there, and succeeds after the upgrade step below.

**Cost.** One more index record for each payment whose reference is not canonical. An upgrade from the first release builds the index with them. An index that dceecdca built lacks
them for its existing blocks, until the operator has it rebuilt. That is an [upgrade step](../docs/upgrading.md#rebuilding-the-watchtowers-indexes) and not automatic, since it reads the whole archive again, and only a network that had
first-release wallets needs it. During a rolling upgrade, an old client of an old leader can get an error for exactly these references.
