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

## A bound on the local disk

Old block segments moved to the archive, but the index, 7 to 9% of the log, stayed local for ever.

| Option | Why not |
| --- | --- |
| Drop old records | An exit may need a channel's oldest state |
| Move old runs, as the segments are moved | Copies every byte once more, needs local space for a merge's whole output first, and races with the merge that deletes the run |
| Archive by level alone | A rebuild writes the whole index as level 0 before its first merge |

A run's size is known before it is written, so it is **written to its final directory**. It is local if it takes at most a sixteenth of
`local_index_bytes` and fits the space that is left; the space counts from the reservation to the deletion. Merges replace all local runs in time, and
level 4, which is never merged, is always archived. The manifest names each run's directory: a listing could mistake a deleted file that
a power loss brought back for the run with the same id. With the defaults, levels 0 to 3 are local and take up to about 37 GiB (computed).

`HistoryIndexTest` checks the bound on the files through merges, power losses and a rebuild. `MaintenanceIT` runs real watchtowers with 128 KiB until
their archived index is twice that, restarts them, and reads 200 channels' oldest credits from each. Reads from a slow archive were not timed.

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

## A stored outline

That cache helped only a second read. A page with one entry in each of 100 blocks of about 1 MB took 400 to 570 ms, and a cross-zone
credit also rebuilt the tree of its whole arrival.

| Option | Verdict |
| --- | --- |
| Hash faster, or in parallel | Still reads and decodes 100 MB a page |
| Store each entry's path | 12 hashes an entry would double the log |
| Store the offset, checksum and subtree root of each 16 entries | Chosen. The watchtower has the tree already, from checking the block |
| Store subtree roots of each arrival too | Rejected: ingestion would have to rebuild that tree, an estimated 0.7 us a payment |
| Take an arrival's path from the sender zone's block | Chosen, and for confirmations too. Segments are large when zones are few, and then a watchtower usually stores both |

The outline is a note right after its block, and the block's index record holds the distance, so it costs no index record. A block whose
outline is missing or corrupt is read as a whole, and so is one whose group fails its checksum, which finds the replacement or starts the repair. The
checksum is needed because a leaf covers neither the signature nor the opening.

| Block | Outline | Time to build and encode it, median of 21 |
| --- | --- | --- |
| 2,000 payments, 824,015 bytes | 9,466 bytes, 1.1% | 0.024 us a payment |
| 48 payments, 19,477 bytes, about the smallest that has one | 499 bytes, 2.6% | 0.044 us a payment |

Decoding a whole block with and without it differed by less than the noise (1.4 to 2.9 against 1.8 to 2.5 us a payment). The outlines replace the cache
of trees above. The page now takes [39 to 59 ms](user-calls.md#the-two-worst-gaps); `StoreBenchmark`'s reads were not timed again.

## Packed runs

At 32 bytes a record, the index and its merges were a quarter of a watchtower's writes. A local run now has the archive's encoding, in chunks of 255 bytes, so a lookup decodes at most 80 records.
After each 127 pages comes a directory of their first records. The same 2.3 million payments took 172 MB instead of 554.

- **Directories, and the pages of keys with many entries, are cached on the heap**, in 49 MiB. Each state of a page looks up two heights and a confirmation, and those pages are few. The last steps of the old binary search had read the file.
- **A wrong guess:** decoding a whole chunk for each lookup would not matter. It was a sixth of a page's time. A lookup now stops at its record, and a ceiling that equals its floor is searched once.
- A merge took 260 ns a record in a profile on separate machines, a third of it in the heap of cursors and a quarter in varints. A sorted array and varints without a loop replaced them, and were not timed alone.
- A file is synced every 512 KiB instead of 2 MiB, since the block log's next sync waits for it.
- A damaged directory made its 127 leaves unreadable, where a damaged page had cost only itself. It is now derived from the leaves until the run is rebuilt, and `ArchiveFaultTest` damages each kind of page.

Runs of earlier releases are read as they are, until a merge replaces them.
