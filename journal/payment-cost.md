# CPU per payment

`baseline` is commit 163b1aeafb81ebbfa53751c013594b0c63991d05, the first that made a payment final on real processes. Its figures are in the
first row below. All runs in the first table are `./nereid bench --rate 100000 --warmup-seconds 20 --seconds 20` on an otherwise idle 32-core
AMD EPYC virtual machine, three each, alternating with the neighbouring row. One signature verification took 43 µs.

| Commit | Change | Server µs a payment | Final/s | p99, ms |
| --- | --- | --- | --- | --- |
| `baseline` | | 161, 163, 283 | 86,000, 77,000, 32,000 | 4,900, 7,600, 33,000 |
| c19ebed | Generated codecs, one hash per credit state, reused buffers, wider batches, overload control | 120, 124, 130 | all | 256, 195, 215 |
| e8d6a88 | Smaller batches, smaller heap steps | 147, 157, 173 | all | 180, 327, 1,042 |
| e8d6a88 with huge pages | `-XX:+UseTransparentHugePages` alone | 134, 136, 141 | all | 121, 122, 148 |

Only the huge pages were measured by themselves. The third row was a step back in CPU, taken for latency, and it paid only with the fourth.

## Codecs

Encodings are derived from record declarations, so that about 200 types need no hand-written reader and writer and cannot be non-canonical.
The first version called method handles. Encoding was 11% of a leader's samples and decoding 16% of a watchtower's, with every field boxed,
and it was far slower before C2 had compiled it, which at 100 batches a second takes minutes. `RecordCodecGenerator` emits the straight-line
class instead. In the next profile encoding was 5% of a leader.

On 8-core machines the change showed no gain in CPU per payment (299 against 297 µs, single runs). Those machines lost 5% or more of their
time to other tenants, and JIT compilation was still a third of the CPU after 25 s. They were abandoned for A/B measurements.

## Where the time goes

From async-profiler at 50,000/s over 4 zones, on a loaded machine, in µs a payment:

| Part | µs |
| --- | --- |
| Signature batches, 1.7 a payment | 25 |
| Leader's event loop: execute 4.6, encode 2.9, sockets and TLS about 5, the rest flat | 22 |
| Two followers | 21 |
| Three watchtowers: decode, hash and index 10, sockets and TLS 8, disk 7 | 26 |
| Leader's syncs and collector | 6 |
| JIT compilers, still running after 25 s | 11 |

Nothing but signatures is above 5%. The six copies of each payment (three replicas execute it, three watchtowers re-hash and index it) are
half the cost, and are what the design requires.

## Collector and memory

| Setting, 260,000 channels at 4,000/s a zone | Peak resident, MiB |
| --- | --- |
| G1, young generation 64 MiB, `GCTimeRatio=4`, native heap trimming | 393-456 |
| Parallel, young generation 64 MiB | 520-690, with young pauses up to 40 ms |

The live heap is about 125 MiB. G1 grows by a fifth of the uncommitted heap at a time, which with a 2 GiB limit took replicas to 770-1,050 MiB
at 100,000/s; with `G1ExpandByPercentOfAvailable=3` and smaller batches, five of six runs stayed below 570 MiB. The serial collector used less memory at low load (326 against 566 MiB) and the same
CPU within noise, but its full collections would stop a leader for long enough to risk an election. Huge pages looked useless on the noisy
machines (303 against 297 µs) and saved 14% on the quiet one.

## Second round: collector, compiler and fixed costs

These runs used 8 cores of the 32-core machine, generator included, while other work kept its load average at 50 to 120 for most of them. The
same build varies by 15%, and everything costs more than on an idle machine. All have 2 zones, 20 s of warm-up and 10 s of measurement.
"Busy" is 24,000 payments/s among 50,000 accounts. "Quiet" is 1,250/s, with both builds running at the same time. Before is commit 52fbd42.
After is main shortly after 62c256e, which also has the fixed heap sizes of [overload](overload.md). CPU is in µs a payment.

| Runs, alternating | Server CPU | Of which compilers | Of which collector | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| Busy, before | 222, 212, 227 | 55, 37, 56 | 21, 16, 23 | 85, 68, 122 | 348, 301, 368 |
| Busy, after | 186, 180, 180 | 31, 24, 25 | 2, 3, 3 | 39, 47, 40 | 123, 129, 175 |
| Busy, after, default compiler options | 197, 205, 209 | 42, 55, 54 | 3, 3, 3 | 41, 64, 62 | 126, 140, 146 |
| Quiet, before | 3077, 2960, 2505 | 1536, 1124, 1047 | 16, 22, 7 | 49, 44, 63 | 202, 236, 214 |
| Quiet, after | 1954, 2172, 2714 | 620, 685, 823 | 18, 27, 34 | 45, 42, 38 | 148, 149, 137 |

The busy runs after the changes made 186-208 batches a second against 87-123, because the pacer turns spare CPU into lower latency. CPU per
payment therefore understates each gain. Without compilers, a quiet batch cost 10.6, 10.6, 10.5 ms against 14.8, 14.3, 17.8 ms.

### Each change

| Change | Its own gain | Evidence |
| --- | --- | --- |
| The Raft log caches 1 MiB of committed commands instead of 8, with a larger survivor space | Collector from 22 to 4 µs | One run each, together with 4 MiB regions, which were not adopted. The table above confirms it with the fixed heap. Not separated further |
| Less inlining, and lower thresholds for C2 | 11 to 29 µs busy | The third row above. In a quiet pair, less inlining alone cut the compilers from 1,126 to 488 µs, p50 from 32 to 20 ms and a replica's peak from 415 to 318 MiB. The thresholds then took a batch from 8.9 to 7.9 ms (one pair each) |
| [Pippenger's method](batch-verification.md#pippengers-method), in tasks of at least 192 signatures | 8 µs | The leaders' workers went from 28-29 to 20 µs in the busy runs, including the later work on squaring and scalars |
| The batch interval grows with the signature rate | 21 to 29 µs at 6,000/s a zone, for up to 3.5 ms of p50 | 397, 377, 372 against 376, 348, 348 µs, at 387-503 against 303-316 batches/s. One more batch costs about 3.5 ms |
| Small batches and blocks are verified on the event loop | A quiet batch from 12.3 to 10.3 ms | One pair, which also had the smaller cache |
| Channel rows are prefetched, and the last one is reused | About 0.8 µs | Lookups from 3.9 to 3.1 µs in two profiles at different rates |
| A same-zone credit does not repeat its transfer | 258 bytes on each watchtower | By construction. Its CPU was not isolated |
| The release notice rides on the next block | Three sends and wake-ups a block | By construction. A watchtower learns of a release up to 50 ms later if no block or query follows |
| Direct calls to frequent codecs, a reused log buffer | 3.7 KB less allocation a payment for the buffer | From the allocation profile before. CPU was not isolated |
| [Title tree slices in dense zones](title-tree.md#dense-zones) | None in CPU | Its effect on p99 was not isolated |

The collector's cost had one cause. The command cache kept 8 MiB alive through every young collection, which overflowed the survivor space.
The promoted garbage started a marking cycle every few seconds, and each cycle also cost 3.5 µs in entry barriers of compiled methods.

Less inlining should lower the speed of a process that has run for hours. That was not measured. After 20 s, the event loops cost 68-69 µs
with it and 65-67 µs without, at 8 to 33% more batches.

### Not adopted

| Idea | Result |
| --- | --- |
| C1 alone | 2,234 against 2,402 µs when quiet (single runs), and no vector verifier |
| Direct I/O | In a C loop with 8 KiB writes to a filled file, a sync took 219 µs of CPU and 814 µs of time, against 205 and 726 buffered. With 192 KiB on a growing file, 313 and 1,296 against 387 and 1,291 |
| `O_DIRECT` with `O_DSYNC`, without the log's watermark | 140 and 603 µs, but dropping the watermark alone gives 170 and 631. It stays, because it tells corruption from a torn tail |
| Field elements aligned to 64 bytes | 7.6 to 6.2 µs a signature with `-XX:ObjectAlignmentInBytes=64` (single runs). Without that option it needs off-heap elements throughout |
| SHA-256 in 16 vector lanes | Not built. Hashing takes about 10 µs for about 150 blocks a payment, and the estimated gain is 5 µs after transposing. It needs lazy transfer ids and its own warm-up |

A trace of system calls on an idle cluster refuted the guess that syncs dominate its latency. They took 0.3-0.6 ms each. A follower took
0.65 ms from waking to starting its sync, a watchtower 0.8-1.0 ms, and a leader 1.1 ms from waking to sending the batch: code that has run
too rarely for C2, with cold caches. An idle cross-zone cluster had a p50 of 9.7 ms in one run, and 14.2 ms under the profiler.

## Third round: 32 cores

All runs are `./nereid bench --rate 100000 --warmup-seconds 30 --seconds 15` on an otherwise idle 32-core virtual machine, a new one for each
table. A verification took 43 µs, except in the third run of 52fbd42 (49 µs). Every payment became final and every check held. Runs
marked * were in a period in which the machine lost 17 to 44 CPU seconds to the host's other tenants. Except for 52fbd42, the nodes in the
first two tables and in the last final run logged their collections and were polled for metrics.

| Build | Server µs a payment | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 52fbd42, before the second round | 170*, 148*, 136 | 514*, 148*, 66 | 2,404*, 725*, 154 |
| bd03e9c, after it | 116*, 91, 98 | 172*, 70, 78 | 1,098*, 190, 130 |
| bd03e9c, with batches capped at 400 signatures instead of 700 | 92 | 56 | 97 |
| bd03e9c, with `--event-loops 5` for the generator | 95 | 72 | 774, from its first three seconds; 97-131 in each later one |

The second round met the CPU goal but not the p99. Neither the generator (lateness p99 of 4 ms) nor the collector (mean pause 5 ms) set it.
Verification, commit and release all take longer for a larger batch, and a cross-zone payment passes through them twice. The next runs, on
9cb84fb, varied the pacer's cap and the smallest verification task. The machine was slower in each row's first run.

| Cap, signatures | Smallest task | Batches/s, 4 zones | Server µs a payment | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 400 | 192 | 336*, 379 | 126*, 98 | 88*, 60 | 161*, 110 |
| 400 | 96 | 369, 382 | 117, 106 | 68, 58 | 129, 104 |
| 280 (chosen) | 192 | 422*, 490 | 113*, 101 | 71*, 55 | 143*, 104 |
| 280 | 96 | 472, 524 | 121, 105 | 62, 48 | 116, 92 |

Smaller tasks take about 10 ms off the p99, but cost 7 µs on the workers, which exceeds the goal of 2.4 verifications (103 µs).

These runs also showed a regression. Watchtowers peaked at 534-695 MiB instead of 355-406, and their mean pause was 8 ms or more instead of 5-6.
The new recovery probe fetched real segments every second on a busy link, so the watchtowers decoded and cached those blocks. It now does so
once. The peak returned to 373-385 MiB and the pause to 5 ms; a gain in CPU was not shown.

| Final runs, alternating | Server µs a payment | Final/s | p99, ms |
| --- | --- | --- | --- |
| `baseline` | 346*, 252, 236 | 39,000*, 57,000, 60,000 | 25,000*, 13,200, 11,400 |
| 41020f5 | 97, 102, 98 | all | 90, 103, 94 |

[Performance](../journal/first-release-performance.md#one-32-core-machine) has the other workloads of that comparison. On bd03e9c, its idle trace had a p50 of
19.1 ms on a new cluster and 7.8 ms after load (one run).

Not tried: a gateway spacing below 10 ms for a busy zone, tasks of 128 signatures, and other inlining limits.

## Next

The profile is flat apart from signatures and SHA-256. At 22,000 payments/s a zone the leader's event loop still takes 22 µs a payment, of
which encoding receipts and blocks is about 2 and sockets with TLS about 5.
