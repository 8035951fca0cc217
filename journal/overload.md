# Overload

## Problem

`./nereid chaos --scenario overload` failed with low goodput, repeated elections and more than 1 GiB in one node. It confines 16 JVMs
(4 zones, 3 watchtowers, the ledger) to two CPUs. All runs here are from one otherwise idle 8-core AMD EPYC VM, with GC logging on and
each thread's CPU time sampled.

## Causes

| Finding | Evidence |
| --- | --- |
| **Live leaders stall for longer than 400 ms.** No message was found to be lost or queued behind bulk data; the event loop is not running | A leader gets roughly a tenth of a CPU. Collections of about 150 ms of CPU time took up to 840 ms. Run 2 had at least 12 elections with no pause above 211 ms, so GC is not the only stall. Leaders also stepped down when both followers stalled |
| **An election is expensive** | Every open transfer returns as a resubmission, which reads a block from a watchtower. The new leader has never run a leader's code: 32 to 36% of its samples were in the interpreter, against about 5% for an old leader |
| **The JIT compiler takes 35 to 45% of the two CPUs**, more under overload than before it | Thread CPU times. The JVMs are a minute old, and shedding runs new branches |
| **The queue's minimum of 2,048 was 4 s of work**, and nothing bounded the later stages by time | Read from the code and the measured rates. The 2 s finality timeout counted from arrival, so such transfers became pending and were resubmitted |
| **Rejected batches came back every 250 ms, out of order** | Read from the code. Only a client's oldest batch can be admitted, because the others extend it, so the rest were decoded and rejected item by item |
| **G1 expands when pauses take a large share of wall time**, which they do at any heap size without spare CPU | The nodes above 1 GiB were the watchtowers. One went from 176 to 392 MB of heap in 6 s, with 100 to 133 MB in use |

## Changes

1. **`LeaderTimeout`** is 400 ms, and rises to eight times a stall of 100 ms or more, up to 1.5 s. A stall is a late tick of the replica's
   own, or a silence that the leader or a follower ends. It falls by 100 ms a second. So it usually rises before the first false suspicion, and
   a stall above 1.5 s counts as an outage and changes nothing. The cost: a leader that dies just after a stall is replaced in up to 1.7 s.
2. **`OverloadControl`** limits the unreleased submissions to 500 ms of work, and at least 1,024, once a release takes over 250 ms. The
   finality timeout counts from the commit.
3. **`DelayedRejections`** fails all waiting requests together, in order, when half of the limit is free or after 1 s. They no longer keep their bodies.
4. **A watchtower's heap** starts at 384 MB and grows with its live data only. A replica's heap options are unchanged.
5. **Compiler threads run at nice 5.** A JVM that is not root prints a warning about the option, but raising a nice value needs no privilege.
6. **`BlockReleaser`** keeps most of its retransmission backoff after an acknowledgement. It used to return to 150 ms, which is less than a
   starved watchtower needs. Found by reading; the duplicates were not counted.

## Every run

Each row adds to the one above. One run a row cannot separate the changes' shares: capacity alone varies from 1,600 to 5,200 with the state
of the JIT compiler. "Stopped" runs were ended once the goodput check had failed, so their elections and memory are lower bounds.

| Run | Build | Capacity | Goodput | Elections under load | Peak MiB | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Before, with a heavy metrics sampler | 1,831 | 34% | 37 | 1,146 | Failed |
| 2 | Compiler at nice 10, `G1ExpandByPercentOfAvailable=3` | 1,647 | 228% | 12 or more | 721 | Passed, but only because elections had lowered the capacity |
| 3 | Timeout of twice a stall, up to 1.2 s; profiler attached | 2,220 | 66% | 6 | 1,143 | Failed |
| 4 | Window of at least 512 | 2,747 | 79% | 6 | 737 | Stopped |
| 5 | Watchtower heap; profiler attached | 5,178 | 20% | 4 | 552 | Stopped |
| 6 | Window of at least 1,024, ordered rejections, timeout from the commit; profiler attached | 1,974 | 79% | 7 | 500 | Stopped |
| 7 | Timeout of eight times a stall, up to 1.5 s | 3,578 | 88% | 0 | 673 | Passed |
| 8 | Followers' silences count; compiler at nice 0 | 2,245 | 84% | 0 | 622 | Passed |
| 9 | Bodies dropped; still nice 0 | 3,358 | 53% | 0 | 510 | Stopped |
| 10 | Nice 5, retransmission backoff | 3,319 | 126% | 0, and 1 before it | 636 | **Passed** |
| 11 | The same | 1,979 | 226% | 0 | 527 | **Passed** |
| 12 | With `UseTransparentHugePages`, as shipped | 3,608 | 130% | 0 | 881 | **Passed** |

Two more runs were ended before their CPUs were confined, to start a newer build. Goodput exceeds 100% probably because overload makes batches
larger and the code is warmer than when capacity was measured. In runs 7 to 10 the backlog took up to 33 s to drain, and up to 1,800 payments
expired or timed out in it.

## Wrong guesses and what remains

- Doubling a stall was too little. The first long stall comes when the overload starts, after stalls of only 100 to 200 ms.
- The nice value looked unnecessary after run 8, and run 9 failed without it. Nice 5 was chosen over 10 without a comparison, so that a node on a
  machine that other jobs saturate still compiles its code.
- A replica still grew by up to 25 MiB a second. Dropping the rejected bodies was expected to stop that, and did not; see [below](#a-long-overload).
- The scenario measures cold JVMs. At a quarter of "capacity" the two CPUs are still saturated, and p99 is several hundred milliseconds.
- Not changed: about a quarter of a follower's CPU answers clients that probe for a new leader, and a zone pulls from a slow peer's
  watchtowers after 600 ms of silence.
- The other scenarios were run two at a time, which saturated the eight cores (load average 60 to 76). There the longest failovers were 2.3 to
  2.8 s, and `kill-all` failed once: transfers stayed unresolved for more than 30 s. The check was counting
  [the start of the JVMs](bugs-found-by-chaos.md#kill-all-ended-while-every-node-was-down-fixed-in-the-scenario). There is no run of the
  earlier build under the same load.

## A long overload

These runs had 4 CPUs of a shared 32-core AMD EPYC VM, two for the cluster, with GC logging on.

**The growth was garbage, not live data.** Late in a 90 s overload a leader had 636 MB of heap, 282 MB in use and 30 MB after a full collection.
It had not marked since its start.

| Cause | Evidence | Change |
| --- | --- | --- |
| G1 expands when pauses exceed a share of the time. It scales that share down with the heap, to 2% at 200 MB of 2 GiB. The marking threshold is a fraction of the heap, so it recedes | The log, and `g1HeapSizingPolicy.cpp` | `G1ExpandByPercentOfAvailable=0`, `GCTimeRatio=1`, and a start at 320 MB |
| Long pauses shrink the young generation, which then promotes payments in flight | A watchtower collected every 16 MB, with pauses of 50 to 100 ms as before | A fixed 96 MB |
| `MinHeapFreeRatio` is applied at the remark, when garbage still counts as used. At 40, every cycle expands the heap | A watchtower went from 418 to 570 to 810 MB in two cycles, with about 250 MB live | 20, and a start at 512 MB |

The last was the watchtower's fix of the first round, and was expected to suit the replica too. The three were changed together.

| Build | Overload | Capacity | Offered | Goodput | Leaders' peak MiB | Watchtowers' peak MiB | p99 before and after, ms | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 90 s | 1,459 | 4,372 | 3,952 | 761 or more, rising | 1,058 | 1,095, 229 | Failed |
| New heap options; capacity measured until it stops rising | 90 s | 5,958 | 17,875 | 8,244 | 510 | 772 | 479, 181 | Passed |
| With other changes of the same day | 120 s | 906 | 2,713 | 2,710 | 320 | 555 | 10,559, 129 | Failed P4 |
| Warm-up in a closed loop | 120 s | 7,003 | 21,008 | 10,814 | 403 | 699 | 299, 211 | **Passed** |

The leaders' figures are from samples every 5 s. In the last run every replica's heap stayed at 323 MB or less, the worst 10 s had 94% of the
capacity, and the clients' backlog took 31 s to drain.

The first and third runs were no overload, which the scenario now reports. The first measured cold JVMs. In the third, the rate fell to 286 a
second after a warm-up at a fixed 5,000, and transfers waited up to 33 s while no fault was declared. The likely cause is the warm-up's backlog on
JVMs that had not compiled their verifier yet; that run was not profiled. Goodput still exceeds the "capacity", so the real factor is nearer 2 than 3.

### What the options cost

`bench --zones 1 --shoppers 97000 --merchants 3000 --rate 25000 --warmup-seconds 20 --seconds 20`, alternately. It saturates the 4 CPUs, so its
latency is a backlog, and the pauses include waiting for a CPU. The collector's figures are the leader's, from second 45 of its life. The new
options include the survivor sizes of [payment-cost.md](payment-cost.md).

| Heap options | Server CPU a payment, µs | Collector's CPU, s | Marking cycles | Young pauses | Their median, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 129, 128, 107 | 7.0, 6.6, 6.0 | 67, 54, 66 | 254, 246, 224 | 15, 15, 13 |
| After | 94, 100, 91 | 3.3, 3.5, 2.3 | 1, 0, 1 | 101, 106, 97 | 18, 20, 14 |

A pause is up to 5 ms longer, and their total is about half. With 260,000 channels at 625 payments a second, replicas peaked at 421 MiB. With 995,000
they peaked at 711 MiB, with about 360 MB live; a heap that has outgrown `-Xms` is tight, and that leader marked 20 times in two minutes.

## Recovery, counted from the fall of the offered rate

The scenario started its 10 s of recovery once the clients' backlog was gone. Counted from the fall of the offered rate, p99 was 23.7 s at that time
(one run of commit 9a1dcc1). The servers' queues hold 500 ms of work. The rest is in the clients, which sign every payment and retry it until it expires.
No server can remove 20 s of a threefold load in 10 s, and it cannot serve the newest first, because a sender's transfers form a chain.

So the excess has to be declined before it is signed. `Gateway.isBacklogged` tells a caller when an overloaded zone's backlog exceeds 3 s of work. It counts
transfers rather than their age: at three times capacity, a queue whose head is 3 s old holds about 9 s of work. It is advice, and `bench` ignores it, since a
burst in a trace should wait rather than miss.

The scenario keeps its first overload, with the same clients and limits. A second one follows with clients that obey the signal, and its recovery counts from
the fall of the rate. A model-labelled review noted that declining every payment would look like recovery, so both measurements now also require no miss, and
95% of the offered payments final. Only the last run below had that check. All ran on 4 or 6 CPUs of a shared 32-core AMD EPYC VM under other heavy load.

| CPUs, seconds | Capacity | p99 before, ms | First: goodput, drain, p99 after | Second: goodput, p99 after | Result |
| --- | --- | --- | --- | --- | --- |
| 4, 30 | 12,584 | 109 | 94%, 30 s, 441 ms | 109%, 216 ms | The first failed `Recovery`, and the generator offered only 1.8 times capacity |
| 6, 20 | 5,021 | 435 | 47%, 33 s, 166 ms | 213%, 196 ms | The first failed `Goodput` |
| 6, 20 | 8,588 | 197 | 60%, 39 s, 257 ms | 147%, 142 ms | The first failed `Goodput`. It had one election |
| 6, 20, with later changes of the same day | 8,925 | 239 | 93%, 40 s, 213 ms | 175%, 156 ms | Passed |

**The two `Goodput` failures are unexplained.** The run of 9a1dcc1 had 103%, but of a capacity of 4,123 that was probably measured cold, so it does not show a
regression. In the last run the compiler threads took 14% of the two CPUs during the first overload, and less during the second. The second also has warmer
code and fewer retries, so its goodput is not the gain of backpressure alone.

## Why the scenario's results varied

Two faults of the scenario, and one of the servers.

- **The generator could run on the cluster's two CPUs.** Tripling the offer then took CPU time from the cluster. It now moves to the other CPUs.
- **Capacity was measured on a plateau of the JIT compiler's work.** The scenario now also waits until the compilers take at most 5% of the two CPUs.
- **Resubmissions filled the watchtowers' read queue**, which may explain the runs at 47 and 60%. That is [fixed](read-overload.md), but was not shown to be their cause.

One run, `--zones 2 --seconds 10`, on 12 CPUs of a 32-core VM with a load average near 30:

| Seconds on two CPUs | 10 | 20 | 30 | 40 | 60 | 90 | 120 | 130 | 140 | 150 | 160 | 170 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Final a second | 4,365 | 4,921 | 4,482 | 4,401 | 6,959 | 7,550 | 7,385 | 10,207 | 15,789 | 11,810 | 13,315 | 14,356 |
| Compilers' share, % | 19 | 19 | 19 | 17 | 11 | 8 | 6 | 4 | 3 | 2 | 4 | 3 |

The earlier rule would have stopped after 40 s with 4,921, so its "three times capacity" was below the warm capacity, and whether a run passed depended on when the
compiler finished. At 47,367 offered, goodput was 11,967 without backpressure and 12,183 with it. **That fails the check**: it is 76 and 77% of the best phase, and 87 and 88% of
the mean of the last four. Those four vary by a third among themselves, so this machine cannot tell noise from a real loss. The limit was left as it is. The run was
stopped at a time limit before its last recovery check.

## Retransmissions kept the watchtowers slow

On twelve 4-core machines, a surge from 30,000 to 300,000 payments a second first cut the goodput. Releases took 100 to 330 ms while commits took 10 to 40, so the watchtowers were the limit.

| Cause | Evidence | Change |
| --- | --- | --- |
| After 150 ms without an acknowledgement, all 48 leaders resent their unreleased blocks | Watchtowers paused for up to 180 ms, and received frames were 31% of one's allocation. The duplicates were not counted | An acknowledgement names the first missing block. Without that report, a leader waits 1 s |
| Marking at 85% of the heap could not start, since the young generation took 24% | A heap grew from 1,570 to 2,576 MiB before its first cycle, with 325 MiB live. The long pauses ended with that growth | The threshold is 90% of the old generation |

Both changed together. Each row is one run, and the second also has the [hot recipients' equal share](fairness.md#an-equal-share).

| Build | Worst 2 s in the surge's first 12, after the first | Expired or timed out | Watchtowers' pauses in the surge's first 10 s |
| --- | --- | --- | --- |
| Before | 69,000 a second | 5,115 | Not sampled |
| Before | 30,000 | 19,769 | Up to 23 to 28% of the time |
| After | 105,000 | 0 | 2 to 3% |

The first run also slowed down again 14 s after its surge, to 17,000 a second, which is unexplained. In the other two, one watchtower fell behind and stayed saturated for 20 s or more after the surge,
so the quorum had no spare. Of three later runs at [420,000 a second](#release-38d83f2c-on-separate-machines), one had 70% of the best goodput and needed 20 s to recover. Its machines were not profiled.

## Goodput with ZGC

One run of `chaos --scenario overload --zones 2 --seconds 10` had four cores, of which the generator saturated its two. **It missed the goodput of 80%**: 8,165 and 7,972 payments a second are 70 and 69% of the best phase's 11,618, and about 79% of the last three phases' mean.
The peak memory was 885 MiB, both recoveries passed, and all 280 audits were answered. So the refused connections that two earlier runs reported were not reproduced, and their cause is unknown.

| CPU a final payment, µs, from one or two samples of 5 s | At capacity | In the first overload |
| --- | --- | --- |
| The leaders' collectors | 1 | 20 |
| Their loops | 30 | 38 |
| Their client loops | 12 | 21 |
| Their workers | 20 | 20 |
| Followers and watchtowers | 110 | 102 |

The collectors are the largest part of the loss. A young collection marked 10 MB, probably the waiting requests, every 1.7 s. Shorter queues or a larger young generation would each save a part of that, but even all of it
would give only about 78%. Neither was built. The rest is the decoding and rejection of what is shed.

## Release 38d83f2c on separate machines

Every node restarts 3 s before a load of 30,000 payments a second. After 30 s, eight generators offer 420,000 a second for a minute, which is three times
the best sustained rate, and then 30,000 again. They decline a payment that meets backpressure, and count it as a miss. Each cell lists three runs in order.

    nereid bench --client client.json --treasury-key treasury.key --shard I/8 --coordinator HOST:PORT --report I.json \
        --zones 48 --shoppers 200000 --merchants 15000 --rate 30000 --surge-rate 420000 --seconds 120

| Measure | Result |
| --- | --- |
| Final a second in the first 8 s | 29,000; 27,000; 29,000 |
| Final a second during the surge | 133,000; 93,000; 124,000 |
| In its worst 2 s, after the first | 104,000; 58,000; 110,000 |
| Expired or timed out, of 27 million offered | 38,000; 54,000; 21,000 |
| Oldest pending transfer, sampled every 8 s | At most 2 s |
| Oldest audit, blocks | 3; 3; 2 |
| From the end of the surge until the p99 is as before it, s | 8; 20; 8 |

Before the surge, the worst generator's p99 in 2 s is mostly 100 to 320 ms. The balances were not read back.
