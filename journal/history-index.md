# The history index

## The problem

Zones keep only channel heads, so watchtowers find every state and credit by channel and sequence, by reference, by link and
by epoch. That is at least two records per payment, on a CPU budget of 6 µs per payment for the whole watchtower. Memory must be
bounded, a restart must not replay all history, and the code must run on the simulated disk.

## Options

Both took the same keys: a third of the records to one key, the rest to 12 million others, in batches of 300, without a
write-ahead log or compression. Reads came from the page cache. One run each, on a busy 32-core AMD EPYC VM.

| | RocksDB 10.10, 6 million records | Sorted runs, 30 million records (`IndexBenchmark`) |
| --- | --- | --- |
| Process CPU per record, with merges | 3.5 µs | 0.44 µs |
| Last entry of a random key, two passes | 23 and 62 µs | 76 and 76 µs |
| 100 entries deep in the busy key | 91 and 61 µs | 106 and 78 µs |

RocksDB reads somewhat faster, with a fifth of the data, but its writes alone would exceed the budget, and it cannot run on the
simulated disk. Sorted runs were chosen.

## What keeps it small

- **Only released blocks are indexed.** A cut never removes one, so there are no deletions or updates.
- **A key's sequences ascend with time.** Runs then do not overlap within a key: a scan finds its first run and reads forward.
  Reclaims arrive in any order, so each has a key of its own.
- **Records are 32 bytes.** A key is 96 bits of a salted SHA-256, so nobody can choose two keys that collide.
- **The block log is the write-ahead log.** The manifest names the runs, a log position and each zone's head. A start replays
  what follows, normally at most 128 MiB. It lists unreleased blocks by position, so a dead zone cannot hold that position back.
- **Entries name a height, not a log position.** That costs a second lookup, and lets a peer's copy replace a corrupt block.
- **No per-page keys in memory.** They would grow with history. A run caches the top 12 levels of its binary search.

Eight runs of a level merge into one of the next, up to level 4. There are no Bloom filters, so a key that has been idle for long
costs a page read or more in every newer run.

## Reading one entry of a large block

Evidence needs a Merkle path, so the first version decoded and hashed a whole block for each record, and cached decoded blocks.
A mass exit reads 250,000 channels in random order, which defeats such a cache. A second cache now keeps each block's tree and
entry offsets, about 112 bytes an entry, and entries are decoded on demand. The first version was not timed.

| Latest state and credit of a random channel (`StoreBenchmark`) | First 2,000 reads | Next 2,000 |
| --- | --- | --- |
| 125 payments per block | 500 to 740 µs | 210 to 290 µs |
| 6 payments per block | 78 µs | 45 µs |

Blocks enter the cache only when they are read. Caching every new block would make each young collection copy the whole cache;
that was reasoned, not measured.
