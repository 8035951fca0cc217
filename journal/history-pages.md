# History pages

## The problem

At full size, 6,000 shoppers a second read their last ten states. At half that load, pages took 47% of the watchtowers' CPU, about 1 ms each.
With 48 zones a block has about 20 entries, too few for the [first outline](history-index.md#a-stored-outline). So each state decoded and hashed
its whole block and that of its confirmation, and left both in a heap cache that every young collection copied. Each page also passed through the
zone's leader. Under overload, the watchtowers dropped 16,500 reads a second of the 6,000 that shoppers sent.

| Target | Result |
| --- | --- |
| A page of ten states takes 150 µs of a watchtower | Reading and encoding it takes 83 µs from the [state cache](#the-state-cache), and 139 to 158 from the log, instead of 537 to 599. **Missed** with the token and the network, which add over 100 |
| 50 states take 256 KB from a cold disk | 254 KB from the state cache. **Missed** for states from the log, at 0.75 MB instead of 5.7 |
| The system writes 7 KB a payment | The outlines add 0.5 KB, and the state cache 0.9 |
| A flood of cold reads leaves payments at 90% of capacity, within twice their p99 | At 2,000 a second all were final, but the p99 rose 3 to 5 times on shared cores. Not measured at capacity |

All figures are from 8 cores of a 32-core AMD EPYC VM whose load average was 15 to 130, unless they say full size. Counts are exact, and CPU times vary by a factor of two.

## Layouts

`PageBenchmark DIRECTORY RECORDING 16 6 24000 2000` stores 2.3 million payments in 16 zones, six a block, so a channel has 72 states. It reads random channels'
last states on one thread. Before each cold page it evicts all the store's files from the page cache. The disk's readahead limit was 8 MiB.

| Layout | Extra writes a payment | Warm page of 10: µs in each run; read calls; allocated | Cold page of 50: disk; CPU |
| --- | --- | --- | --- |
| Whole blocks, as in 38d83f2c | | 550, 537, 599; 61; 600 KB | 5,686 KB; 14 to 18 ms |
| **Outlines** | 172 bytes on each of three watchtowers | 233, 176, 194; 59; 123 KB | 2,335 KB; 14 to 16 ms |
| Outlines, and finished records in time order | 946 bytes more, on one watchtower | 49, 74, 82; 12; 108 KB | 311 KB; 2 to 3 ms |
| Outlines, and bundles of a channel's 16 consecutive records | 817 bytes more, on one watchtower | 199; 41; 170 KB | 238 KB; 2.5 ms |

The last two are prototypes in commit 9bd34dd2 (`RecordBundles`), without trimming, repair or the newest states.

**Outlines** follow every block: its entries' offsets and checksums, its leaves, its nodes of height 2, and each 16 entries' path to the root. A debit takes three reads
of the log, its confirmation two, and a path two hashes. They were chosen because every other layout needs them too: for the state that a shopper has just paid, for
credits and exits, and on the two watchtowers that take over after a failure. All levels of the tree would add half to their size, and the leaves alone would cost 11 hashes a path.

**Bundles** are the only layout that meets the cold target, and the worst overall. At full size a shopper pays every 400 s, so a bundle is built from states that have left
memory. By the cold figure above, that is 0.3 ms of CPU for every payment. The last ten states gain nothing, since most of them are not bundled yet.

**Records in time order** are the next step if histories outgrow memory under this read load. They are built while their blocks are warm, and a cold page takes a
sixth of the CPU. Clustering turned out to matter little: one disk page a state is already near the target. They were left out because the system writes twice its
target already, and because they gain nothing for a page of one or two states, which is what a run of minutes over 12 million channels has. Building them through
the outlines costs what reading does, 18 µs a payment, and ten-state pages for a fifth of the visits would save about 24. Both are estimates from the table.

### What else changed a page's cost

| Change | Gain by itself |
| --- | --- |
| Each thread keeps its last 64 index pages, off the heap | 78 read calls became 61, with 48 zones |
| Records are read newest first, 16 at a time | 3,598 KB became 2,335 for a cold page. Ascending reads of nearby index pages had started the kernel's readahead |
| Skew-binary skip links in the memory table | Not measured alone. A search for a recent block had walked up to 128 links |
| Taking a single countersignature's path without hashing it | Reverted: `ForgedBlockTest` requires that a watchtower refuses an invalid proof |

Of a cold page's remaining 2.3 MB, the log is 0.9 and the index the rest: each state looks up two heights and a confirmation, and the last steps of those binary searches are
not cached. A warm page is half kernel, at about 2 µs a read call. Mapping the files would save most of that, but a page fault in Java code delays every safepoint, the acceptor's too.

### After packing

The [packed log and index](block-log.md) changed the trade-off. The same benchmark, with keys and prior hashes that have no zeros, on a shared Xeon. The warm figures are the last two passes of each run.

| Layout | Log and index, MB | Warm page of 10, µs; read calls | Cold page of 50: disk; CPU |
| --- | --- | --- | --- |
| Outlines with leaves | 3,162 + 554 | 186, 187 and 150, 159; 59 | 2,217 and 2,287 KB; 7.2 and 5.7 ms |
| Packed, with the roots of four entries; first version | 2,270 + 166 | 260, 275 and 203, 196; 37 | 726 KB; 5.2 and 3.5 ms |
| The same, with shorter lookups | The same | 168, 169 and 173, 169; 37 | 726 KB; 3.9 and 3.2 ms |
| **Packed, with the roots of pairs** | 2,332 + 172 | 159, 151; 161, 162 and 155, 153; 39 | 735 KB; 3.2 to 3.8 ms |

So a warm page costs what it did, and a cold one a third. **Both targets are still missed.** A third of a warm page is its read calls, and the rest is flat.
A state and its confirmation are in two blocks, and each takes about two pages of 4 KiB. 256 KB allow 1.25 pages a state, which only a second copy reaches: the finished records above, for 0.8 to 0.9 KB a payment before packing.
Clustering in the background writes that copy too, and reads the cold log to build it.

### The state cache

At full size the pages' cost [grew with the history](watchtower-cost.md#growth-with-the-history), so the records in time order were built after all, with three changes to the prototype:

| Decision | Reason |
| --- | --- |
| Each record points to its channel's previous one, and a table in memory to the newest | No index lookup, so the number of index files does not matter, and no ninth index record |
| It is a cache: any record may be missing, and a restart deletes it | No migration, repair, trimming or backup. Keeping it would need the table on the disk, for an event as rare as an upgrade |
| Only the zone's first watchtower writes it, and only after a page was asked for | One copy instead of three, and none for batching clients |

One run of the same benchmark, on cores that tests and a fault scenario shared:

| Layout | Warm page of 10: µs in the last three passes; read calls | Cold page of 50: disk; CPU; elapsed | For each payment |
| --- | --- | --- | --- |
| Outlines | 139, 154, 158; 38 | 751 KB; 3.6 ms; 9 ms | |
| **State cache** | 83, 82, 83; 10 | 254 KB; 1.8 ms; 36 ms | 919 bytes; 8.8 µs |

The elapsed times were taken minutes apart on a disk that other jobs used, and the longer one is not explained. 254 KB leaves no margin: a record of 919 bytes lies in 1.22 pages. Keeping each within one page would
read 205 KB, and write about 11% more. On [separate machines](watchtower-cost.md#growth-with-the-history), filling the cache costs about what it saves at two states a page, by estimate from the profile.
Over half of that cost is the compact encoding, without which the cold target would be missed.

## From the watchtower to the gateway

The leader supplies the head, and the gateway [checks the watchtower's page against it](../docs/reads.md#pages).

| Option | Verdict |
| --- | --- |
| Ask the leader and the watchtower at once | Saves a round trip, but a shopper's last debit would often still be pending there, and unauthorized reads would reach the watchtowers |
| Resolve pending debits at the gateway | A second implementation of the rule, for 2 of 6,664 pages a second at full size, and 2% in a local run. Those go to the leader instead |
| The gateways' typed calls | They have no hedge and no retry budget, so pages use the dispatcher that leaders use |
| A window of open pages that shrinks on refusals | One channel's flood would then refuse other channels' pages |

Moving the acceptor to its own thread let a leader's query overtake the notice of the block that it named. At full size, idle watchtowers then caused 9,700 errors a
second. A query now waits 40 ms for its block, and a gateway's page names no recent one. The next two runs at full size had none of those errors.

In a local cluster at 6,000 pages a second, a page cost a watchtower about 390 µs: 320 on the read thread, of which the token's signature was about 50, and the rest on its loops.
A stream of the busiest merchant caught up at 25,000 to 30,000 credits a second, one page at a time.

## Floods

1,000 connections asked a gateway for 3,000 cold pages of 50 states a second, and ignored `Retry-After`, while 2,000 payments a second ran. Watchtowers dropped 1.1 reads for each
refused page. All nodes and both generators shared the 8 cores and one disk.

| Run | Payments' p50; p99 alone, ms | In the flood | Pages served a second |
| --- | --- | --- | --- |
| 1 | 19; 78 | 136; 384 | 184 |
| 2 | 15; 77 | 92; 244 | 233 |
| 3 | 18; 104 | 139; 448 | 182 |

The first guess was the disk, but a warm flood was as bad. The second was that the read threads kept the acceptor from the cores, so history was limited to half of them by its CPU time.
With the watchtowers on three cores of their own, the release's p99 in a flood was then 19, 13 and 12 ms, against 13, 26 and 96 without the limit, and 8 to 56 without any flood. The run with 96 had a commit p99 of 87,
which no watchtower affects. Noise thus hid any gain, so the limit was dropped. Most of the added latency was outside the commit and the release. The test needs separate machines, and a disk with limited operations a second,
since nothing yet slows history when it delays the acceptor's syncs.

## The compact encoding

Both SDKs already read the binary encoding, so the gain is smaller than the JSON's 30 KB suggest: ten states take 7.7 KB instead of 11.6. A shopper's states share few headers,
and most of the gain is the network id, the channel's key, each prior hash and leading zeros. A general compressor would be less code, but a payer chooses references that would be
compressed together with the payee's totals, and the response's length would reveal them.
