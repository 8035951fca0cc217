# Overload outlasted its cause, and `hot-zone` misses its latency limit

**Found by** benchmark runs, and by a model-run tester of overload. In cluster benchmarks, latency stayed high for 20 to 40 s after an overload.

**The lasting overload no longer shows.** Its one known cause in the servers, [a throttled hot merchant](bug-hot-merchant-stays-throttled.md), is fixed and has a test. The rest is the backlog of
[clients that ignore backpressure](../overload.md#recovery-counted-from-the-fall-of-the-offered-rate). The cluster benchmarks were not repeated.

**Open: `hot-zone`.** On an idle machine of 32 cores, the neighbors' p99 was 343 ms against 100 (seed 829101), while `slow-server` and `slow-watchtower` passed. No recorded run of any
build has [met that limit](../fairness.md): three JVMs and their compilers share one CPU. [One cause](bug-gradual-surge-widens-window.md) is fixed. `HotZoneIT` runs the scenario without that limit.

**On a busy machine** the other two miss theirs as well. These runs had 7 cores of a machine with a load average of 35 to 90, and none broke P1 to P5.

| Scenario | At dceecdca | Now | Cause |
| --- | --- | --- | --- |
| `overload --seed 77112` | Goodput of 71%; p99 of 975 ms afterwards | Passed in its one run: 96%, and p99 of 209 ms afterwards against 439 before | |
| `hot-zone --seed 77101` | The neighbours' p99 was 326 ms against 100 | 541 and 377 ms. After the load, p99 was 98 and 74 ms | Not established. Three JVMs share one CPU from their tenth second, when p99 is still 900 ms without a fault |
| `slow-server --seed 77111 --servers 3` | p99 of 237 ms against 75, in the last round | 194 and 233 ms there, and once 85 ms in the second | The index's first flush, below |
| `slow-watchtower --seed 77104 --servers 3` | The first round's read p90 was 196 ms against 100 | 259 and 221 ms. A third run, of seven rounds, passed with 90 ms | Only the first round fails, 3 s after the start. The same watchtower's later rounds pass, so the likely cause is uncompiled code |

**The flush.** All of a zone's watchtowers flush their index after the same 128 MiB of log, which at this rate falls in the last round's 10 s. In a run without a fault, one watchtower's event loop stalled for 113 ms at that
moment, and the slowest payment took 118 ms instead of about 35. No collection ran then. The likely cause is that `HistoryIndex.startFlush` allocates the next table, about 35 MB, on the event loop. Allocating it on a worker was not tried.

**Wrong guess.** That the disk was shared with other jobs: a probe beside the scenario saw no sync above 40 ms.

**Since the [fair queue](../admission.md)**, `hot-zone` has met its limit in one run on eight idle CPUs. With a load average of 30 to 90, the neighbors' p99 was 147 ms. `HotZoneIT` now runs it without the timing checks.

**Since the [client loop](../client-loop.md)**, on 4 CPUs of a machine with a load average of 60 to 150. Each row is one run.

| Scenario | Build | Result |
| --- | --- | --- |
| `hot-zone --zones 2 --rate 500` | Two builds | **Failed** both times. The neighbors' p50 and p99 were 25 and 104 ms, and 56 and 288. So `HotZoneIT` still runs without the timing checks |
| `overload --seconds 20` | 38d83f2c | Passed |
| | The first client loop | **Failed**, with a goodput of 41%. Audits and verdicts were late too |
| | With the inbox's time budget; also with batches parsed in turn | **Failed**: 61%; 43% of a capacity that was twice as high. In the second, leaders [handed over in circles](../slow-servers.md#circles-and-piles) |
| | Also with the idle thread's probe | Goodput 82%, and 107% with backpressure; recovery in time. **Failed**, since the watchtowers took 1,109 to 1,492 MiB against 1,024, they served no audit three times, and some transfers had no verdict for 153 s. One read also showed a final state as pending (`LinearizableReads`). That check excuses `nereid-finality: unknown` only around a fault, and whether the answer had that label was not recorded. It probably had: the nodes were confined for 209 s before the first fault, and a model's reading found no path that drops the label. The violation now names it |
| | 79287051, with unit tests on the same CPUs for a minute | **Failed** in the same way: 1,187 to 1,768 MiB, three audits, and verdicts after 86 s. Goodput 67%. No read was reported |
| | The same, with history at the acceptor's [priority](../acceptor.md#two-loops) | **Passed**, with 852 MiB. The capacity was taken early, at 6,562 a second against 12,313 in the run before, so the overload was milder |
| | That change on later code, at a load average of 90 | **Failed**: a goodput of 51% of 10,483 a second, and the backlog outlasted 120 s. The watchtowers took at most 919 MiB. Leaders reported links down and stalled connections to each other, and three audits were stale. The cause was not found |
| `slow-server --servers 3 --zones 4 --rate 300` | The client loop | Passed, with a p99 of at most 22 ms |

While 16 cold JVMs share two CPUs, `overload`'s first half minute can complete under 200 payments a second, where 38d83f2c completed 1,600. The watchtowers' history loops, which then ran at a lower priority, left connections unanswered.

**With 1f1fa533**, `overload --zones 2 --seconds 10` on 16 CPUs of a moderately busy machine **failed**: a goodput of 48% of 17,397 a second, and 69% with backpressure. It recovered in 45 s. Two replicas took 1,144 and 1,158 MiB,
probably since the heap target now [follows the allocation rate](../one-zone.md). One audit also failed with a refused connection, as in an earlier run. No watchtower logged an error or an exit, so that is unexplained.

**With 0875792c**, `overload` on 8 idle CPUs [failed](../test-runs.md#all-51-scenarios) its goodput, P3 and P4, and again showed a final state as pending. The cause was not traced.
