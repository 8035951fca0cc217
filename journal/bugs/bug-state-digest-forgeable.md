# The replicas' state digest could be forged with access to a disk

**Found by** a model-run review of the known limits.

**How it would show.** Someone who can write a replica's files, or a watchtower's snapshot, chooses changed channels whose hashes have the same sum. The replicas' comparison and a rebuild then miss the change.

**Cause.** `SetDigest` added hashes word by word, which [detects faults but is not collision-resistant](../state-digest.md).

**Fix.** Version 3 of the zones' rules uses `LatticeHash`, with the parameters of LtHash16. A replica keeps both forms from its start, so the change of the rules hashes no row.
A forged snapshot from before the change fails at the first digest after it, and the rebuild takes an older one.

**Test.** `DigestForgeryTest` raises the balances of 1,024 of 131,072 channels: the old digest stays the same, and the new one changes. It also pins a value that OpenSSL's ChaCha20 gave.
`ExecutionRulesTest` replays a log across the change. No replica's files were forged.

**Rejected, on paper.** A Merkle tree of the rows: a path costs as much, and needs 64 bytes a channel. Hashing it only at checkpoints would stall each of them.

**Cost.** A rules version. Adding or removing a row took 0.95 to 1.3 µs in a loop on a shared AMD EPYC. A payment needs four of those on each of three replicas, which computes to about 12 µs, or a tenth of the servers' CPU time.
A row that changes again before the next digest needs none in between. Loading a state takes about 1 s more for each million channels.

**The search.** A generalized birthday search found those rows in 66 s on four shared cores, within a heap of 9 GB. Each row had 256 candidate deposits, which gave 2^25 differences between a changed and an original row's hash.
Each of nine rounds added the pairs that cancel the next 6 low bits of all four words, and a tenth kept the pairs whose sum is zero. The test uses the first of the 429 results in which no row occurs twice. A change of the row's layout or hash needs a new search.
