# A watchtower's acceptor, apart from its history

## Problem

Every payment waits for the watchtowers twice. At 15,000 a second a release took 16 ms instead of 3 ([where the time goes](where-the-time-goes.md)). G1 stopped each watchtower for 32 to 36 ms
twice a second. One event loop and one TCP connection carried blocks, pages, snapshot uploads, audits and indexing.

All figures below are from 8 shared cores of a 32-core virtual machine whose load average was 30 to 160. CPU times and counts carry over; latencies do not.

## The collector

One run with 48 zones and 6,000 payments a second, in which each of the three watchtowers had another collector and all did the same work. The load average was 130.

| Collector | Pauses in 90 s | Median; longest, ms | CPU, ms a second | Of that, the collector | Resident, GB |
| --- | --- | --- | --- | --- | --- |
| G1 | 15 | 52; 134 | 278 | 6 | 1.6 |
| **ZGC** | 26 | 0.04; 0.09 | 306 | 20 | 1.7 |
| Generational Shenandoah | 42 | 0.11; 5.6 | 336 | 51 | 2.2 |

A run with 600 wallet visits a second gave 72; 227 for G1, 0.04; 0.13 for ZGC and 0.10; 5.4 for Shenandoah. Neither run had an allocation stall. The times exclude reaching the safepoint, which
took 0.02 ms in the median and once 85 ms with ZGC, on cores with far more runnable threads than they could run.

ZGC costs a tenth more CPU. It also gets no huge pages on most kernels, and cannot use the class archive, so a start is slower. With pauses that short, one heap is enough, and a second process was not built.
The hash windows, the memory table and the duties' tables were primitive arrays already, and [pages](../docs/reads.md) no longer fill the block cache.

## Two loops

| Decision | Reason | Rejected |
| --- | --- | --- |
| History keeps the node's loop, and the acceptor gets a new one | HTTP, metrics, health checks and the ledger client stay as they were | |
| One ordered feed carries released blocks, notes, checkpoints and snapshots of the zones | History always sees a state that the acceptor once had, so a late answer is like a delayed message, which the protocol tolerates | Shared state under a lock: a preempted reader would stop the acceptor |
| A query for the chain's end goes to the acceptor, and returns through the feed | It is the one answer that must not be old | |
| History's notes are appended by the acceptor | An index checkpoint must cover exactly the log below its position | A second log: a new format, and a second sync |
| The ledger's heads come through history | Verifying a head of 48 zones is not the acceptor's work. Its lease runs from the request, so a delay only shortens it | A second ledger client |
| The second connection uses the same port, and starts with one byte that no TLS record has | Topologies and firewalls do not change | A second port |
| The acceptor still decodes each entry | The Merkle leaves and the books need them | |

The simulation runs both parts on one loop, and delays the feed by up to 1 s as a fault. 300 seeds had 182 such delays and no failure.

**Priority.** History's threads first had a nice value of 4, so the acceptor got 2.4 times the share of each. A probe of wake-up delays beside six spinning processes on four cores could not tell
equal priority (p99 4.0 and 6.1 ms), nice 4 (3.0, 6.0), nice 10 (2.9, 3.3), `SCHED_IDLE` (3.8, 4.6) and a 200 µs slice (4.8, 5.4) apart, at a load average of 155.

On separate machines, one run then switched the threads' scheduling every 1.3 s, eight times for each row. The columns are the three watchtowers:

| Scheduling | From a block's arrival to its sync, mean ms | The acceptor's threads wait for a core, cores |
| --- | --- | --- |
| **Equal** | 2.50; 2.62; 1.37 | 0.062; 0.065; 0.026 |
| History at nice 4 | 2.27; 2.82; 1.34 | 0.046; 0.061; 0.021 |
| History with `SCHED_BATCH` | 2.31; 2.45; 1.32 | 0.061; 0.060; 0.023 |
| History with `SCHED_IDLE` | 2.38; 2.11; 1.36 | 0.029; 0.028; 0.009 |
| The acceptor with a slice of 100 µs | 2.55; 3.22; 1.61 | 0.048; 0.067; 0.023 |

So history delays a release by about 0.2 ms, which only `SCHED_IDLE` removes. At full size that time followed the host's stolen time instead: 1.6 to 3.7 ms with up to 0.15 cores stolen, and 17 to 20 ms with over 1.3.

**A lower priority is harmful on a saturated machine, and was removed.** History must do its share for every block, so starving it only builds a backlog of 32 MiB, which it then indexes in one task without polling its sockets.
In `chaos overload` it left connections and audits unanswered for 30 s, and a watchtower with 100 MB of live data took 1.8 GiB. With equal priority [the scenario passed](bugs/bug-overload-outlasts-its-cause.md).

## CPU for each payment

`StoreBenchmark` with 48 zones, 4,800 blocks and 15,000 payments a second, without sockets or reads. Microseconds for one watchtower and payment, in two alternating runs each.

| Build | Acceptor's loop | Verification | Syncs | History's loop | Index files | Release p50; p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Two loops | 15.4, 15.4 | 9.4, 10.6 | 9.4, 9.3 | 17.5, 17.9 | 2.8, 3.0 | 2.2; 8.8 and 2.7; 66 |
| With the two changes below | 15.5, 16.6 | 8.7, 9.1 | 9.0, 10.3 | 15.9, 16.8 | 2.4, 2.7 | 2.2; 7.6 and 2.1; 5.8 |
| The same, verifying up to 128 KiB on the loop | 22.6, 23.4 | 0.0, 0.3 | 9.3, 8.8 | 16.2, 16.7 | 2.7, 2.9 | 2.0; 5.1 and 2.3; 75 |

- **Tables of the zones' keys** change only verification. Sixteen signatures take 6.6 µs each instead of 9.9 at the 5th percentile, but 14.2 against 14.4 in the median of a busy machine.
  The guess was 45% less, but the tables leave the cache between batches. With the cache evicted before each batch, two runs gave 11.9 and 15.6 µs against the general verifier's 11.6 and 17.1.
  Loading a signature's entries first made that 10.9 and 13.8 against 12.1 and 15.0; for five signatures, 14.9 and 20.2 against 22.3 and 28.6.
- **Tags and overlapping loads in the memory table** change only history's loop.
- **Verifying on the loop** saves 2 µs, and would make one thread the limit at about 40,000 a second. It was kept only within a budget, as below.
- **Syncing large files in smaller steps** was a wrong guess: index files and totals do that already.

## At full size

Two runs at 30,000 wallet payments a second on nine watchtowers of 4 cores, whose hosts took a median of 0.35 and 0.5 cores. Both preceded the two changes below, and the second was overloaded by retries at the gateways.

| | 38d83f2c, at half the rate | First run | Second run | Target |
| --- | --- | --- | --- | --- |
| Longest pause in a 15 s profile of one watchtower, ms | 32 to 36 in the median | 0.06 | 0.06 | 2 |
| Allocation stalls | | 0 | 0 | 0 |
| CPU a payment on all watchtowers, with the new pages, µs | 430 | 228 | 283 | 120 |
| Mean release stage, ms | 16.1 | 8.9 | 27 | About 3 |

The first run wrote 7.7 KB a payment on the watchtowers alone, against a target of 7 KB for all servers. Without reads, one machine showed no gain in CPU: 328 µs against 300 before, at 5,000 batched payments a second, in single runs.
So the split buys isolation, and the CPU was saved by the pages.

**Verification on the loop, within a budget.** Each thread wake-up costs 0.15 ms in the median on such machines, and a release had four. A batch below 128 KiB now stays on the loop while that takes at most a quarter of its time.
With 16 zones, 10,000 payments a second and a load average over 100, the acceptor took 30.5, 29.4 and 34.3 µs, against 32.7, 33.3 and 30.8 without it. The median release took 5.3, 2.1 and 1.8 ms against 2.4, 1.9 and 5.3.
Neither shows a gain; it stays for the two wake-ups that it removes. Syncing on the loop would remove the other two, but a slow disk would then delay every read probe.

**Totals.** A new row cost three times its 72 bytes in rewrites of its zone's file, and now costs twice. Rows of busy channels also merge in memory first. The first version of that loaded an old row for each new one,
and cost 2 µs a payment with uniform recipients; with a tag in each slot, no cost was measurable. The bytes that it saves at full size are not measured.
Merging also kept a zone with few channels below the minimum for a flush, which stopped the scenario `stale-file` from starting. That minimum now counts rows before they merge.

## What stands in the way

- **CPU.** The profile is flat. Without sockets and reads, one watchtower takes 45 to 55 µs a payment, and the target allows 40 with both. A fifth of that is the kernel's syncs, and a third is history's loop, mostly indexing.
  With 48 zones a block holds about three payments, and each block has a signature, a hash of all links' totals and an acknowledgement.
- **Bytes.** A cross-zone payment is in three blocks, two of which repeat another zone's signed header and a proof. Three copies of 1.4 KB, with outlines and the index, are 6 KB before totals and snapshots.
  The archive already replaces such repeats with references. The log would need that too, and pages would then read a second block.

## Syncing on the loop

The question for separate machines: does a sync on the acceptor's loop shorten the release, where a wake-up takes 0.15 ms or, on a host that other tenants load, several? And what do the packed log and index write there?

On a third of the full size, a block took this long from its arrival until it was checked and synced:

| Cores that other tenants took of the host | 0.11 | 0.11 | 0.52 | 0.78 | 1.73 | 1.84 |
| --- | --- | --- | --- | --- | --- | --- |
| Mean before the change, ms | 2.2 | 2.7 | 3.0 | 5.2 | 16.2 | 14.2 |

So the time follows the cost of a wake-up. A block needed five: the sync thread, three interrupts (data, inode, flush) and the loop. In commit 56086cc7, a sync of up to 256 KiB ran on the loop while the mean sync took under 10 ms.
One run switched between both ways every 1.5 s, so both had the same hosts. These are the leaders' release stages:

| Leader's host | Under 5 ms, on the loop | On a thread | Mean on the loop, ms | On a thread |
| --- | --- | --- | --- | --- |
| 1 | 19% | 14% | 11.1 | 12.1 |
| 2 | 11% | 6% | 16.3 | 15.1 |
| 3, with few blocks | 38% | 17% | 5.5 | 7.7 |

The fast releases gain, and the mean of all did not move: 14.0 against 13.8 ms. In that run the acceptors took 1.5 and 2.4 ms on the two quiet hosts and 6.3 on the third, and a bare round trip 2.5 to 3 ms.
**The acceptor is about a seventh of the release, and its limit is 0.5 ms.** The rest is between it and the leader's loop.
**The sync on the loop was removed again.** When a disk stalls, it blocks the acceptor, which must confirm a stalled zone's head within 150 ms for [the audit](../docs/audit.md#the-cut). Four scenarios on an overloaded machine and disk
then reported unproved zones. That this caused them was not shown, but the mean had gained nothing. Two changes stay: the blocks of one frame share a sync, and history wakes the acceptor after an update only if the next one is waiting.

| Not done | Why |
| --- | --- |
| Telling history of a sync only with the next release | It saves a wake-up a sync, but `StoreFaultTest` reads the synced height from history, and would have had to be weakened |
| Overwriting zeros, which spares the inode's write | 0.31 ms against 0.45, for twice the bytes |
| Shorter safepoints | The longest of 144 took 10.6 ms, and 8 took over 2. One of the three hosts lost 1.8 cores, and ZGC's own pauses are far shorter |

### CPU on separate machines

The three watchtowers took about 260 µs a payment before those changes and [the packed files](block-log.md), and 263 after them by the benchmark's count, in single runs on different hosts. **The target of 120 is missed.** The profile before them, in percent:

| Part | Share | Why it stays |
| --- | --- | --- |
| Decoding and hashing blocks | 8 | The Merkle root and the books are what the acknowledgement promises |
| The zones' signatures | 6 | One for each block of about six payments |
| The acceptor's sockets, TLS, books and wake-ups | 17 | One frame in and out for each round |
| Writes and syncs | 15 | A quarter is the host's first touch of new page cache |
| Indexing, totals and conflict checks | 11 | Eight keys a payment, each a cache miss |
| History's sockets and wake-ups | 10 | Three for each page |
| Pages | 13 | |
| Their tokens' signatures | 7 | They arrive one at a time, so no batch forms. A MAC from the leader, which has checked the token, would remove them |
| Index files | 6 | |
| The collector and the compiler | 7 | |

### At 250,000 batched payments a second

That is 83,000 for each triple. `StoreBenchmark DIRECTORY RECORDING 16 3 100 83333 0 40 20000` ran all three watchtowers and their leaders in one process on four busy cores, which is an overload: each has four cores of its own in a deployment.

- One watchtower took 14.6 µs and wrote 1.0 KB a payment, so it needs about 1.2 cores. History's loop, the busiest single thread, took 4.1 µs, or a third of a core.
- With the parallel collector, the three together kept 1.2 to 1.7 GB after each of the last full collections, in 85 s of that overload. So the queues are bounded.
- **With ZGC the heap of 8 GiB filled, in both of two runs, and allocations stalled for seconds.** The first guess was a leak. A major collection took 20 to 36 s on the saturated cores, so old garbage probably outran it. Neither run had an `OutOfMemoryError`.

That rate was not measured on separate machines, nor for long enough to archive.
