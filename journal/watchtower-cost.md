# A watchtower's cost with 48 lightly loaded zones

The target is 120 µs and 4 KB a payment for three watchtowers. On twelve 4-core machines at 30,000 payments/s they take 145 µs and 5.5 KB.
Below are single runs of `StoreBenchmark` (48 zones, 9,600 blocks/s, no sockets) on a busy shared machine, for one watchtower and payment.

| Change | Result | Kept |
| --- | --- | --- |
| No padding, and a rare watermark, after large writes | 52 µs and 2,300 bytes. No run without it was made. A sync of 25 KB takes 0.49 ms as an append and 0.26 ms into existing padding, so it may cost latency | yes |
| The books' net outflow is computed on first use | 48 µs; it was 4% of the profile | yes |
| Collect blocks for 1 or 2 ms before verifying | 51 and 46 µs, and the median release rose from 2.6 to 2.9 and 7.1 ms | no |
| Index flushes of 1M records instead of 256k | No fewer bytes in 40 s; a lookup has fewer runs to read | yes |
| Index pages are searched in place, and runs cache a key's first sequence | At 6,000 pages/s, failed pages fell from 83% to 3% and the median from 240 to 1.7 ms; p99 was 387 ms. This includes the larger flushes | yes |
| `BooksHasher`, a larger cache of index probes, one flush of totals at a time | Not measured afterwards. Hashing the books was 15% of the event loop, and probes 20% of a read | yes |

The leaders' release journal is off the payment's path, and stores 1.4 KB a payment.

## Growth with the history

The question for separate machines: which part of a page, and of the index, grows with the history? The full-size runs have a profile only of a new network.

At full size the watchtowers took 283, 335 and 390 µs a payment in three runs on one network. The machines' samples, read by a model, show three causes:

| Cause | Evidence | Change |
| --- | --- | --- |
| Pages get longer as shoppers pay, and each state takes four reads of the log and lookups in every index file | History's blocking threads took 0.11 to 0.14 cores for each MB/s of pages in all three runs. Disk reads rose from 1 to up to 27 MB/s | The [state cache](history-pages.md#the-state-cache) |
| One watchtower of each triple was first for all its zones. The first was the zone's number modulo 3, and so is the triple | In the first run, watchtowers 0, 4 and 8 sent 2.5 to 3.3 MB/s, and the others 0.4 to 2.0 | A triple's zones take its watchtowers in turn |
| Merges of a third level start after 11 minutes | Writes rose from 18 to 25 MB/s on three machines | None. By estimate a level costs 6 µs a payment, and there are at most four |

The watchtower that reached 4 GiB was one of those three, and its history left connections unanswered for 30 s. `chaos overload` showed the same, [because of history's priority](acceptor.md#two-loops). That this was also the cause at full size is inferred.

One slow answer made a gateway avoid a watchtower for 5 s, which would send much of the load past the cache. After eight timely answers it is now 250 ms. Its gain was not measured alone.

Three runs on one cluster of a third of the full size had 120,000 shoppers, so that a page held about six states after two minutes. The histories fitted in memory, and had few index files.

| Build | Watchtowers, µs a payment | History's loop; its blocking threads; the acceptor's loop, cores of all three | Written, KB a payment | Payments' p50; p99, ms |
| --- | --- | --- | --- | --- |
| Before | 303 | 0.55; 0.87; 0.76 | 5.1 | 71; 377 |
| State cache, equal priority | 280 | 0.61; 0.46; 0.66 | 6.0 | 63; 203 |
| The same, and history polls at most every 2 ms | 305 | 0.71; 0.54; 0.84 | 6.4 | 42; 178 |

The acceptor's code was the same in all three, so its column shows how much the hosts and the block sizes varied. Relative to it, history took 1.87, 1.62 and 1.49. The third run was twice as long, and had the priority experiment in its second half.
Spacing the polls showed no gain beyond that noise and delays every read, so it was not kept.

**The target of 120 µs is missed.** The acceptor and its syncs alone take 110 to 140 µs, in a [flat profile](acceptor.md#cpu-on-separate-machines). A page's token takes 3 to 5%. A MAC from the leader would save that, but needs a key
between each leader and its watchtowers and a new field in three messages, so it was not built.

**At full size**, four runs followed each other on one network, on other hosts than before:

| Run | Watchtowers, µs a payment | Largest, GiB |
| --- | --- | --- |
| 1, on a new network | 278 | 1.4 |
| 2, in which a site was cut off and returned | 303 | 3.7 |
| 3 | 269 | 3.8 |
| 4, a launch day, with more payments | 246 | 3.7 |

So the CPU no longer grew. In run 1 the watchtowers wrote 6.5 KB a payment, against 5.4 before, and a block took 1.5 to 2.6 ms from its arrival to its sync.
**The memory is not flat.** A returning watchtower's catch-up filled its heap, and the process had not given that back two runs later. The queues of a catch-up hold 96 MiB of blocks, which take about seven times that once decoded.
The catch-up is now [paced](catch-up.md).

## The profile of d1e386f0

At full size the median watchtower took 0.90 cores for 10,000 payments a second: history's loop 0.30, the acceptor's 0.27, the reads and index files 0.19, the syncs 0.12 and the collector 0.07. One machine's 1,830 samples were read by a model.

| Thread | Its largest parts |
| --- | --- |
| History's loop | The index 32%, the state cache 29%, the totals and conflict checks 15% |
| The acceptor's loop | Decoding and hashing 28%, signatures 19%, the books 12%, packing 10% |
| Blocking threads | Pages 63%, index files 21%, totals 12% |

No method took over 7% of its thread. One was needless: the state cache's compact encoding hashed each shared value twice, byte by byte, for 5% of history's loop.
With a hash of four bytes, one state's encoding takes 2.2, 2.5 and 2.3 µs instead of 4.6, 4.8 and 3.6, in alternating runs of a loop. That is about 1% of the watchtowers' CPU.

**The targets of CPU and bytes stay missed.** The acceptor and its syncs alone take 117 µs for three watchtowers. Three logs store 3.3 KB a payment and the state cache 0.9, so the bytes need a second design too.
