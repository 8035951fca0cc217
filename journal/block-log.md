# What a watchtower writes for each payment

## Problem

All servers together may write 7 KB a payment. At full size the watchtowers alone wrote 8.3 KB, and their share should be 4. Every figure here was measured by a model, on shared virtual machines.

| By calculation from the formats, for three copies | KB a payment |
| --- | --- |
| Blocks as they arrive | 3.8 |
| Their outlines, at 50 bytes an entry | 0.5 |
| Eight index records of 32 bytes, written two or three times in a run of minutes, and five times in a day | 1.9 |
| A partial page and the inode, in each sync | 1.1 |
| Totals and snapshots | 0.8 |

## What was built

| Change | Gain by itself | Cost |
| --- | --- | --- |
| Each entry is XORed with what it shares with its block's header, and its runs of zeros are encoded (`BlockRecord`) | With the next row, 1,438 bytes of log a payment became 1,061 in `PageBenchmark` | 5% of the acceptor's loop, with the outline |
| The outline stores the root of each pair of entries, not each leaf, and is in the block's record | 24 bytes an entry instead of 50 | A [page](history-pages.md#after-packing) decodes one more entry for each path. A damaged outline is now a damaged block, which a peer replaces |
| [Index runs hold differences](history-index.md#packed-runs) | 554 MB became 172 for the same 2.3 million payments | |
| Totals are compressed | 78 MB became 38, after similar runs | |
| The blocks of one frame share a sync. The first one used to start it | Not measured alone | |

One run each of a third of the full size, on different hosts: 16 zones, about 9,500 wallet payments a second, and three watchtowers of 4 cores. The second had slices of four entries, which take 0.09 KB less than today's pairs.

| Build | Each watchtower's disk, MB/s | KB a payment | CPU of the three, cores |
| --- | --- | --- | --- |
| Before | 21.5, 21.8, 19.6 | 6.5 | 0.84 in the median, 0.87 at most |
| After | 14.4, 13.9, 14.2 | 4.5 | 0.68 in the median, 0.93 at most |

**The target of 4 KB is missed.** The full size has not been measured since; it wrote more than this layout before, in longer runs with more merges.

## What was rejected

| Option | Why not |
| --- | --- |
| Zstandard for each block | It gains the same on a zone's log ([0.77](log-size.md)), and a page would decompress whole blocks |
| A second codec for each entry type, as in the archive | Each new type of transfer would need one. It could also drop the hashes that follow from other fields, about 0.2 KB a payment, but only by hashing each proof before the sync |
| References to headers that the log has already | By calculation 0.4 KB. A cold page would read more blocks, and one damaged record would take other zones' along |
| References to the peer zone's block | With 48 zones a watchtower stores a third of the peers, for about 0.5 KB |
| `O_DIRECT`, with 512-byte sectors | An append of 23 KB wrote 23.6 KB instead of 27.1, and took 0.37 ms instead of 0.45. But each page would read its newest state from the disk |
| `fallocate` | The same bytes and time as an append: ext4 still writes the inode for each converted extent |

What is left is mostly keys, hashes and signatures. A cross-zone payment has about 1 KB of them in its three blocks, and a same-zone one 0.3. That is 2.5 KB a payment for three copies, before any index or sync.

## Checkpoints

An idle zone signs its books in each epoch, at 48 bytes for each zone. So a checkpoint is XORed with an earlier one, if that halves it. The base is in the same segment, so that trimming never removes it first,
and serves 256 checkpoints at most. The scrubber reports a record whose base is damaged as damaged too. [Idle zones](idle-zones.md) has the results.

## A model's review

A model that had not written the packed records, the packed runs or the checkpoints without books read them for a loss of data, and found none. It followed the bounds of `ZeroRuns`, a base beside a segment's end, a move,
a cut and a trim, a replay without the base, the chunk and directory limits of a run, and the index entries of 38d83f2c, whose offset has another meaning. A new test cuts the power 60 times while checkpoints with bases are written.

| Finding | Result |
| --- | --- |
| A damaged directory took 127 leaves of a run along | [Fixed](history-index.md#packed-runs) |
| A process keeps using a base that is damaged on its disk, for up to 256 checkpoints | Left. Each is repaired from a peer like the base, and it takes a second faulty watchtower to lose one |
