# A second loop for a replica's clients

## Problem

At full size a leader's loop was 71% busy at 3,300 payments a second, and every stage of a round returns through it. The mean verify, commit and release took 5, 12 and 16 ms, against limits of 0, 2.8 and 2.8.
Its profile was flat: no method had over 4%. So the loop needed fewer kinds of work, not a faster method.

## The questions for separate machines

How busy is a leader's loop without its clients' work, and which round interval then gives the lowest latency? Does polling the client loop in ticks save the machine's CPU time? What do a hot merchant and uneven traffic cost?
Loopback has neither a packet's cost nor a round trip. The runs are a third of full size: 16 zones on 3 servers and 3 watchtowers of 4 cores, with 10 gateways. Each is one run, by a model.

## Options

| Option | Verdict |
| --- | --- |
| All sockets on an I/O thread | Not built. It adds two wake-ups to each commit and each release |
| Only the gateways' sockets on another thread, passing bytes | Not built. It leaves decoding, tokens, encoding and subscriptions, which cost more than the sockets |
| **The whole `api` package on a second loop** | Chosen. A payment crosses twice, and its first crossing is hidden in the wait for a round |
| The links on that loop too | Not built. It would add a wake-up between the zones, and the machine's total is the next limit |

A token's signature is now checked before its scope, since only the replica's loop knows the time and who leads.

## Result

7,500 wallet payments a second, with the interval switched every 3 s. These are the medians of those slots on one of the two servers that lost under 0.1 cores to other tenants; the other's totals were within 2 ms at the p50.

| Interval, ms | Leader's loop, cores | Process, cores | p50 of queue; verify; commit; release, ms | p50 from arrival to receipt, ms |
| --- | --- | --- | --- | --- |
| Before, on other hosts, at 3,200 a second and server | 0.57 to 0.65 | 1.36 | 5.6; 1.7; 7.8; 11.8 | A mean of 54 |
| 10 | 0.31 | 1.19 | 5.1; 0.6; 3.7; 4.7 | 31.8 |
| 7 | 0.33 | 1.17 | 3.6; 0.6; 3.1; 4.3 | 28.3 |
| 5 | 0.40 | 1.38 | 2.6; 0.6; 3.0; 4.2 | 24.2 |
| 3 | 0.50 | 1.51 | 1.7; 0.6; 3.8; 4.6 | 26.3 |

The third server lost 0.8 cores on average, and its slots ranged from 30 to 110 ms with the theft, not with the interval. The whole run had a p50 of 54 and a p99 of 290 ms.
A round costs the leader's loop about 0.9 ms, so the interval is now 1.5 commit latencies instead of 2, still from 5 to 10 ms.

**The split costs CPU time.** The client loop took 0.26 of a core. At full size, on noisy hosts and with overloaded gateways, a server's process then took 1.6 cores, or 590 µs a payment against 440 before. The leader's loop had 0.43 to 0.5.

A later run on quiet hosts had the changes below, and 9,375 payments a second, which is each server's load at full size. Zone servers took about 400 µs a payment and wrote 18 MB/s each, and no leader moved.

| Least interval; client loop's polls | Leader's loop, cores | Process, cores | p50 and p99 from arrival to receipt, ms |
| --- | --- | --- | --- |
| **5 ms; at once** | 0.38 to 0.47 | 1.17 to 1.43 | 21 to 24; 38 to 44 |
| 5 ms; in ticks of 1 ms | 0.38 to 0.47 | 1.13 to 1.46 | 22 to 25; 47 to 57 |
| 7.5 ms; at once | 0.33 to 0.45 | 0.93 to 1.35 | 25 to 27; 41 to 43 |

Each cell is the range of the three servers. The guess that ticks would save wake-ups worth having was wrong. Wallets saw a p50 of 55 and a p99 of 245 ms in that run, so over half of their wait is now outside the zones.

With batching clients, 40,000 payments a second, half of them to one merchant, were all final on such servers, at 148 µs each. The p50 was 118 ms. Each second's p99 was 2 to 6 s for the first 14 s after the step, and then 140 to 780 ms:
each zone had more than its share of 32 payments to that merchant in flight, so they waited for [the window](admission.md).

## Each further change

| Change | Its own effect |
| --- | --- |
| One token verifier for a group | Each zone's own had batches of two or three, and took 0.16 of a core at 2,400 tokens a second. One for the group took 0.11 at 3,100, with 5 ms between batches. That is now 10 ms. A fixed 10 ms made each of one client's consecutive reads take that long, so it is 2 ms for each token of the last batch, up to 10 |
| The tokens' hashes in an array, instead of the tokens in a set | Not measured alone. Comparing tokens had been 5% of the client loop |
| A heap target of 3,500 MiB instead of 1,280, on one of three servers | The young collector took 0.033 of a core against 0.066, and the server had 30 safepoints against 125. It took 3.7 GiB against 3.0. The default for 16 zones is now 2,000, between the two |
| `FreqInlineSize` 150, `MaxInlineLevel` 10 and `InlineSmallCode` 1,500, on one of three servers of one machine | The leading, following and client loops took 227, 51 and 75 ms a second, against 237, 55 and 82. The JVM's defaults gained no more, and compiled for 21 s against 16 and 12 |
| Generational Shenandoah with huge pages, likewise | 256 and 54 ms against ZGC's 254 and 54, and 19 ms a second of polling. Not adopted |
| Loading a level of the title tree before hashing it | Not measured alone. Its cache misses had been 18% of the workers' time |

## Uneven traffic

One trace of 3,000 payments a second, with 8 s of each kind, on 16 zones that shared 4 CPUs with the generator. Every payment was final and every balance right. The figures are over the seconds of each kind.

| Kind | Median p50; median p99; worst p99, ms |
| --- | --- |
| Uniform | 11; 24; 39 |
| 70% to a merchant that changes every second | 11; 26; 55 |
| 80% from one sender | 13; 26; 57 |
| Half of the load in 50 of every 500 ms | 24; 58; 108 |
| 80% on one link | 13; 21; 29 |
| Half within a ring of 64 accounts | 16; 44; 66 |

## What went wrong

- **Repeating a worker's late signatures on the loop**, after 2 ms (commit 5f6f13bd). The mean verify stage was 0.6 to 0.9 ms with and without it on the quiet servers, and 2 to 16 ms either way on the other. It doubles the work where cores are scarce, so it was removed.
- **The inbox first ran 2,048 calls a turn.** On a cold, starved JVM its leader then fell silent for over a second. It now has a time budget, and continues from a timer, since Netty runs up to 64 queued tasks before it looks at the clock.
- **Shedding before parsing was lost at first.** The flag that the client loop reads does not see the calls that still wait in the inbox. A batch now waits behind them unparsed.
- **The first bound on unread blocks stopped all rounds**, and its test sealed the zone.

## Slow clients

`chaos --scenario slow-clients --zones 2 --seconds 15` took a leader to 2.2 GiB after the split, against 0.9 to 1.1 before and a limit of 1. The heap options of a replica with one zone had not changed.
Two histograms showed 65 MB of live byte arrays and no other class above 7 MB. The leader allocated 5.1 GB in 14 s, 4.5 of them for pages and streams, and the collector fell behind.
A read cost 1 until its page arrived, so nothing bounded the records being fetched. Why the split made that worse was not measured; the client loop has its own workers.

| Build, on 4 shared CPUs | Peak of each run, MiB | Allocated in 14 s, GB |
| --- | --- | --- |
| Before | 1,328; 1,435, both with a profiler or histograms | 5.1 |
| At most 4,096 records of large pages being fetched | 990 | Not measured |
| Also a stream's credits through the transcoder, on a busy machine | 1,004; 920; 1,168; 905; 1,014; 933; 858; 974 | 1.6 |
| The same, as the machine's load fell | 1,141; 1,373; 1,330 | 2.2 |

That still missed the limit. The heap's target of 560 MiB and about 250 MiB outside the heap left 200 MiB. The first collection started at 500 MiB, and with the major one after it took 3 to 5 s on the shared CPUs.
Meanwhile the leader allocated 100 MB a second: 55% for large pages, and in some runs as much again for the signature verifier's warm-up. The bound on open pages limited their memory, but not that rate.

| Further change, on 4 shared CPUs | Load average | Peak of each run, MiB |
| --- | --- | --- |
| None | 50 to 70 | 1,272; 1,271 |
| No heap copy of a large response, and an encoder that keeps its buffer for a full page | 55 to 85 | 1,012; 904; 956 |
| Also a target of 448 MiB | 60 to 117 | 1,093; 1,521; 1,219; 1,302 |
| **Also one large page a second while the heap is above its target** | 94 to 135 | 769; 772; 941; 793; 1,024; 768 |
| The same, with a target that also follows the allocation rate | 93 to 129 | 817; 872; 1,001; 1,068 |
| None of these, straight afterwards | 89 to 111 | 944; 1,402; 1,044 |

The lower target shows no gain by itself, since the load rose. Refusing a page while unsent responses are at their limit was not built: the profile showed that every rendered page had been sent.
**The scenario still fails on such a machine.** Of the ten runs with every change, one exceeded the memory limit, one missed the status request, and three missed the 3 s for a payment, with 7 to 10 s.
Without them, one of the last three runs missed it too, with 4.6 s. The log of one such run shows a leader that kept paying in 0.3 to 1.4 s, so the wait is probably for its starved client loop. No run had idle CPUs.

A lookup is exempt from both bounds, so a channel with a thousand payments of one reference could evade them.

## Priorities and smaller changes

The question for separate machines: do thread priorities, or fewer wake-ups, shorten a payment on 4 cores? One run at a third of full size switched the setting every 2 s. Each cell has the three servers' medians of seven slots.

| Setting | Mean from arrival to receipt, ms | Process, cores |
| --- | --- | --- |
| As released | 27.2; 30.4; 26.0 | 1.29; 1.60; 1.16 |
| Time slices of 0.3 ms for loops and syncs, through `sched_setattr` | 26.2; 29.2; 23.9 | 1.37; 1.54; 1.18 |
| Nice 10 for the collector, tokens and the followers' hashing | 25.1; 30.4; 26.7 | 1.27; 1.56; 1.28 |
| Followers apply their entries every 40 ms | 25.0; 28.1; 24.9 | 1.28; 1.52; 1.17 |
| A worker from 12 signatures, instead of 32 | 25.4; 30.8; 23.8 | 1.36; 1.63; 1.22 |
| All signatures on the loop | 28.5; 30.0; 26.4 | 1.21; 1.52; 1.15 |
| A round every 5 ms | 25.8; 29.4; 25.2 | 1.33; 1.74; 1.30 |

None is adopted, since the differences are about as large as the noise. The followers' delay saved 1 to 2% of the CPU time in a further run on one machine.
Zone servers took 439 µs a payment over the whole run, and wallets saw a p50 of 41 and a p99 of 85 ms.

**Where a release goes.** In the third full-size run of de0f602c its mean was 8.5 ms. The watchtowers took a mean of 4.9 ms from a block's arrival to its sync, against 1.7 for a replica's log, and a round trip took 2.2 ms.
Their median was below 2.5 ms, so the excess over a commit is mostly their tail. Where that mean was 1.9 ms, a release took 6.4 ms and a commit 6.1.

A model-labelled review of the hand-offs between the two loops, by reading, found no race, stale read or early answer.

## What stands in the way

| Target | Now | Why |
| --- | --- | --- |
| A leader's loop below 25% | 38 to 47% | A round's fixed cost: the last signatures 15% of the loop, sockets and wake-ups 19%, signing 4%, compression 3% |
| 280 µs a payment | 400 to 590 | Of 1.6 cores at full size: the leader's loop 0.45, the client loop 0.28, hashing and signatures 0.36, two following loops 0.18, syncs 0.15, the collector 0.08. Each payment is executed and hashed three times, and a block holds 3 to 6 payments |
| Fewer bytes a payment | 4.3 to 4.5 KB from the process, and 5.7 at the disk | By calculation about 0.8 KB of each of the three log copies are signatures and hashes, which compress no further. Only logging less, as [cursors](shorter-path.md#cursors-instead-of-countersignatures) do, would help |
| No safepoint over 2 ms | 6 of 205 on quiet hosts, and 23 of 144 on a server that lost cores | Probably the wait for a thread whose virtual CPU is not running |
| One zone at 100,000 a second | About 60,000 | See [one zone](one-zone.md#what-stands-in-the-way) |
