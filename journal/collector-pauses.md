# Collector pauses on zone servers and watchtowers

## Problem

At 30,000 payments a second, G1 paused each zone server for 10 to 20 ms every 350 ms. A cross-zone payment passes two leaders, so more than
one in twenty met a pause. The collector also took 11% of a zone server's CPU time, and 12 to 24% of a watchtower's.

## What survived a collection

| Objects | Lifetime | Change |
| --- | --- | --- |
| An array and a map entry for each recent outcome: 113 MB a server | 26 s, so each was copied several times and promoted | A circular array of reused buffers, with hash chains of integers |
| The entries of released blocks, on all three replicas | Until the leader's journal was synced, which waited for a 50 ms tick and then for its own 50 ms delay | The journal reports each block at its next sync |
| 256 signed headers for each zone on a watchtower | 1.3 s | Only their hashes, in an array. An older header is read from the log |
| A map of every changed row during a flush of a zone's totals | The flush | The rows are merged as bytes |

A watchtower with 16 zones then kept 1.6 MB after a collection, instead of 3.3 to 4.1 MB. What remains is the payments in flight, whose size does
not depend on the time between collections. So the young generation grew from 96 to 384 MiB.

On 4-core machines with 12.4 million channels, a server then paused for 6 to 15 ms every 2 s, against 8 to 20 ms before. That run also showed a marking
cycle every 10 s, each with a remark and three mixed collections that freed nothing: the live channels alone exceed G1's adaptive threshold.
The threshold is now fixed at 85%.

## ZGC

Three alternating runs of the one-machine batching command, before the changes above:

| Collector | p99, ms | CPU a payment, µs | Peak memory of a server, MiB |
| --- | --- | --- | --- |
| G1 | 100, 76, 80 | 575, 550, 569 | 1,260 to 1,293 |
| ZGC, with 1,500 MiB | 79, 306, 85 | 591, 486, 606 | 1,822 to 1,966 |

The guess was that ZGC would halve the p99, as one earlier run had suggested. It did not. On separate machines it took 3.4 GiB a process against 2.5.

## A run that proved nothing

A comparison of the two builds and ZGC on separate machines had a median of about 100 ms for all three. The servers' data was on loop devices, and one server
reported a mean service time of 36 ms. An attempt before it had filled the watchtowers' 8 GiB disks: funding 12.4 million channels alone writes 7.8 GiB to each.

## Gain

Three alternating runs of the one-machine batching command, with all changes of this entry, a last-in-first-out worker pool and smaller checkpoint slices. They were not measured singly.

| Build | p50, ms | p99, ms | CPU a payment, µs | Peak memory of a watchtower, MiB |
| --- | --- | --- | --- | --- |
| Before | 53, 34, 36 | 118, 69, 85 | 563, 535, 545 | 693 to 1,036 |
| After | 35, 31, 30 | 74, 69, 66 | 551, 520, 515 | 1,785 to 1,844 |

The ranges overlap, so the gain is not proven, and it is far smaller than the collector's share of the profile had suggested.

## Zone servers on ZGC

The target became a longest pause of 2 ms, which G1 misses even with nothing but the payments in flight to copy. 16 zones, 210,000 channels and 6,000 payments a second, on 8 shared cores; the safepoints
of three servers in the last 32 s, including the time to reach them:

| Collector | Load average | Pauses | p50; p90; longest, ms | Their sum, ms | Collector's threads |
| --- | --- | --- | --- | --- | --- |
| G1, 38d83f2c | 83 | 31 | 40; 87; 135 | 1,519 | 4.7% of the CPU time, in another run |
| G1 | 46 | 38 | 13; 19; 21 | 484 | |
| ZGC | 48 | 102 | 0.15; 2.0; 21 | 102 | |
| ZGC | 61 | 94 | 0.19; 5.7; 32 | 171 | 2.8% |

No run had an allocation stall. ZGC's long pauses are probably waits for a thread that has no core. Latency and CPU time followed the machine's load, so these runs do not rank the collectors by either.

ZGC has no heap that grows only with live data: above `SoftMaxHeapSize` it collects without a break, and without that option it fills the heap limit. So a node sets the option each second, from the old generation's size.
The channels and the title tree were in primitive arrays already. They stay on the heap, where ZGC has no reference in them to trace.

### At full size

The first target was the live data, an eighth of them, and half of the configured size. A server with 1.9 GB of live data then had 0.8 GB of room: a young collection started every 1 to 2 s, ran for 0.3 to 0.8 s and
freed about 250 MB. The collector's threads took 0.16 of a core, against 0.03 for G1's. With a target of twice the live data, a later run on other hosts had half as many pauses, and 0.13 of a core. Its servers took 4.3 GiB instead of 3.1.

The pauses that the collector itself reported in two recordings of 15 s were under 0.3 ms. The servers' logs still had up to 12 of 45 to 79 pauses above 2 ms, and the longest was 47 ms. Other tenants took up to a core of those hosts.
