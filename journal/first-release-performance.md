# Performance of the first release

These runs had one process for each replica, batching clients and no gateways. [Performance](../docs/performance.md) has the current figures.

Every figure comes from [`nereid bench`](../docs/benchmark.md): open-loop load, latency from the scheduled send to a verified receipt, and every
balance read back. Syncs, TLS between nodes, watchtowers, netting, audits and snapshots are on. Unless a run is called overloaded, all payments
became final and every check held. [Call latency](first-release-call-latency.md) covers the other calls.

All machines are AMD EPYC (Zen 5) virtual machines on hosts with other tenants. Their speed varies by up to a factor of 2.

## 48 zones on separate machines

48 machines of 5 cores each run three replicas of different zones, one of them a leader. There are 24 watchtower machines of 4 cores, a ledger,
and 8 generators of 8 cores, or 16 above 60,000 a second. A round trip takes 2 to 4 ms and a sync 0.5 to 5 ms. Clients use TLS. Each row is one run
of commit f42122d. Those marked * are commit 2ed7bb9, on another day's hosts, with 16 watchtowers and 8 generators.

    nereid bench --client client.json --treasury-key treasury.key --shard I/8 --start-at TIME --report I.json \
        --zones 48 --shoppers 12000000 --merchants 400000 --rate 30000 --hot-rate 5000 --warmup-seconds 90 --seconds 600

The zones held at least 12.4 million funded channels throughout. The run of 600 s pays among 12.4 million accounts, and the others among 480,000.
Up to 60,000 a second, one merchant receives 5,000 of them; above that, it receives its Zipf share of 8%.

| Offered a second | Seconds | p50, ms | p99, ms | p99.9, ms | Goal |
| --- | --- | --- | --- | --- | --- |
| 30,000 | 600 | 30 | 57 | 79 | p99 of 50 ms: **missed**. p99.9 of 150 ms: met |
| 60,000 | 45 | 35 | 92 | 120 | p99 of 100 ms: met |
| 60,000 * | 60 | 29 | 59 | 77 | |
| 240,000 * | 15 | 52 | 131 | 170 | |
| 360,000 * | 15 | 79 | 268 | 591 | |
| 360,000 | 15 | 80 | 16,200 | 17,300 | Overloaded in the busiest merchant's zone, whose own shoppers wait |
| 432,000 | 15 | 89 | 18,000 | 18,400 | The same. The other generators had a p99 of 720 to 840 ms |

![Latency against load](../docs/images/latency-against-load.svg)

A cross-zone payment takes six round trips and four syncs in sequence, about 20 ms here, and waits for two batches. The tail comes from the
hosts: in a similar run about a quarter of them lost over 20% of their CPU demand to other tenants, and about 4% of the payments pass through any one leader.
Moving leaders off such hosts [showed no gain](tail-latency.md#moving-a-leader-off-a-slow-host-built-not-kept).

| Fault at 30,000 a second | Longest stall | Slowest payment | Goal |
| --- | --- | --- | --- |
| The machine of the hot zone's leader goes silent | 0.87 s | 0.98 s | A stall of 1 s, and final within 5 s: met |
| The same, two runs * | 0.81 s; 0.99 s | 0.94 s; 1.23 s | Met, with no margin for the stall |
| One of its watchtowers goes silent * | 38 ms | 100 ms | No stall: met |

The election takes 0.4 s. The rest is the successor's backlog, on code that it has never run ([measurements](tail-latency.md#failover-with-48-zones)).

All 690 audits of the 600 s run verified, with cuts at most two blocks old. They took 17 ms at the median, 51 ms at p99 and 236 ms at worst. The goal
is 200 ms, so the slowest **missed** it.

### Scaling and regions

One machine per zone, one watchtower machine per two zones and one generator per three. Single runs of 15 s. Each cell is p99 in ms.

| Payments a second a zone | 6 zones | 48 zones | 6 zones, `--skew 0` | 48 zones, `--skew 0` |
| --- | --- | --- | --- | --- |
| 7,500 | 94 | Overloaded in one zone | Not run | Not run |
| 12,000 | Not run | Not run | Not run | Overloaded for 2 of 16 generators |
| 15,000 | Overloaded; on other hosts, 210 to 320 in three of five runs | Not run | 400 | 580 to 1,200 for 10 of 15 generators |
| 20,000 | Not run | Not run | Overloaded | Not run |

The goal of keeping 80% of a zone's capacity is **missed**: about half remains. The busiest merchant receives 8% of all payments however many zones
there are, and on these machines its zone can credit about 35,000 a second. Without that skew most zones keep up at 48 as at 6, and the slowest hosts
set the limit. In the 48-zone run at 15,000, one generator missed the start, and the balances were not read back. [The journal](many-zones.md#separate-machines)
has the details, and runs with 12 and 24 zones.

Six zones in three regions 80 ms apart, with watchtowers and clients in their zone's region, served 3,750 a second for 60 s at a p50 of 101 ms
and a p99 of 130 ms (commit 475c546). The goal is 250 ms.

## One 32-core machine

The zones (four unless stated), three watchtowers and the generator share an otherwise idle machine. `baseline` is the tagged first working
commit; the current figures are commit f42122d. The two ran alternately, and each cell lists all its runs in order. The first two workloads ran
on one machine. The others, and the fourth run at 100,000 a second, ran on a second one.

| `./nereid bench` options | Figure | `baseline` | Current | Goal |
| --- | --- | --- | --- | --- |
| `--rate 100000 --warmup-seconds 30 --seconds 15` | Final a second | 31,600; 69,100; 69,200 | 99,600; 99,600; 99,600; 99,300 | 100,000 offered: met |
| | p50, ms | 30,100; 5,400; 6,900 | 56; 50; 51; 71 | |
| | p99, ms | 34,400; 8,000; 8,200 | 113; 94; 95; 140 | 100: met twice, **missed** twice |
| | Server CPU a payment, µs | 321; 196; 214 | 100; 95; 95; 115 | |
| | In signature verifications (about 43 µs) | 7.4; 4.6; 5.0 | 2.36; 2.24; 2.25; 2.69 | 2.4: met three times, **missed** once |
| `--rate 51000 --hot-rate 50000 --hot-send-rate 1000 --warmup-seconds 15 --seconds 10` | Final a second | 50,100; 50,700; 50,200 | 51,000 in all three | One merchant receives 50,000 and sends 1,000: met |
| | p99, ms | 452; 248; 266 | 63; 74; 67 | |
| `--hot-rate 5000 --hot-send-rate 200 --warmup-seconds 4 --seconds 16 --fault kill-leader` | Longest stall, ms | 650; 609; 613 | 502; 597; 593 | 1,000: met |
| None: 10,000 a second for 60 s, no warm-up | p50, ms | 16.8; 13.8; 15.3 | 13.5; 13.1; 13.1 | |
| | p99, ms | 70; 63; 65 | 28; 26; 28 | |
| `--zones 2 --shoppers 510000 --merchants 10000 --rate 1250 --seconds 40` | Peak of a replica with 260,000 channels, MiB | Not run | 426; 416; 423 | 512: met |

`baseline` is overloaded at 100,000 a second, which inflates its CPU per payment. The current p99 and CPU have little or no margin. The fourth
run missed both goals for an unknown reason: the host stole only 1.5 CPU seconds, and a script read the nodes' thread CPU times every 2 s.
[Earlier builds](payment-cost.md#third-round-32-cores) varied as much, from 90 to 143 ms and from 2.3 to 2.6 verifications.
A comparison on a third machine, with `--warmup-seconds 20 --seconds 10`, showed no regression, though all its runs missed the p99 goal. The
older commit 9a1dcc1 had a p99 of 128, 120 and 126 ms at 124, 115 and 116 µs, and 0e82990 had 209, 106 and 114 ms at 127, 109 and 111 µs. In the
first pair the virtual CPUs waited 24 and 74 s for the host's.

The latency is mostly spent in the zones: a cross-zone payment waits for a batch, verification (6 ms), commit (4 ms) and release (7 ms) in each
of two. [Call latency](first-release-call-latency.md) has the restart time.

### An idle cluster

A trace of 313 payments, all cross-zone, arrives at 20 a second at the two zones of `./nereid dev`. It runs once on the new cluster, and again
after 20 s at 2,000 a second.

    ./nereid bench --cluster .nereid/dev/cluster.json --shoppers 1000 --merchants 100 --trace cross-zone.csv

| p50, ms | `baseline`, on another day | Earlier builds | Commit f42122d | Goal |
| --- | --- | --- | --- | --- |
| New cluster | 21.6 | 7.8; 7.6; 7.3 | 8.4; 6.7; 7.0 | 8: met five times, **missed** once |
| New cluster, on a host with busy tenants | | 14.6; 11.3; 8.3 | Not run | 8: **missed** |
| After load | 9.1 | 6.1; 5.7; 6.4 | 6.0; 6.1; 6.9 | 8: met |

The earlier builds had the same latency optimizations. Their first 4 s on a new cluster had a p50 of 17 to 19 ms, while the JIT compilers
worked. Commit f42122d ran a newly generated trace with Poisson arrivals; its p99 was 41 to 46 ms on a new cluster, and 27 to 31 ms after load.

These runs had 32 cores. With two cores for each node, `nereid dev` lowers the JIT compilers' thresholds, and with 16 cores so does the load
generator. With the thresholds of a deployed node or a smaller machine, a new cluster **misses** the goal until traffic has compiled its code:
before the other changes in [the journal](idle-latency.md), it took 17 to 20 ms. The floor is about 1.8 ms, for four syncs, twelve
messages and ten signatures in sequence.

For a node with light traffic and two spare cores, add these to its `jvm.options`. They double the CPU time of its start, and lengthen the restart
of a replica with 260,000 channels from 2.1-3.2 s to 3.4-4.7 s.

    -XX:Tier0InvokeNotifyFreqLog=2 -XX:Tier3InvocationThreshold=8 -XX:Tier3MinInvocationThreshold=4 -XX:Tier3CompileThreshold=200
    -XX:Tier3InvokeNotifyFreqLog=3 -XX:Tier3DelayOn=1000 -XX:Tier4InvocationThreshold=24 -XX:Tier4MinInvocationThreshold=16
    -XX:Tier4CompileThreshold=1000 -XX:Tier4LoadFeedback=1000

### All 48 zones

    ./nereid bench --zones 48 --watchtowers 6 --shoppers 12000000 --merchants 400000 --rate 30000 --hot-rate 5000 \
        --warmup-seconds 100 --seconds 140

| Three runs: f42122d, then 588438a twice | | Goal |
| --- | --- | --- |
| p50, ms | 174; 150; 171 | |
| p99, ms | 293; 469; 412 | 250: **missed** |
| Server CPU a payment, µs | 712; 677; 683 | |
| A replica's mean resident memory, from the start to the end of the load, MiB | 410 to 412; 407 to 408; 404 to 407 | Flat: met |

The 151 processes and the generator keep about 25 of the cores busy, and the one disk takes 330 to 390 MB a second. Syncs then take 11 to 127 ms, and
a leader's timers run 6 to 18 ms late. A half-size copy on 16 cores, which halves the disk's load, had a p99 of 215 ms. [The journal](many-zones.md#one-machine)
has the profile and the attempts. A run lasts 4 minutes because 75 GB of free disk allow little more: funding takes 32 GB, and the load 7 GB a minute.

## Roofline

CPU per payment in a busy zone, with 70% of payments crossing zones. The floor is computed from unit costs. The measured column is thread CPU
time in a run of commit 41020f5 at 100,000 a second; [the journal](payment-cost.md) has profiles. Of f42122d, only the slow fourth
run above was sampled: 114 µs, with 45 on event loops, 41 on workers, 21 on the threads that write and sync, and 6 on the rest.

| Part | Floor | Floor, µs | Measured, µs |
| --- | --- | --- | --- |
| Signatures | 1.7 verifications at 8 µs in large batches | 14 | 27 on the replicas' workers, which also check link proofs |
| Hashing | About 11 hashes of 0.15 µs on each of 6 nodes | 10 | 52 with the next row, execution and codecs: the replicas' event loops 34, the watchtowers' 8, and their workers 10 |
| Network | About 6 KB encrypted, sent, received and decrypted, at 1 GB/s | 6 | |
| Disk | About 5 KB written and synced, at 1 GB/s | 5 | 12 on the threads that write and sync |
| Collectors, JIT compilers and the rest | None | 0 | 7 |
| Total | | 35 | 98 |

Each batch adds a fixed cost of several milliseconds over six processes, whatever its size. At 625 payments a second a zone, that is most of
the CPU. [Pacing](pacing.md) trades it against latency.

## Sizing

| Resource | Allow |
| --- | --- |
| Leader | 2 cores up to 5,000 payments a second, and 3 at 25,000. A new process compiles for its first two minutes and needs one more core |
| Follower | Half a core, and a leader's share in reserve |
| Replica memory | 512 MiB at 260,000 channels, and 1 GiB at the limit of 1,000,000. Overload does not grow the heap ([measurements](overload.md#a-long-overload)), whose default limit is 2 GiB |
| Replica disk | 1 GB. The log is truncated at each snapshot, so it does not grow with payments |
| Watchtower | 1 core for each 100,000 payments a second in busy zones, plus 0.15 for each zone; 1.5 GiB |
| Watchtower disk | 0.85 KB a payment at 25,000 a second a zone, and 1.2 KB at 625, on each of a zone's three. At 30,000 a second that is 6.6 to 9.5 TB a day in all; see [archiving](../docs/watchtower-storage.md) |
| Disk latency | Four syncs are on a cross-zone payment's path |
