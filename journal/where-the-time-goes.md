# Where the time goes

The main job at full size: 30,000 wallet payments a second, a sixth of them to one merchant, with 48 zones, 12.4 million channels and 400,000 listening merchants.
Every measurement here was run by a model, on shared virtual machines whose speed varies by up to a factor of 2. Their traffic passes through user-space tunnels that use the machines' own cores.

## The limit

| Resource | Count | Least |
| --- | --- | --- |
| Time of a cross-zone payment | 7 round trips of 2.3 ms (wallet, gateway, two commits, two releases, link), and 4 syncs of 0.5 ms, in sequence | 18 ms |
| Time of a read | 3 round trips (wallet, gateway, watchtowers' confirmation) | 7 ms |
| Server CPU a payment | 35 µs of signatures, hashes and I/O behind the gateways, and 210 µs for a handshake, its system calls and JSON | 245 µs, or 7 cores |

The **reference** is a skeleton with only the protocol's messages, syncs and signatures, without the hop to the wallet. On such machines it had a p50 of 22 to 29 ms, and a p99 of 37, 47, 41, 37 and 69 ms in five runs.

## Release 38d83f2c

Nine zone servers, 3 watchtowers and 16 gateway machines had 4 cores each, and 16 generators 6. Each row is one run. The wallets were an independent client, whose latencies omit the hot merchant and up to 3 of 32 reports.

| Offered a second | Final | p50; p90; p99, ms | Mean verify; commit; release, ms | Server cores |
| --- | --- | --- | --- | --- |
| 2,000 | All | 29; 42; 60 | 0.3; 2.7; 5.8 | 14 |
| 15,000 | All | 100; 273; 2,560 | 3.3; 7.2; 16.1 | 37, or 2,430 µs a payment |
| 30,000 | 20,600 a second; 26% missed | 3,500; miss; miss | 4.6; 10.3; 26.5 | 57 |

| The median machine at 15,000 a second, cores | Product | Tunnel and kernel | Other tenants | Idle | Threads waiting for a core | Disk busy | Packets a second | µs a payment |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Zone server | 1.04 | 0.91 | 0.30 | 1.6 | 0.45 | 15% | 17,000 | 640 |
| Watchtower | 2.20 | 0.60 | 0.06 | 0.9 | 1.98 | 19% | 6,000 | 430 |
| Gateway | 1.26 | 1.12 | 0.25 | 1.2 | 1.08 | | 31,000 | 1,355 |
| Generator | 1.86 | 0.84 | 1.01 | 2.1 | 2.35 | | 24,000 | |

- The watchtowers spent 47% of their CPU on history pages, and their collectors stopped them for 7 to 8% of the time. Every payment passes them twice.
- At 30,000 a second, retries turned 6,000 history reads a second into 16,500 dropped ones.
- The last payments were the busiest merchants'. The server that led their zone had a mean of 150 ms against 68 to 92, and answered `overloaded` 82 times a second.
- A leader's collector paused for 12 to 18 ms about once a second, and each zone's title tree took 6.2 ms of its loop every 2 s.

## The question for the next runs

Does the group pipeline hold 30,000 a second, and which stage or machine stands between it and the limit? One 32-core machine cannot answer that: the load needs about 60 cores, and loopback has neither the cost of a packet nor a round trip.

## Runs during the redesign

These have 9 watchtowers, 17 generators of 6 cores with 32 shards of `nereid bench`, and 40 to 60 measured seconds. Each row is one run. Every receipt and balance was right in each.

| Commit; hosts | Offered | Final | p50; p99, ms | CPU of gateways; zones; watchtowers; generator, µs | What it showed |
| --- | --- | --- | --- | --- | --- |
| 251f090a; a signature check took 30 to 41 µs | 30,000 | 99.3% | 162; 37,700 | 849; 394; 228; 1,868 | One gateway machine lost 1.9 cores to other tenants and still got a sixteenth of the visits, whose connections took up to 16 s. The hot merchant's stream fell 27 s behind. Gateways answered 9,700 history reads a second with 503, because a query overtook the release notice on the acceptor's new connection |
| The same | 15,000 | All | 60; 3,350 | 1,240; 588; 367; 2,375 | The same tail, from machines that lost 1.7 to 1.9 cores |
| The same, with CUBIC instead of BBR | 15,000 | All | 42; 158 | 1,289; 606; 464; 2,395 | No conclusion about the algorithm: no gateway lost over 0.7 cores in this run |
| 049f24a3; 38 to 45 µs, and the reference had a p50 of 52 and a p99 of 125 ms | 30,000 | 95.9% | 2,910; miss | 1,100; 517; 283; 2,304 | **The cure for the slow gateway made a collapse.** Wallets now asked a second gateway after 150 ms, and lagging gateways reset new connections. With all of them saturated, they reset 19,000 a second, and each machine carried 55,000 packets a second |
| The same | 18,000 | 96.4% | 132; miss | 1,088; 670; 342; 2,613 | The hedge fired on a sixth of the visits, since it timed the first answer, which includes the zone. One generator fell 19 s behind for good, and its payments expired |
| 70559f56, with 32 generators; 50 µs, and the reference had a p99 of 140 ms | 30,000 | All | 207; 2,860 | 812; 422; 225; 1,941 | The hedge now times only the handshake, and resets have a budget. Two servers of one triple lost 2 cores each, so the third led most of its groups, and every commit still needed a slow follower. One replica handed over twice in 30 s |

A visit needs 12 packets at its gateway. A capture showed 2.7 more for delayed acknowledgements of answers that took over 40 ms, 2 for the merchant's credit and about 3 to and from the other nodes.

## Commit b3603db9

Nine zone servers, 9 watchtowers and 16 gateway machines (two processes each) had 4 cores, the ledger 2, and 32 generators 6. Three runs of 180 s followed each other on one network, each after 60 s of warm-up.
A signature check took 50 to 63 µs, against 30 on the fastest hosts above. The reference ran on the same machines just afterwards: a p50 of 28 to 30 ms, and a p99 of 51, 55, 79, 71 and 49 ms, whose median is **55 ms**.
Every receipt and balance was right in each run.

| Run | Final, of 5.4 million | p50; p99; p99.9, ms | Hot merchant's p50; p99 | CPU of gateways; zones; watchtowers, µs | Generator, µs |
| --- | --- | --- | --- | --- | --- |
| **The limit** | | 18 | | 245 in all | |
| 1, on a new network | 99.6% | 1,262; miss; miss | 3,097; 16,769 | 733 for 27 of 32 processes; 437; 266 | 2,493 |
| 2 | All | 142; 543; 874 | 154; 536 | 815; 445; 308 | 2,057 |
| 3 | All | 181; 711; 1,014 | 246; 818 | 812; 431; 312 | 2,038 |

The better run took 8 times the limit at the median, and its p99 was 10 times the reference's. The rest of this section describes it.

| Stage of the payer's wait, ms | Limit | p50 | p99 | Mean | Mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- |
| The generator's lateness | 0 | 0.2 | 15 | 1.1 | 3 |
| A connection that was not ready | 0 | 0 | 71 | 2.4 | 107 |
| Between wallet and gateway | 2.3 | 14.5 | 151 | 24.7 | 107 |
| The gateway, and its round trip to the leader | 2.3 | 23.2 | 198 | 35.9 | 166 |
| Waiting for a round | 0 | 6.1 | 36 | 7.1 | 25 |
| Verify | 0 | 2.2 | 38 | 5.0 | 26 |
| Commit | 2.8 | 8.9 | 56 | 11.9 | 39 |
| Release | 2.8 | 13.2 | 61 | 16.4 | 43 |
| The recipient's zone, and the link | 7.9 | 42.0 | 220 | 47.6 | 135 |
| Signing and the receipt's verification | 0.1 | 0.4 | 12 | 1.1 | 2 |

| The median machine, cores | Product | Tunnel and kernel | Other tenants (worst machine) | Idle | Threads waiting for a core | Disk busy | Packets a second | Round trip, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Zone server | 1.49; its leader's loop 0.71 | 0.89 | 0.30 (0.46) | 1.25 | 0.73 | 16% | 12,300 | 2.4 |
| Watchtower | 0.85; its acceptor 0.25 | 0.65 | 0.45 (1.79) | 1.93 | 0.32 | 22% | 2,000 | 2.0 |
| Gateway | 1.56 | 1.30 | 0.34 (0.88) | 0.80 | **2.05** | | **40,700** | **5.8**; 20 at the worst |
| Generator, 6 cores | 1.54 | 1.23 | 0.54 (2.70) | 2.69 | 0.53 | | 17,300 | 2.3 |

The servers wrote about 14 KB a payment, counted as the median machine's rate times nine: 5.6 on zone servers and 8.3 on watchtowers. Of 3,419 safepoints on those 18 machines, 182 took over 2 ms, and the longest 140 ms.
That includes the wait for every thread to reach the safepoint, which a descheduled core prolongs.

**Why it is slow, and why the last were last**

1. **The gateway machines are 80% busy**, and 93% on the slowest hosts. Their two stages and late connections are 63 of the mean 153 ms, and 380 of the slowest 1%'s 653 ms. The tunnel is among the threads that wait for a core, so even a bare TCP connect takes 6 to 20 ms there.
   A visit costs 815 µs in the process and about 700 in the tunnel, for 22 packets.
2. **That leaves no margin.** Run 1 ended its warm-up with a backlog, and took 130 s to clear it. Meanwhile each gateway machine carried 66,000 packets a second, which is beyond the tunnel's capacity, and each generator retransmitted 4,900 a second.
   The gateways' pacing counts their own loops' time, so it does not see a saturated tunnel. Cold compilers may have started it; that was not separated.
3. **A leader's loop is 71% busy**, and everything that a round waits for returns through it. Commit and release take 3 to 5 times their limits on machines with idle cores. The mean time in a server's zones ranged from 66 to 125 ms, and was longest where stolen time or load was high.
4. Watchtowers' CPU rose from 266 to 312 µs over the three runs as the history grew, mostly on history's blocking threads.

**Next, in the order of that evidence:** fewer packets and less CPU for each visit; admission that sees the machine's and not only the loop's saturation; moving the gateways' calls and the receipts off the leader's loop; references in place of repeated headers and proofs in the block log.

## Commit de0f602c

This has the [client loop](client-loop.md), the [packed block log](block-log.md), admission of the newest connection first, and JSON without Jackson. The machines are as above, with three copies of the ledger.
The reference ran on them afterwards: a p50 of 30 to 38 ms, and a p99 of 76, 72, 100, 91 and 93 ms, whose median is **91 ms**. So these hosts were noisier than b3603db9's. Every receipt and balance was right in each run.

| Run | Expired, of 5.4 million | p50; p99; p99.9, ms | Payers' p50; p99 | Hot merchant's p50; p99 | CPU of gateways; zones; watchtowers, µs | Generator, µs | Zones'; watchtowers' KB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **The limit** | | 18 | | | 245 in all | | |
| 1, on a new network | 1 | 104; 14,287; 18,629 | 84; 462 | 227; 18,252 | 726; 425; 283 | 1,643 | 5.1; 5.4 |
| 2 | 1 | 111; 628; 2,816 | 91; 495 | 196; 747 | 726; 417; 335 | 1,664 | 5.2; 5.3 |
| 3 | 3 | 87; 666; 1,954 | 70; 461 | 144; 1,227 | 728; 403; 390 | 1,681 | 6.1; 6.2 |

The median fell from 8 times the limit to 5 or 6, and a new network no longer stays overloaded. **The p99 did not improve.** The p99.9 and the history reads' p99 are worse, since a gateway that paces now resets connections and refuses pages, and clients back off.
The rest of this section describes run 2.

| Stage of the payer's wait, ms | Limit | p50 | p99 | Mean | Mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- |
| The generator's lateness | 0 | 0.2 | 30 | 2.0 | 39 |
| A connection that was not ready | 0 | 0 | 140 | 11.2 | **981** |
| Between wallet and gateway | 2.3 | 12.0 | 122 | 20.5 | 86 |
| The gateway, and its round trip to the leader | 2.3 | 13.1 | 118 | 21.0 | 58 |
| Waiting for a round | 0 | 5.3 | 32 | 6.1 | 13 |
| Verify | 0 | 1.3 | 33 | 3.2 | 10 |
| Commit | 2.8 | 6.7 | 46 | 9.1 | 16 |
| Release | 2.8 | 9.8 | 69 | 14.0 | 24 |
| The recipient's zone, and the link | 7.9 | 27.5 | 198 | 33.7 | 63 |
| Signing and the receipt's verification | 0.1 | 0.4 | 20 | 1.4 | 15 |

| The median machine, cores | Product | Tunnel and kernel | Other tenants (worst machine) | Idle | Threads waiting for a core | Disk busy | Packets a second | Round trip, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Zone server | 1.44; its busiest loop 0.40 | 0.74 | 0.65 (1.81) | 1.17 | **1.60** | 22% | 8,800 | 2.9 |
| Watchtower | 1.16; its acceptor 0.30 | 0.76 | 0.32 (2.05) | 1.76 | 0.80 | 27% | 2,300 | 2.4 |
| Gateway | 1.33 | 1.17 | 0.55 (1.96) | 0.95 | **1.31** | | 35,900 | **5.0**; 20 at the worst |
| Generator, 6 cores | 1.22 | 1.05 | 0.66 (3.84) | 3.07 | 0.17 | | 16,100 | 2.1; 20 at the worst |

The tunnel's column is what the other medians leave. Of 1,609 safepoints on servers and watchtowers, 188 took over 2 ms, and the longest 53 ms.

**Why the last were last**

1. **They waited for a connection.** Gateways reset 1,500 connections a second, and a visit that meets several resets misses its scheduled send. The five expired payments are probably of this kind; they were not traced.
2. **The busiest merchant verifies 50 to 130 ms after its payers** at the median, although its credit leaves the leader first. In run 1 it fell 18 s behind for 45 s. Its gateway and its generator were not separated.
3. **Machines with an idle core still have 1.3 to 1.6 threads waiting for one**, and a bare round trip has a p99 of 17 to 28 ms. The second loop relieved the leader's, but barely lowered a server's total.
4. **Watchtowers' CPU grows with the history**, by 50 µs in each run and mostly on history's blocking threads. One of them reached 4 GiB in run 3.

At a third of this size on quiet hosts, the same load for each machine gave a p50 of 40 to 55 ms in single runs. So much of the rest probably comes from the slowest of 34 machines, and from 32 gateways and 9 groups that all talk to each other.

**A worse run on the way.** Commit 41cb8430 paced connections by the gateway's queueing delay. With 3 million shoppers, on hosts whose reference had a p99 of 224 ms, 91% of the payments became final in 31 of the 32 shards' reports, with a median of 1.5 s. That pacing is deleted.

**Sites 10, 20 and 30 ms apart**, one run of 60 s: all final, with a p50 of 170 and a p99 of 956 ms. A commit and a release took 23 ms each. Elections were not counted.

**One 32-core machine**, at 10,000 wallet payments a second with 48 zones, 2 million shoppers and 100,000 merchants. The commits alternated, and other tenants disturbed the first pair. Neither sustains the rate: the generator dropped the rest.

| Commit | Final | p50, ms | Servers, µs | Generator, µs | Written, KB |
| --- | --- | --- | --- | --- | --- |
| 38d83f2c | 34%; 69%; 70% | A miss; 771; 783 | 3,099; 1,989; 1,966 | 2,680; 2,004; 2,000 | 17.4; 16.6; 17.8 |
| de0f602c | 62%; 78%; 81% | 933; 396; 405 | 2,050; 1,743; 1,680 | 1,955; 1,755; 1,714 | 11.0; 10.2; 10.6 |

b3603db9 had completed 83 to 93% on another day's machine, against 71 to 76% for 38d83f2c, so this row has not improved since. Here about 100,000 visits of each run tried a second gateway, which only adds load when all share the cores.

**Next, in the order of that evidence:** a refused connection that costs the visit less, or gateways with more margin; the busiest merchant's stream; less CPU and fewer threads on zone servers; the history's growing cost.

## After the changes to admission, streams and history

The questions for separate machines: does the tail at full size go once gateways stop refusing work that they can do, and merchants get binary frames? Which machine limits a lost site, a launch, twice the peak and batching clients?

### Commit 1008810f

The machines are as above, and zone 0 has a group of its own. The reference ran on them afterwards: a p50 of 36 to 50 ms, and a p99 of 235, 137, 124, 138 and 122 ms, whose median is **137 ms**. One of its 20 generator reports was unreadable.
These are the noisiest hosts of a three-run table here. Every payment became final, and every receipt and balance was right.

| Run | p50; p99; p99.9, ms | Hot merchant's p50; p99 | CPU of gateways; zones; watchtowers, µs | Generator, µs | Zones'; watchtowers' KB | Stolen from the median server, cores |
| --- | --- | --- | --- | --- | --- | --- |
| **The limit** | 18 | | 245 in all | | | |
| 1, on a new network | 59; 168; 256 | 66; 188 | 727; 422; 290 | 1,524 | 5.5; 6.5 | 0.16 |
| 2 | 94; 409; 1,107 | 95; 403 | 755; 419; 296 | 1,604 | 5.8; 6.2 | 0.67 |
| 3 | 81; 278; 678 | 97; 414 | 725; 414; 315 | 1,554 | 5.6; 6.4 | 0.26 |

The p99 is 1.2, 3.0 and 2.0 times the reference's, where de0f602c's was 7 times or more. **CPU a payment did not fall**, except that the watchtowers' now grows more slowly. The gateways' is scaled from 28, 30 and 31 of 32 processes.
In run 2 one zone stalled for 4.0 s, which was not traced, and the slowest payment of each run took 9 to 16 s. Leaders handed over for slowness three times. The rest describes run 3, the middle one.

| Stage of the payer's wait, ms | Limit | p50 | p99 | Mean | Mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- |
| The generator's lateness | 0 | 0.2 | 17 | 1.1 | 9 |
| A connection that was not ready | 0 | 0 | 4 | 0.6 | 38 |
| Between wallet and gateway | 2.3 | 7.5 | 53 | 10.6 | 24 |
| The gateway, and its round trip to the leader | 2.3 | 9.6 | 50 | 12.2 | 36 |
| Waiting for a round | 0 | 5.0 | 22 | 5.6 | 14 |
| Verify | 0 | 1.3 | 23 | 2.9 | 14 |
| Commit | 2.8 | 6.1 | 37 | 8.3 | 25 |
| Release | 2.8 | 9.2 | 46 | 11.9 | 29 |
| The recipient's zone, and the link | 7.9 | 27.5 | 154 | 31.7 | **137** |
| Signing and the receipt's verification | 0.1 | 0.4 | 12 | 1.0 | 5 |

| The median machine, cores | Product | Tunnel and kernel | Other tenants (worst machine) | Idle | Threads waiting for a core (worst) | Disk busy | Packets a second | Round trip, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Zone server | 1.39 | 0.96 | 0.26 (1.31) | 1.39 | 1.07 (**3.93**) | 18% | 10,400 | 2.6 |
| Watchtower | 1.01 | 0.22 | 0.49 (1.45) | 2.28 | 0.34 (1.08) | 22% | 2,300 | 2.3 |
| Gateway | 1.38 | 1.30 | 0.30 (1.21) | 1.02 | 1.16 (1.25) | | 36,900 | 4.1 |
| Generator, 6 cores | 1.23 | 0.89 | 0.86 (3.37) | 3.02 | 0.18 (2.11) | | 15,700 | 2.7 |

The tunnel's column is what the other medians leave. Of 1,745 safepoints on servers and watchtowers, 103 took over 2 ms, and the longest 45 ms.

**Why the last were last.** No stage stands out any more at the median: each takes 2 to 4 times its limit. The slowest 1% wait for the recipient's zone, probably on the server that has lost the most to other tenants.
A leader's loop is 45 to 60% busy at 3,300 payments a second, so a host that takes a third of the machine saturates it.

| Change | Its own effect |
| --- | --- |
| [Admission without a pacer](gateway-overload.md#admission-by-iterations-and-by-the-peers-load), with [fewer hedges](slow-gateways.md#hedging-only-without-a-sign-of-life); not timed apart | The slowest 1% wait 8 to 144 ms for a connection, against 981. History's p99 fell from 28 s to under 0.3 s, and nothing expires |
| [Credits as binary frames](hot-merchant.md#the-merchants-stream) | No gain at a third of this size. Here the hot merchant is at most 9 ms behind its payers at the median, against 50 to 130, which the gateways' change may explain as well |
| [A cache of states](history-pages.md) | Watchtowers' CPU rose by 25 µs over three runs, against 107. They write 1 KB more |
| [Work off the leader's loop](one-zone.md) | None in this job |
| A group for the hot zone | Without it, c67d5d4a had a p50 and p99 of 51 and 994 ms on a new network, and 57 and 235 later. Its hot merchant's median was 1.7 to 2.3 times the overall one, against 1.0 to 1.2 here. The hosts differed |
| Nice -10 for the loops, or only the leader's | None that is clear. In nine alternating periods of one run, a second's median p99 was 279, 174 and 153 ms without; 259, 141 and 160 for all loops; and 160, 148 and 157 for the leader's |

The scheduler's own settings cannot be read on these machines, so its search for an idle core was not examined.

### Other loads

| Load, one run each | Result | What stands in the way |
| --- | --- | --- |
| Batching, 100,000 a second (58ceabe5) | All final; a p50 of 77 and a p99 of 478 ms; 150 µs of zone servers | |
| Batching, 250,000 a second | About 140,000 became final in the last two seconds before my script stopped the servers by mistake, so no balance was read | The servers had 0.5 idle cores. The target needs 75 µs a payment |
| An hour of 30,000 a second on one triple, archiving to five machines | **Stopped after 10 minutes**, since the disks would have filled. The logs had grown by 18.8 GB, and 3.2 to 4.3 GB were trimmed, in about half of that time | Two threads archive, and each waits for its uploads and their checks in turn. Three triples would each have a third of the load, which was not run |
| 60,000 wallet payments a second | Not run | Two thirds of the servers were overloaded by 30,000 when [a site was lost](lost-site.md#on-separate-machines) |
| TigerBeetle 6f8e6b5, three replicas, 215,000 Zipf accounts | 200,000, 158,000 and 110,000 a second in batches of 8,189; 43,000 in batches of 300, with a p99 of 101 ms | It is closed loop, and ran on three of the batching run's servers just afterwards |

## The round's last runs

The questions for separate machines: what are the slowest payments and the stall waiting for? Why is a site's return worse than its loss? Which machines saturate at 60,000 wallet payments a second? Does archiving keep up for an hour on three triples, and the feed at the peak?

### Commit d1e386f0

One run of 120 s traced the tail. Its hosts were noisy: the median watchtower lost 1.1 cores. The p50 was 120 ms and the p99 1,033 ms, and 16 of 3.6 million payments expired.

- **The slowest payments waited for a connection.** Gateways passed 9,800 connections a second on, and those that had lost 1.2 to 1.7 cores 30 to 70% of theirs. After five such closes the SDK took each further one for an overload, and [backed off for seconds](bugs/bug-deflections-count-as-overload.md).
- **The stall of 4 s came again, and the guess of a stalled zone was wrong.** It is measured in one shard's wallets, and includes their connections. No slow payment that a leader logged took over 1.4 s.
- Signatures were 39% of a zone server's Java samples, and the rest of that profile was flat. So were the [gateway's](visit-cost.md) and the [watchtower's](watchtower-cost.md).

### Commit 3f058115

The machines are as above, and zone 0 has a group of its own. The reference ran on them afterwards: a p50 of 31 to 35 ms, and a p99 of 64, 65, 63, 61 and 65 ms, whose median is **64 ms**.
Every payment became final, and every receipt and balance was right. Later commits changed no server's path of a plain payment, but [restored a larger heap target](one-zone.md#the-heaps-target) at high allocation rates.

| Run | p50; p99; p99.9; slowest, ms | Hot merchant's p50; p99 | CPU of gateways; zones; watchtowers, µs | Generator, µs | Zones'; watchtowers' KB |
| --- | --- | --- | --- | --- | --- |
| **The limit** | 18 | | 245 in all | | |
| 1, on a new network | 70; 505; 2,146; 5,456 | 70; 427 | 708; 439; 257 | 1,507 | 5.0; 6.5 |
| 2 | 65; 383; 627; 1,303 | 55; 324 | 688; 424; 263 | 1,549 | 6.7; 6.5 |
| 3 | 58; 282; 670; 2,171 | 53; 206 | 675; 423; 287 | 1,534 | 6.0; 6.8 |

The median is 3.2 to 3.9 times the limit. **The p99 is 4.4 to 7.9 times the reference's, which is worse than 1008810f's 1.2 to 3.0.** The reference has no wallets' gateways and never moves a leader, and both of those made this tail.
During run 2, I scraped one gateway three times, and logged another's compilations. Of 15,037 safepoints on servers and watchtowers, 419 took over 2 ms, and the longest 130 ms.

| Stage of the payer's wait, ms | Limit | Run 2: p50 | p99 | Mean of the slowest 1% | Run 3: p50 | p99 | Mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The generator's lateness | 0 | 0.1 | 5 | 2 | 0.1 | 5 | 4 |
| A connection that was not ready | 0 | 0 | 1 | 9 | 0 | 1 | **87** |
| Between wallet and gateway | 2.3 | 6.2 | 58 | 25 | 5.2 | 61 | **107** |
| The gateway, and its round trip to the leader | 2.3 | 9.3 | 86 | 65 | 7.6 | 63 | **103** |
| Waiting for a round | 0 | 4.7 | 39 | 38 | 4.4 | 18 | 8 |
| Verify | 0 | 1.2 | 39 | 31 | 1.1 | 17 | 6 |
| Commit | 2.8 | 5.4 | 58 | 56 | 4.9 | 25 | 11 |
| Release | 2.8 | 6.1 | 61 | 58 | 5.7 | 31 | 14 |
| The recipient's zone, and the link | 7.9 | 18.6 | 196 | **188** | 17.3 | 91 | 45 |
| Signing and the receipt's verification | 0.1 | 0.3 | 4 | 2 | 0.3 | 3 | 1 |

| Run 3: the median machine, cores | Product | Tunnel and kernel | Other tenants (worst machine) | Idle | Threads waiting for a core (worst) | Disk busy | Tunnel's packets a second | Round trip, ms (worst) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Zone server | 1.44 | 1.00 | 0.08 (0.79) | 1.48 | 0.92 (3.92) | 20% | 10,100 | 2.2 (3.5) |
| Watchtower | 0.84 | 0.55 | 0.06 (0.53) | 2.55 | 0.16 (0.80) | 19% | 2,400 | 1.8 (3.2) |
| Gateway | 1.38 | 1.46 | 0.15 (**2.39**) | 1.01 | 1.15 (1.41) | | 24,300 | 3.4 (**46**) |
| Generator, 6 cores | 1.17 | 1.03 | 0.14 (1.76) | 3.66 | 0.08 (0.36) | | 11,800 | 2.0 (4.4) |

The tunnel's column is what the other medians leave.

**Why the last were last**

1. **In all three runs, one server led two groups.** A server that had lost 1.3 cores handed its group over, got it back a minute later, and handed it over again after 0.6 s. That second handover starts a [backoff](slow-servers.md) of 8 minutes.
   The successor had 0.4 idle cores and 5 waiting threads, and logged most of the slow payments. The slow server lost under 0.5 cores in run 2. It got the group back after that run, and handed it over again in the next warm-up. The first return and the second handover also cost a p99 of 3.7 s for one second.
2. **In run 3 that successor kept up better, and the slowest 1% were at the gateways.** Two machines had lost 2 cores or more. They pass on at most 80% of their connections, and keep their merchants' streams.
3. **Run 1 had spikes of 0.8 to 3.6 s at its seconds 1, 61 and 121**, when the benchmark and my sampler read `/metrics`. The later runs had none. The guess is that a gateway's first scrapes deoptimize its hot code; in run 2 a scrape deoptimized two small methods. That is unproved.

| Change | Its own effect |
| --- | --- |
| [Fifteen closes before a backoff](slow-gateways.md#many-closes-in-a-row) | The slowest payment took 1.3 to 5.5 s, against 9 to 16 s, with as many deflections. The hosts differed |
| [A paced catch-up](catch-up.md), [an earlier handback and hedged pulls](lost-site.md#the-replicas-part) | They act only after a fault, and [were not timed apart](lost-site.md#after-the-paced-catch-up) at this size |
| [A class archive for ZGC](gateway-overload.md#what-prolongs-a-restart) | None that shows: a restart at the peak still took over 90 s |
| Cheaper hashing of compact pages | About 1% of the watchtowers' CPU by its own benchmark. Their fall from 290 to 257 µs is within the hosts' variation |

| Other load, one run each | Result | What stands in the way |
| --- | --- | --- |
| 60,000 wallet payments a second, with 33 gateway machines | 346 of 3.6 million expired; a p50 of 135 ms and a p99 of 5.8 s; 691, 301 and 197 µs | The median zone server had 0.9 idle cores and 2.6 waiting threads, and the worst 5.1. The slowest 1% retried for 7.7 s, most of them after `overloaded` |
| Launch day | All final; a p99 of 752 ms for first payments and 570 for the others | One group's zones had a p99 of 1.3 to 2.4 s |
| Every node restarts | No payment for 25 s, 3,000 a second after 40 s, and 30,000 after 66 s | [Cold code on the gateways](gateway-overload.md#what-prolongs-a-restart), as measured on one machine |
| Batching, 100,000 a second (15351445) | 99.6% final, with a p99 of 27 s | The busiest zone's group had moved to another group's server |
| Batching, 250,000 a second | 80% final, and at most 175,000 in a second | 178 µs of zone servers a payment, where the target needs 75 |
| An hour of batches, archiving on three triples (861d0b95) | All 108 million final; the minutes' p99 was 55 to 457 ms | The best minutes were among those with archiving, so it is not the cause. Leaders handed over for slowness nine times |
| The feed beside 30,000 batched payments a second | No gap or duplicate across a kill; a lag of 0.3 s, and 10 s after the kill | The payments' p99 was 256 ms on a new network, and was not compared with a run without the reader |

**What stands in the way of 50 ms.** The reference itself needs 64 ms on these hosts. The product costs 1,390 µs a payment, 5.7 times the limit, and no profile has a large item left but signatures and handshakes.
At that cost a zone server's machine is 63% busy and a gateway's 75%, so one that loses a core, or takes over a group, queues. Spare cores, or groups half as large that fail over to two servers, would remove the first cause above. Neither was measured.
