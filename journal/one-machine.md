# Wallets on one machine

**Problem.** One 32-core machine should carry 10,000 wallet payments a second, with 48 zones and 100,000 merchants, at a p99 of 50 ms and 1,300 µs of server CPU. Only 62 to 81% became final,
since the servers took 1,700 µs and the generator 1,750, which is more than the machine has.

## The layout

Each row is one model-run run with 200,000 shoppers, 30 s of warm-up and 15 s of load, on one idle machine. A limit of 20,000 descriptors makes for eight gateways and six processes of merchants.

| Layout | Final | p50; p99, ms | Zones; watchtowers; gateways, µs | Generator, µs |
| --- | --- | --- | --- | --- |
| Nine zone servers, as for separate machines | 72% | 644; a miss | 888; 302; 794 | 1,696 |
| **Three** | All | 90; 258 | 422; 275; 669 | 1,314 |
| Three. The busiest merchants share one process, and the generator does not compile eagerly | All | 128; 478 | 410; 259; 651 | 1,304 |
| The same, with only C1 in the other merchants' processes, and busier loops | All | 75; 222 | 446; 285; 641 | 1,284 |
| As the third, but each node sees four processors, so that a gateway has one loop | 86% | 84; a miss | 538; 354; 769 | 1,625 |

Only the number of servers clearly matters: nine groups run three times the rounds for the same payments. So `bench` gives wallets three servers for each 12,000 payments a second. The generator's variants were dropped.
A gateway with one loop was only half busy by its CPU time. It counted its waits for a core as saturation, and refused visits.

## Collectors and priorities

Six more runs tried 13 and 16 loops for the visits, a lower priority for them, Shenandoah with huge pages in the generator or in the nodes, and a larger heap. **Their latencies are void**: the host withheld 4 to 8 cores on average, and no run sustained the rate.
One count survived. The generator's collector took 0.8 to 2.0 cores with a soft limit of 2 GB, and at most 0.1 with 6 GB, so the limit now grows with the rate of visits.
Those runs also show a cost: with every gateway short of CPU, 70,000 to 140,000 connections were refused and tried again, for about 400,000 offered visits.

## Result

Commit 27f701a5 alternated with 38d83f2c, three times each, with 2 million shoppers and 40 s of warm-up ([figures](../docs/performance.md#10000-wallets-a-second)). Every payment became final, against 71 to 76%, at a p99 of 154 to 234 ms.
Gateways took 690 µs, zone servers 435 and watchtowers 275. At most 82 visits of a run hedged, but gateways turned 47,000 to 76,000 connections away, of about 570,000 with the warm-up. On one machine that only adds load.

## What stands in the way

The generator's profile is flat. On four cores at 600 visits a second it takes 1,064 µs: about 250 for the TLS client, 280 for signatures at the payer and the merchant, 100 in the kernel, and no other part over 60. A full machine makes the same work a quarter dearer.
Sharing verified headers between visits would save perhaps 50 µs, and was rejected, since no phone could do that.

With the servers, that is 27 of 32 cores. A payment wakes about twenty threads in turn, and each may wait for a core. The same machine has a p99 of 42 ms at 22,000 batched payments a second, with 21 cores idle.
