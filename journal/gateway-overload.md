# Overload at a gateway

## The problem

A gateway stopped accepting only while input had waited 10 ms. A visit's payment follows its accept by half a second, so that signal comes too late: the gateway admits a burst at the speed of its handshakes, and the
payments then queue. It served history at any load. At full size, one machine that had lost 1.9 of its 4 cores kept its sixteenth of the visits, and they waited up to 16 s in its backlog.

## The first design: pacing by utilization

It is deleted; [the last section](#admission-by-iterations-and-by-the-peers-load) has the present one.

One signal decides: the share of time in which the loops do not wait for events, averaged over half a second.

| Option | Assessment |
| --- | --- |
| CPU time | Misses a loop that other tenants or the kernel preempt |
| A timer's lateness | These machines stall for 4 to 15 ms at any load, and shedding would not shorten that |
| The leaders' refusals | One hot zone, or one hostile client, would slow every other zone's visits |
| A rate that grows step by step | Delays a healthy gateway's first seconds. The limit therefore starts only at saturation |

The limit is the recent rate of accepts, times 92% over the saturation. In `AcceptPacerTest`'s model of one loop at three times its capacity, the goodput stays above 90% and the queue below 20 ms.

**Resets or the backlog.** A reset moves a visit to another gateway at once, which is right if one gateway is slow. If all are, each reset costs four packets and comes back, while a full backlog drops one SYN. So a listener
resets what has waited 100 ms, within a budget, and beyond that only waits for 5 s. The first budget was two resets for each admission. At full size on slow hosts, where every gateway was saturated, that allowed
19,000 resets a second, and clients' retries took the packets that payments needed. It is now one for ten admissions, after a burst of 1,024.

## Measured

One run: a single gateway on one core with two spinning processes, on a machine with a load average of 96. The load rose from 200 to 1,500 visits a second for 24 s.

| Measure | Result |
| --- | --- |
| Successful responses a second | 2,500 to 4,100 throughout, with no decline |
| Saturation | 50 to 94%, oscillating |
| An admitted payment's time in the gateway, over the whole run | p50 50 ms, p99 281 ms. A read of `/metrics` took 2 to 22 ms before, and 13 to 133 ms during the surge |
| Back to normal | 14 s after the end, when the generator's waiting visits were served |

**This misses the targets of twice the usual p99 and of 5 s.** The capacity was not measured by itself, and the offered load was nearer to twice than three times it. With nowhere else to go, reset clients backed off for
up to 19 s, so a network's only gateway no longer resets.

A second run had no spinning processes and no resets, and slowed the gateway with `-XX:TieredStopAtLevel=1 -XX:-Inline` on one core that other jobs shared, at a load average of 75. The generator dropped the visits that it
could not start. The load rose from 200 to 1,500 a second for 20 s.

| Measure | Result |
| --- | --- |
| Successful responses a second | 2,260 and 2,480 in the first 4 s, then 1,520 to 2,140. If the start shows the capacity, the goodput was about 72%, which **misses 90%** |
| An admitted payment's time in the gateway, over the whole run | p50 21 ms, p99 459 ms. Every admitted visit became final |
| Back to normal | Within 4 s |

The saturation swung between 65 and 93%. Whether the pacer undershoots, or two loops and their workers on one shared core cost more than one loop, was not separated. That needs an idle machine.

With one loop instead of two, the same run had a p99 of 70 ms, but only 380 to 1,250 responses a second. The load average had risen to 126, so the two runs cannot be compared, and the default stays at two.

## On separate machines

The question was what keeps an overload alive, which loopback cannot show: it has neither the cost of a packet nor a queue in the path. These runs had a third of the full size: ten gateways on five machines of 4 cores, 9,375 visits a second
and 125,000 streams. A user-space tunnel carries each machine's packets, up to about 110,000 a second. Each row is one run, on different hosts.

**The design above stayed overloaded.** A full accept queue of 1,024 is a wait of a second for every visit. So each one hedged (118,000 hedges for 98,000 visits at one generator), each generator retransmitted 10,000 packets a second, and
a gateway machine carried 79,000. The goodput just matched the offered rate, so the backlog never shrank.

`AdmissionQueue` now accepts at once, and admits the newest connection first. An admitted client has then not waited, and only the excess pays for an overload.

| Admission | From a cold start at the full rate | 33,000 a second, about 2.7 times the capacity | Every node restarts |
| --- | --- | --- | --- |
| In the kernel's order, with a budget of resets | Never recovered; p50 2.5 s | Not run | Not run |
| Newest first, up to 4,096 waiting, also paced by the queueing delay (cf1b93ca) | Recovered in 27 s. Another run, and one at full size, did not | 2,900 a second, falling to 600. Not normal 15 s later | 1,300 a second after 85 s |
| Newest first, 64 waiting while it paces, at most 24 resets every 4 ms; clients back off to 8 s after a reset | Recovered in 8 s | 6,800 a second. Admitted payments' p99 877 ms against 111. The median was normal 8 s after the end | The streams were back within about 50 s, and 7,200 a second became final after 80 s |

The capacity of about 12,000 a second is the highest rate seen while a backlog drained. **The targets of 90%, twice the p99, 5 s and 20 s are all missed.**

### A limit on resets failed too

It was meant to keep refusals from filling the loop. A further run had slower hosts, one of them several times slower, and alternated the limit every 20 s. **It did not recover from its cold start**: 58% became final.
Its surge of 24,000 a second showed why, on the four better machines:

| Resets every 4 ms | Payments a second at one gateway | Resets a second | Overflows of a machine's accept queues a second | Retransmissions a payment |
| --- | --- | --- | --- | --- |
| 3 | 300 to 560 | 300 | 46,000 | 2.8 to 6.6 |
| 24 | 220 to 530 | 2,800 | 25,000 to 36,000 | 1.9 to 12.9 |
| **No limit** | 650 to 900 | 5,600 | 0 | Under 0.1 |

Any connection that waits in the kernel brings back the hedges and retransmissions, so the limit was deleted. The slow machine served only 110 a second without it, and 170 with it. **No whole run has measured the final design.**
On those hosts, 5,000 cold pages a second beside the usual load lowered the goodput to 77%, and raised the admitted payments' p99 from 128 to 247 ms. The pages' own connections take the handshakes that payers need.

### Pacing by the queueing delay failed

The signal was the least round trip to any leader in 100 ms, without the time in the zone and the leader's distance. It lowered the utilization at which a gateway paces. Counting a delay as saturation oscillated in a model, with queues of 0.2 to 1.3 s.
A controller with a derivative term held 97 to 100% of the capacity there, with a median queue of 15 ms.

The model lacked the refused clients. On real machines they caused the delay: a gateway machine reset 7,200 connections a second, and admitted its minimum. Each visit that it refused came back, so refusing more raised the delay.
In another run a slow leader's long iterations throttled gateways that had 1.5 idle cores. On these machines a loop is full before the tunnel is, unless clients retry. The controller was deleted, and the round trip remains as a metric.

### What stands in the way

A refused visit costs almost as many packets as a served one. It opens about three connections in its first 2.5 s, by hedges or retries, and each takes four or five packets and 58 µs of the loop. At 33,000 a second the accept queues still overflowed,
44,000 times a second on each machine, which carried 132,000 packets a second. The generators had 0.4 idle cores of 6, so they may have limited that run too.

| Option | Assessment |
| --- | --- |
| Drop a share of the SYNs with a socket filter | One packet an attempt, and no work for the loop. Not built: Linux 7.3 refuses `SO_ATTACH_FILTER` on a TCP socket to an unprivileged process, and the service has no capabilities |
| No immediate retry after a reset | A third fewer attempts. Not built: that retry is how a visit leaves one slow gateway |
| Reset on another thread, without creating a channel | Not built. It would free the loop, but not the tunnel |
| A load balancer that limits new connections | The remedy for a deployment whose link is this weak |

After a restart, a gateway listened again after 9 s, and its compiler was still busy 40 s later. In the second row's run, clients backed off to only 2 to 4 s. Each also read the ledger's head every 3 s, since its first connections
had been refused; a reset now ends that.

## Admission by iterations, and by the peers' load

At full size the pacer refused work at the ordinary load. The generators counted 2,650 broken first reads and 2,270 hedged handshakes a second, and the slowest 1% of the payments waited 0.8 to 1 s for a connection.
The gateways' own counters showed up to 4,450 resets a second, but they were inflated: a refused scrape made a counter's total look like its increase.

- A loop's busy time includes preemption. Each of its sends wakes the machine's tunnel, which has a higher priority, so a loop that used half a core counted as 60 to 90% busy. A loop at 100% still takes more, in larger batches.
- A reset meant both "try another" and "back off". The SDK tried one other and then waited 0.5 s or more, which was too little for one slow gateway, and too much for a general overload.
- A shed page came back up to seven times, to the same gateway. That costs more than serving it.

| Change | Reason |
| --- | --- |
| A loop admits 8 connections in each iteration | It needs no controller and wastes no idle time. In the steady state an iteration does 8 visits' work, which bounds the delay of admitted requests |
| A gateway deflects a share of its connections while its timers are 1.5 times later than the median gateway's | The absolute limits above failed when all hosts were slow. Half of the gateways are always below the median, so this rule cannot throttle the network |
| An orderly close means "next gateway", and a reset "back off" | It needs no handshake. The reset has one packet fewer, so it serves the larger case |
| Each admitted connection pays for one page | A visit's page is never shed, and a flood on few connections still is |
| 512 accepts an iteration instead of 64 | The accept queues no longer overflow |

The medians come from a zone's leader, since gateways have no connections to each other. Marking a client's second attempt instead was rejected: if all gateways are slow, every visit would then open two connections.

The question for separate machines was whether this holds the ordinary load and a surge. They had a third of the full size, and a signature check took 49 to 52 µs. One run each; the earlier rows are from other hosts.

| Admission | At 9,375 a second | Offered 33,000 a second: final a second | Admitted payments' p99, before; during | Normal after | Accept queue overflows a second |
| --- | --- | --- | --- | --- | --- |
| Paced | p50 55 and p99 245 ms | 6,800 | 111; 877 ms | 8 s | 44,000 |
| **By iterations** | p50 43, p99 91 and p99.9 140 ms; no late connection or shed page | 11,730 | 83; 322 ms | 4 s | 0 |

For the last minute of the first run, one machine lost 1.4 of its 4 cores. Its traffic fell to 25,200 packets a second against 33,800 on the others, which took 2,090 payments a second instead of 1,875.

At full size, one run of 90 s on hosts whose check took 34 µs had no reset and no shed page, and deflected 5% of the connections. The slowest 1% of the payments waited 20 ms for their connection, and history reads had a p99 of 247 ms instead of 30 s.
Wallet to gateway took 3.8 ms at the median, and gateway to leader 5.2. The whole p99 was still 994 ms, now from the busiest zone's server.

### Variants in a surge

On slower hosts, where a check took 57 to 62 µs, five machines alternated these settings every 2.7 s under 33,000 visits a second. The cells are means of the machines' medians.
The whole surge completed 12,490 a second, and was over 2.5 s after its end. The admitted payments' p99 was 332 ms, against 268 before it.

| Variant | Payments a second and machine | Round trip to the leader, ms | Verdict |
| --- | --- | --- | --- |
| **8 admissions an iteration** | 2,610 | 27.9 | |
| Admitting and sending handshakes among the iteration's tasks, not after them | 2,520 | 29.0 | Within the noise |
| 4 admissions | 2,560 | 23.6 | Promising, but not tried at the ordinary load on slow hosts, where it refuses sooner |
| 2 admissions, so that every handshake runs on the loop | 2,210 | 13.6 | Half the delay for 15% of the goodput |
| Workers at nice 10 | 2,650 | 24.8 | [Not used](gateway-edge.md#thread-priorities-and-affinity) |
| Workers with `SCHED_IDLE` | 2,680 | 24.2 | The same |

Beside the ordinary load there, 5,000 cold pages a second on their own connections left 9,350 of 9,375 payments a second, against 77% before, and 98.6% of the pages were served.
The admitted payments' p99 was 275 ms against 186. The gateways were full, so the p99 of all payments was 4.3 s, and two expired.

### What is still missed

| Target | Measured | What stands in the way |
| --- | --- | --- |
| 90% of the capacity | 11,730 and 12,490 a second. That is 98% or more of the 12,000 seen above, but this build's capacity without refusals was not measured, and is higher | Refusals take a quarter of a loop, and over half of the packets |
| Twice the usual p99 | 3.9 times on quiet hosts, and 1.2 times on noisy ones | A full loop's iteration takes 7 ms, and the tunnel has its own queue. Two admissions an iteration would halve that |
| Never shed admitted work | 0.2% of the signed payments expired in each surge | Traced on one machine: a client with two open requests asked for a second connection, and its refusal moved the client away from its first. It now waits for that one, for up to 1 s. In one local surge, payments then met no refused connection, against 21. Not measured on separate machines since |
| Back 20 s after every node restarts | Gateways listened after 7 s. 1,000 a second became final after 25 s, and 7,200 after 45 s. The median was still 0.5 s after 85 s, and 43% of that run's payments were missed | See below |
| A lost site at the full rate | One full-size run: 19,000 to 23,000 a second for the first 9 s, and then about 27,500, against 10,900 to 17,900 of 20,000 with the pacer. 1% of the payments expired | Eleven machines carry 2,500 visits a second each, which is their capacity in a surge. The six remaining servers queued too |

After a restart, the waiting visits and all streams offer several times the capacity to cold processes, whose compilers compete with the refusals. Gateways with their compiler at the normal priority, or with less inlining, recovered no faster.
Warm code would not be enough either. At the peak a gateway has about a third of spare capacity, so 15 s of missed visits take 45 s to serve, and its streams about 25 s more. Meeting 20 s needs more gateways, and code that is compiled ahead of time.

## A surge against a measured capacity

Two gateways shared a third of one core, beside four spinning processes, so that a generator on three other cores could exceed them. One zone had 500 merchants, and the load rose from 220 visits a second for 16 s.
The machine's other cores were busy. The runs are in their order, and the compiler still took up to a quarter of the gateways' time in the first two.

| Offered a second | Final a second | Refused or closed connections | Admitted payments' p99 before; during, ms | Normal after, s |
| --- | --- | --- | --- | --- |
| 1,300 | 456 | 30,083 | 67; 315 | 1 |
| 560 | 545 | 2,152 | 72; 319 | 0 |
| 680 | 604 | 4,381 | 30; 198 | 0 |
| **2,000** | 641 | 47,914 | 63; 268 | 3 |
| 750 | 749 | 0 | 44; 51 | 0 |
| **2,000** | 587 | 50,067 | 116; 406 | 1 |
| 750 | 753 | 1,785 | 46; 106 | 0 |
| **2,000** | 656 | 47,157 | 61; 303 | 2 |

The capacity is at least 750, so **2.7 times that leaves at most 78 to 87%, which misses 90%. The p99 rises 3.5 to 5 times, which misses 2.** The 5 s are met.

`SurgeModelTest` runs the admission queue on a simulated loop, with 500 µs a visit and three times the capacity. The figures are from a Python model with nearly the same rules; the test's third row waits 21 ms.

| Handshake and first read; the rest; a refusal, µs | Goodput | A payment's longest wait, ms |
| --- | --- | --- |
| 300; 200; 0 | 100% | 4 |
| 300; 200; 10 | 91% | 5 |
| 300; 200; 58 | 37% | 16 |
| 250; 250; 0 | 99% | 18 |
| 150; 350; 0 | 100% | 665 |

- **The deleted pacer's test met 90% only because its refusals were free.** That target needs a refusal to cost at most 2% of a visit, which is less than the kernel's accept and close. Real gateways lose less than the model, probably because long iterations make each visit cheaper.
- **Admission by iterations oscillates if a visit's later work exceeds its handshake.** Each half second's admissions then displace more than their own number in the next. The pacer had held that case to 20 ms.
  The real runs do not show it clearly, since their p99 is under 5.5 times their median. A limit on the growth of the rate would damp it, but the pacer was such a limit, and it refused ordinary load at full size. It was not tried again without separate machines.

## What prolongs a restart

Two gateways shared one core, and took 45% of it when warm, for 450 visits a second and 6,000 streams. That is the full size's ratio of streams to visits, but each has about a third of the CPU for its start and its compiler.
One zone's seven other processes and the generator shared three cores. Times count from the SIGKILL, and the processes started 1 s later.

**Cold code is the largest cause, and not the retries.** With only the gateways restarted, one of them spent its time as follows, 24 to 32 s later:

| Work | Share |
| --- | --- |
| The compilers, at nice 5 | 38% |
| Visits and streams on the loop and its workers, mostly in profiled code | 44% |
| Accepting and refusing connections | 7% |
| The vector verifier's warm-up, which a gateway never uses | 6%, and about 20% in the next 12 s |
| The collector | 5% |

Two wastes are removed: that warm-up, and a start [without the class archive](bugs/bug-zgc-nodes-ignore-the-class-archive.md). The runs of all nodes alternated.

| Restarted | Build | First payment, s | 95% of the streams, s | First second with a median under 200 ms, s | Final |
| --- | --- | --- | --- | --- | --- |
| The gateways | Before, with a profiler | 13 | 55 | Not in 54 | 61% |
| | Both changes | 11 | 57 | 51 | 65% |
| All nodes | Before | 48; 37 | 33; 31 | Not in 60; 59 | 28%; 38% |
| | Both changes | 30; 33 | 28; 28 | 40; 43 | 53%; 47% |

**The 20 s are still missed**, and the full size was not run again. The changes were not timed apart here. With all nodes restarted, the starved generator dropped 36 to 62% of the visits, so those rows show the servers' start more than the gateways' backlog.

The compiler's options ran side by side, on the two gateways with equal shares of the core, once each:

| Options | Responses 41 to 43 s after the kill, default; with them | Verdict |
| --- | --- | --- |
| `Tier3DelayOn=0` and `Tier3DelayOff=0`, for less profiled code | 19,520; 19,325 | No gain |
| `InlineSmallCode=1000` | 20,058; 22,148, after 39 s | A quarter less compiling, and the same CPU a visit at 275 a second. Not adopted, since the peak's cost is unmeasured |
| The zone servers' medium inlining | 23,294; 27,112 | Not adopted |
| `less-inlining.options` | 18,254; 29,362 | **1.6 times the work**, but it costs [5 to 9% in every later second](gateway-edge.md#on-separate-machines). Not adopted; an operator who prefers the restart can put those three lines in a gateway's `jvm.options` |

The generator overstates the misses. It fixes a transfer's expiry, 20 s ahead, at the scheduled send, so a visit that connects later is refused as `expired`, and one that is 30 s late still connects. The SDK's wallet
sets the expiry when it signs, and gives up at its timeout. That was left, so that the runs stay comparable.
