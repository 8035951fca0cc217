# One zone's rate, and uneven traffic

## Problem

One zone should carry 100,000 payments a second at a p99 of 50 ms. Its leader's loop was 93% busy at 47,000, which is 19.5 µs a payment, and the three replicas' collectors took 2.6 cores.
Every figure here was measured by a model. "32 cores" is a virtual machine with AMD EPYC cores that runs the cluster and the generator; its host sometimes withheld CPU time.

The limit for the loop is about 1.5 µs: six hashes and two rows for each payment, if everything else ran on other threads.

## Changes

| Change | Its own effect |
| --- | --- |
| A worker hashes a channel's row, once for all its writes since the last step. The loop keeps a CRC32C sum, which the replicas compare every four entries | Row hashes were 6% of the loop, and copying the rows and the sum now take about 3% |
| The opening is checked with the signature, on a worker | It was 2.6% of the loop |
| A block keeps its credits' hashes for the receipts and the links | They were 2.5% |
| The leader's clock is read at most every 250 µs | It was 1.5% |
| A worker encodes and compresses an entry of 256 transfers or more | It was 6% |
| The next round's signatures are verified while a round waits for its own | Not measured alone |
| **All of those**, in one overloaded run each on 32 cores | 47,000 a second became 54,000 |
| **The heap's target follows two seconds of allocation** | With a fixed 2 GiB, which led to that rule: the loop took 12.9 µs instead of 16, and the collectors 0.4 cores instead of 3. A leader at 45,000 a second takes 1.8 GiB instead of 0.85 |
| The senders' rows of a batch request are prefetched together | Not measured alone. Their cache misses were 4% |

## Result

Commit 79287051 and the new build alternated, with three runs each.

| Load on 32 cores | Build | p50, ms | p99, ms | Zones' CPU, µs |
| --- | --- | --- | --- | --- |
| One zone at 45,000 a second | Before | 943; 41; 42 | 1,723; 74; 91 | 161; 95; 97 |
| | After | 33; 33; 28 | 68; 68; 53 | 91; 90; 86 |
| 4 zones at 35,000, with 20,000 to one merchant and 5,000 from it | Before | 28; 23; 24 | 50; 52; 45 | 241; 213; 223 |
| | After | 25; 25; 24 | 48; 48; 49 | 230; 231; 224 |
| 48 zones at 30,000, `--pattern all` | Before | 43; 33; 28 | 188; 125; 115 | 431; 436; 419 |
| | After | 33; 70; 34 | 132; 567; 121 | 435; 392; 435 |

Only the first load gained. The host withheld about 330 core-seconds in the first old and the second new run of the last load.

Overloaded, one zone completed 63,000 a second when offered 65,000, and 56,000 on a busier host when offered 100,000, where 41% of the payments expired in the generator's queue.
Four zones offered 100,000 a second had not drained their cold start's backlog after 25 s. These are single runs.

## The heap's target

Two seconds of allocation let the replicas of `chaos overload` reach 1,158 MiB in its warm-up, against a limit of 1,024. The collector's work grows with the square of the rate, since both the frequency of its young collections
and the payments that survive each follow the rate. So 274a3c72 made the target the rate's square over 512 MiB/s. By calculation, a zone's own process then stays at its 448 MiB up to 480 MiB/s, and the target is 1.1 GiB instead of 1.5 at 750 MiB/s.
It is no hard bound: a faster machine's warm-up can still exceed the scenario's limit.

The memory is paid for with CPU time. These are single runs of `bench --zones 1 --rate 22000 --shoppers 20000`, which saturates the four cores that it had. The loads of the table above were not run again.

| Rule | Peak RSS, MiB | Zones' CPU a payment, µs | Final a second |
| --- | --- | --- | --- |
| Two seconds of allocation | 1,107 | 92 | 20,400 |
| The rate's square | 822 | 111 | 18,300 |

**The square was reverted.** It kept `chaos overload` at 935 MiB, but four zones then fell behind 100,000 payments a second. These model-run runs of `bench --rate 100000 --warmup-seconds 20 --seconds 8` alternated on 32 cores.
The host withheld 25 core-seconds in the first run of the first row, and at most 7 in the others. Every receipt and balance was right.

| Rule | Final a second | p99, ms | Zones' CPU a payment, µs | Peak RSS, MiB |
| --- | --- | --- | --- | --- |
| Two seconds of allocation, 99246a12 | 59,200; 96,900; 99,300 | 9,339; 406; 85 | 216; 138; 137 | 1,578; 1,467; 1,519 |
| The rate's square, 274a3c72 | 56,100; 66,700; 69,300 | A miss; 6,042; 5,296 | 284; 223; 234 | 1,023; 1,016; 1,070 |

The guess that the square would reach a similar target at high rates was wrong, probably because a small heap holds the rate down. So the scenario's memory limit is missed again.
The runs of 87e117b2 to 949afbc4, which include [the full-size ones](where-the-time-goes.md#commit-3f058115) and [the comparison of releases](releases-compared.md), had the square, and were not repeated.

A machine that serves one busy zone should therefore have a higher `-XX:SoftMaxHeapSize` in its `jvm.options`.

## What did not help

| Option | Result |
| --- | --- |
| Fixed round intervals, switched every 3 s in one run with 48 zones | At 4 ms, the seconds' p50 was 47 to 82 ms. At 10 ms it was 35 to 38, and with the present rule 36 to 53 |
| `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0`, against deoptimization at a change of traffic | A cold start's p99 was 622 ms, against 963 and 2,808 in two other runs. On one of three servers side by side, the warm loops took 2 to 14% more CPU time. Not adopted |
| The options in [the client loop's entry](client-loop.md#priorities-and-smaller-changes) | Within the noise |

## What stands in the way

| Target | Now | Why |
| --- | --- | --- |
| One zone at 100,000 a second | About 60,000 | The loop takes 13 to 14 µs. In a profile on 4 CPUs, execution was 24% of it, admission 15%, TLS and sockets for five copies 12%, outcomes 5% and block encoding 4%. Admission and execution read the same rows, so no further part moves without sharing the state between threads |
| Uneven traffic at a p99 of 50 ms | 52 to 82 ms in a typical second, and 153 to 168 for bursts | Even traffic is no faster. It takes 22 of 32 virtual CPUs, with 4 or 5 payments in a block. A release takes 9 to 12 ms against a commit's 4 to 6, while each watchtower's acceptor is 57% busy with 6,800 blocks a second. A burst offers 120,000 a second for 100 ms |
| The same without a warm-up | A p99 of 580 to 2,800 ms over 12 to 15 s | Nine servers compile the same code, on 3 to 4.5 cores |
| Batches at 83,000 a second on three servers of 4 cores | About 55,000, with latencies of seconds | In one run through gateways, a server took 2.9 cores, or 155 µs a payment: loops 36%, title trees and digests 17%, the collector 16%, signatures 13%. Offered 55,000 as a step, they did not drain the first backlog either |
