# The replicas' state digest can be forged with access to a disk (open)

**Found by** a model-run review of the known limits.

**How it would show.** Someone who can write a replica's files chooses changed channels whose hashes have the same sum. The replicas' comparison then misses the change. That person can also read the zone's key.

**Cause.** `SetDigest` adds hashes word by word, which [detects faults but is not collision-resistant](state-digest.md).

**Proposal, not tried.** A lattice hash, under a new version of the zones' rules.

**Test.** `DigestForgeryTest.raisedBalancesChangeTheDigest` is expected to fail. It raises the balances of 1,024 of 131,072 channels, and the digest of `ChannelTable` stays the same. No replica's files were forged.

**The search.** A generalized birthday search found those rows in 66 s on four shared cores, within a heap of 9 GB. Each row had 256 candidate deposits, which gave 2^25 differences between a changed and an original row's hash.
Each of nine rounds added the pairs that cancel the next 6 low bits of all four words, and a tenth kept the pairs whose sum is zero. The test uses the first of the 429 results in which no row occurs twice. A change of the row's layout or hash needs a new search.
