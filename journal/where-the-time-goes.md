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

A visit needs 12 packets at its gateway. A capture showed 2.7 more for delayed acknowledgements of answers that took over 40 ms, 2 for the merchant's credit and about 3 to and from the other nodes.
