# The replicas' state digest can be forged with access to a disk (open)

**Found by** a model-run review of the known limits.

**How it would show.** Someone who can write a replica's files chooses changed channels whose hashes have the same sum. The replicas' comparison then misses the change. That person can also read the zone's key.

**Cause.** `SetDigest` adds hashes word by word, which [detects faults but is not collision-resistant](state-digest.md).

**Proposal, not tried.** A lattice hash, under a new version of the zones' rules.

**Test.** None: a collision takes a generalized birthday search.
