# Many zones

## Problem

Two goals were missed with 48 zones. On one 32-core machine, 30,000 payments a second had a p99 of 593 ms against 250. On separate machines, a zone
had half of the capacity that it has in a network of six. The first explanation for both was that a link message carries only one or two payments.
That was a small part of either.

## One machine

### Where the CPU goes

48 zones with 1,000,000 accounts at 30,000 a second, while builds ran on the same machine:

| Process | Cores in all | Largest parts |
| --- | --- | --- |
| 48 leaders | 9.9 | Sockets, TLS and HTTP about 50%; signatures 12%; compiler 6%; syncs 6%; execution 3% |
| 96 followers | 5.9 | Syncs 21%; compiler 14%; decoding and execution 11%; status requests from clients that found the leader slow 8% |
| 6 watchtowers | 3.1 | Decoding, hashing and verifying 27%; log and index writes 12% |
| Generator | 2.6 | Signing 19%; checking receipts 22% |

No part is worth a fifth of the total. The machine also behaved as saturated with 17 to 20% of its time idle, so the latency came from run queues.

### Options

A half-size copy has the same load on each core: 24 zones of 260,000 channels and three watchtowers on 16 cores, at 15,000 a second. One run changed
a setting every 10 s. Repeats of one setting differ by up to 20 ms, so only the last row is a clear result.

| Setting | Mean time of a payment in its zone, ms | Of which one release | CPU of a leader, follower, watchtower, in ms a second |
| --- | --- | --- | --- |
| Unchanged | 74, 64, 81 | 22, 18, 23 | 250, 66, 590 |
| A fixed 30 ms between batches | 55, 109 | 9, 33 | 248, 60, 710 |
| 30 times the timers' lateness between batches, instead of 10 | 86, 98, 66 | 19, 20, 14 | 240, 56, 680 |
| That, and up to 20 ms between a client's requests | 67 | 15 | 240, 61, 690 |
| That, and outcomes written every 15 ms | 85 | 21 | 234, 67, 660 |
| That, and followers that apply their log every 300 ms | 70 | 19 | 242, 69, 800 |
| Instead, event loops that poll at most every 2 ms | 60 | 11 | 232, 59, 710 |
| `SCHED_BATCH`, so that a wake-up preempts nothing | 79 | 24 | 253, 67, 600 |
| **The watchtowers' event loops at a higher priority**, with 10 to 30 times the lateness | 54, 42, 48, 41, 46, 46 | 4 to 6 | 249, 58, 820 |

A watchtower's event loop served 24 zones and needed half a core, while the scheduler gave it the same share as a replica that needs a tenth. Its
timers ran 6 to 13 ms late, and a block passes through it three times. With priority that fell to 0.4 ms.

Raising a priority needs a privilege, so the local launcher lowers that of the replicas instead, from 12 zones on. The price is that other work on the
machine now takes CPU from the replicas first. A deployment never puts a watchtower on a host with its zones.

The wrong guesses were the ones aimed at CPU per message: fewer writes, fewer wake-ups and applying the log in bulk each saved at most 3%.

With priority, the half-size copy had a p99 of 215 ms, and the generator's share had grown to 2.7 of the 16 cores. Three changes to the SDK's gateway
were measured together, with 12 zones on 8 cores, one run each: spacing that grows with the cube of the open requests instead of their number,
verifying one or two receipts without a worker, and no search for another leader while this one answers.

| Gateway | Requests | Generator, µs a payment | Servers, µs | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 259,000 | 159 | 782 | 66 | 163 |
| After | 166,000 | 134 | 785 | 61 | 156 |

## Separate machines

### The busiest merchant

The default workload gives the busiest of 96,000 merchants 8% of all payments, whatever the number of zones. At 360,000 a second, its zone receives
over 30,000 and sends every batch to five other machines. Its commit took 46 ms and its release 170 ms, against 6 and 16 ms in another zone, with its
event loop 70% busy and its machine 40% idle. The tunnel's bandwidth is the suspect, and was not measured. At 480,000 a second that zone falls behind.
Payments to it then fill the windows of the clients of every zone, and about 330,000 a second become final in all.

The first comparison was also unfair in two ways. Six zones had half a watchtower machine each and 48 had a third, and the generators were saturated.

### Larger batches for more links

The pacer ended a batch at 280 signatures, however short of CPU the leader was. With 47 links, the peers' headers alone filled a third of that,
and each link message held under two transfers. The limit is now 24 signatures a link where that is more.

| Offered, busiest merchant | p99 with 280, ms | With 1,128 | With 1,128 and 2.5 times the interval for the rate |
| --- | --- | --- | --- |
| 360,000 a second; its Zipf share | 340, 375 | 342, 485 | 467, 492 |
| 420,000 a second; 1,000 a second | 270, 280 | 230, 246 | Not run |

Each figure is the median generator's, for one 10 s window of a run that alternated the settings. The first row shows only the busiest zone's growing
backlog. In the second, the larger limit was better for all 16 generators in the first pair of windows and for 14 in the second.

### Runs after these changes

An earlier series, with a third of a watchtower machine a zone at 12 to 48 zones and saturated generators, had these p99 figures in ms:

| Payments a second a zone | 6 zones | 12 | 24 | 48 |
| --- | --- | --- | --- | --- |
| 5,000 | 51 | 95 | 143 | 131 |
| 7,500 | 66 | 137 | 129 | 268 |
| 10,000 | 73 | 180 | 209 | Overloaded |
| 15,000 | 99 | Overloaded | Overloaded | Not run |

With machines in true proportion, commit f42122d was overloaded at 7,500 with 48 zones, and at 15,000 with 6. The 6-zone runs shared their machines with a
large file copy. Since both were worse than before, the old and new builds then alternated on one set of new machines with 6 zones. These are each run's two generators' p99, in ms; balances were not read back.

| Payments a second a zone | 9a1dcc1 | 588438a | Old client, new servers | New client, old servers |
| --- | --- | --- | --- | --- |
| 7,500 | 93/104 | 75/79 | | |
| 15,000 | 205/230, 169/197, 163/188 | 1,024/1,452, 200/306, 291/318, 200/213, 1,845/362 | 215/226, 198/227 | 177/219, 231/252 |

So the hosts explain most of the difference, but near saturation the new build was no better and twice much worse. In both of those runs one generator used a quarter more CPU
than usual. Verifying receipts on the event loop of a JVM that has run for 6 s is a suspect, and was not tested. The two builds were not compared at 48 zones.

Without skew, 48 zones at 12,000 each overloaded the zones of two generators, and one zone's clients saw no outcome for 5.1 s although no leader changed. That stall was not explained.

## What remains on one machine

At full size, all these changes together brought the p99 from 593 ms on 30 cores to 293, 469 and 412 on 32. In a fourth run, with settings changed every 9 s, the mean sync time moved between 11 and 127 ms whatever
the setting, including fewer snapshots, and the latency followed it. The disk took 330 to 390 MB a second. By estimate, snapshots and the logs' zero padding are over half of that. Reusing log segments
instead of padding new ones is the next thing to try.
