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
- **A replica still grows by up to 25 MiB a second while it is overloaded and has no spare CPU.** Dropping the rejected bodies was expected to
  stop that, and did not. An overload much longer than the scenario's could pass 1 GiB; only `-Xmx2g` bounds it. The watchtower's options are
  the likely fix, but must first be measured against the replica's limit of 512 MiB with 260,000 channels.
- The scenario measures cold JVMs. At a quarter of "capacity" the two CPUs are still saturated, and p99 is several hundred milliseconds.
- Not changed: about a quarter of a follower's CPU answers clients that probe for a new leader, and a zone pulls from a slow peer's
  watchtowers after 600 ms of silence.
- The other scenarios were run two at a time, which saturated the eight cores (load average 60 to 76). There the longest failovers were 2.3 to
  2.8 s, and `kill-all` failed once: transfers stayed unresolved for more than 30 s. The check was counting
  [the start of the JVMs](bugs-found-by-chaos.md#kill-all-ended-while-every-node-was-down-fixed-in-the-scenario). There is no run of the
  earlier build under the same load.
