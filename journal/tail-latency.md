# Tail latency on separate machines

## Problem

With 48 zones at 30,000 payments a second, p50 was 30 ms and p99 97 ms, and the hot zone stalled for 1.55 s when its leader's machine failed.
The goals are 50 ms and 1 s. The first explanation was contended hosts and leaders that shared them. It was mostly wrong.

A cheaper copy has the same load on each machine: 12 zones of 260,000 channels on 12 machines of 5 cores, 4 watchtowers, 11,250 payments a
second with 5,000 to one merchant. Each machine also logged its safepoints, and sampled its timer lateness, sync time, round trip and stolen
time. The p99 of each second showed a floor near 40 ms with spikes of 130 to 220 ms. The machines' own delays stayed below 40 ms, but a third of
the replicas had a collector pause of 100 to 150 ms within one window of 40 s.

## Causes

| Cause | Evidence |
| --- | --- |
| A snapshot marked every channel page copy-on-write. Payments are spread over all pages, so the whole 54 MB table was cloned into the young generation within a second, and the collector then copied it again | The long pauses were those in which the heap after collection rose from 113 to about 165 MB |
| The heap shrank after each marking cycle and grew again. A first touch of memory is slow in these virtual machines, and it happened inside pauses | The same pauses raised the committed size from about 190 to 240 MB |
| The small heap was always above the marking threshold | A remark pause of 7 to 18 ms every 8 s |
| A pause of 100 ms raises the [leader timeout](overload.md) to 800 ms, and one of 190 ms to 1.5 s | Inferred for the 1.55 s stall, which was not logged. With short pauses the timeout stayed at 400 ms |

## Changes

1. **A snapshot saves single rows.** The table writes in place, after it has given the old row to each open snapshot. A reader copies one page
   and restores its saved rows. Pages never move, and a snapshot's cost follows the payments made while it is open. The price is that a snapshot
   must be closed. Weak references would have avoided that, but an old-generation snapshot would have grown until the next marking cycle.
2. **The heap never shrinks** and starts large enough for 260,000 channels.
3. **Leaders spread over shared hosts.** The topology gives each zone a preferred replica, and a leader hands over once that replica has kept up
   for 30 s. The first version did not ask whether that replica reaches the watchtowers and the ledger; a model-labelled review found that, and followers now
   report it every second. A leader that has its host to itself stays, since a handover makes clients resubmit and starts cold code.

| Build | p50, ms | p99, ms | p99.9, ms | Longest pause in 40 s | Payments above 50 ms in a zone | Stall at a leader's failure |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 25, 26 | 58, 72 | 148, 153 | 148 ms | 2.0 to 4.4% | |
| All three | 23, 26 | 41, 46 | 50, 55 | 13 ms | at most 0.2% | 582 ms |

The two figures in a cell are the two generators of one run. The three changes were measured together. The pauses belong to the first two, and
the third shows only in the zones' mean latency, which was 3 ms higher for two leaders that shared the most contended host.

## Pacing again

With the spikes gone, small effects became measurable. One run of 200 s changed the rule every 4 s, so that warm-up and other tenants affected
every rule alike. Median of the per-second p99, in ms, for each generator:

| Interval between batches | Generator 0 | Generator 1 |
| --- | --- | --- |
| 3 ms + 10 x timer lateness | 38.0 | 47.1 |
| 3 ms + 2 x lateness | 34.7 | 41.5 |
| 2 ms + 3 x lateness | 35.2 | 41.3 |
| 1 ms + 3 x lateness | 37.9 | 46.8 |
| 2 ms + 3 x lateness, and a fifth of the gateway's spacing | 34.8 | 43.6 |

The lateness of 0.2 to 0.4 ms on these hosts is the time to wake an idle virtual CPU, not a shortage of CPU. A starved machine still needs the
factor of 10, so the rule now ignores the first 0.4 ms. Batches closer than 3 ms gain nothing, and neither do more requests.

## Failover with 48 zones

With short pauses a new leader was elected 350 to 410 ms after the failure, but the zone's own clients saw no outcome for up to 870 ms more.
With 12 zones that took under 200 ms. Each row adds to the one above, and each figure is one failure of a different leader at 30,000 payments a
second, with a successor that had never led. The hosts of some successors were half as fast as others, which outweighs a single change.

| Build | Stall of a quiet zone, ms | Stall of the zone with the hot merchant, ms |
| --- | --- | --- |
| Before | 1,281 | |
| A follower remembers its peers' leaders, and as leader dials their followers over 4 s instead of all 94 at once | 567 | 1,224, 825 |
| A client has at most four handshakes in progress with a new server. A gateway had opened up to 100 connections to the slow new leader | | 1,208, 1,014, 760 |
| Waiting HTTP input gets as much of the event loop as the peers' messages took, instead of 4 ms | | 706, 739, 648; on the slower hosts of the row above, 1,006 and 1,179 |
| Each replica queries one zone's watchtowers every second, so a new leader has its connections; and a leader timeout of 300 ms | | 660, 883 and 451, on the hosts that gave 1,208, 1,014 and 760 |

The shorter timeout was not kept. It deposes a leader at its first stall of 300 ms, which two tests forbid because an election makes an overload
worse. It accounts for 100 ms and a quarter of the backlog in the last row.

The three fast runs of the fourth row first looked like that change's gain. They had other hosts than their controls, and the gain almost
vanished on the same hosts. A profile of the successor's first second was flat: a fifth of the event loop was interpreted, a fifth handshakes
and 7% class loading. A successor that had led before took about 100 ms instead of 400 to 800, so what remains is cold code.

## Not built

- Followers that rehearse a leader's work, to compile it. Every replica would pay the leader's compile time and code size.

## Later runs at 48 zones

| Build | Run | p50, ms | p99, ms | p99.9, ms |
| --- | --- | --- | --- | --- |
| 31f580e | 150 s, by generator; balances not read back | 22 to 24 | 43 to 54 | 62 to 74 |
| 2ed7bb9 | 600 s | 27 | 88 | 147 |
| 41020f5 | 600 s, after replacing the two slowest hosts; three machines were lost during it | 28 | 68 | 106 |
| f42122d | 600 s, with the [pacing below](#pacing-with-48-zones) and 24 watchtowers instead of 16; no host replaced | 30 | 57 | 79 |

The second run refutes the guess above that slow hosts soon change. Two hosts lost 18% and 27% of their time for all ten minutes, and the generators
of their zones had a p99 of 94 and 126 ms, against 68 to 76 ms for the rest. In the third run, the median p99 of each half minute
still moved between 45 and 80 ms on all generators together.

All 48 zones on one machine start slowly for another reason. While the cold processes starve, connections look unresponsive after 1.2 s and are
dialled again: one replica completed 1,038 handshakes with 147 peers. It stops by itself once the code is compiled, and was left alone.

## Moving a leader off a slow host (built, not kept)

In a 12-zone run, one host lost 29% of its time for a minute, and 12% of its zone's payments took over 50 ms. Hosts that lost up to 15% stayed
below 1.5%. A round trip or a sync time would also rise with the leader's own load, so commit 32873a0 used the hypervisor's steal time, as a share of the
host's CPU demand over 8 s. A leader left at 30% for a follower with half of that, and a preferred replica took over again at 15%.

| 48 zones, one run | Median of the per-second p99, by generator, ms | Handovers |
| --- | --- | --- |
| Off, for the first 150 s | 62 to 84 | 0 |
| On, for the next 270 s | 60 to 71 | 29 |

The second half also had warmer code, so that is no evidence of a gain, and the costs were plain. Steal comes in bursts, and one zone changed its
leader seven times. Three leaders gathered on one quiet host, where they were as slow as on a contended one.
The zone with the hot merchant, which decides the p99, had all three hosts above 25%.

## Pacing with 48 zones

Two runs changed the rule every 6 or 8 s. Median of the per-second p99, in ms, averaged over the generators:

| Setting | 8 generators, 12.4 million accounts | 16 generators, 480,000 accounts |
| --- | --- | --- |
| 3 ms + 10 x the lateness above 0.4 ms | 66 | 54.3 |
| 3 ms | 67 | |
| 5 ms | | 51.6 |
| 8 ms | | 55.9 |
| Receipts verified on the client's event loop | 65 | |
| A quarter of the gateway's spacing | 63; 73 in the run's first part, against 69 | |

Only 5 ms was consistently better, for 13 of 16 generators, and most for the one with a slow host (93 to 78 ms). The interval now grows by 40 µs a
link, and lateness counts only above 1 ms, at 20 times.
