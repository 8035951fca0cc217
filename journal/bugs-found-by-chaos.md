# Bugs found by chaos runs

Unless a section says otherwise, figures are from one 32-core machine that other jobs kept at a load average of 40 to 115, with one run for each row. They show
directions, not sizes.

No run has broken P1 to P5, except for the reports of P4 under `kill-all` below. That includes 15 minutes of `random` (3 zones, 1,000 payments a second, seed 2): 210 faults, 865,299 final
payments, 68,406 reads, 11,554 conflicts and 837 audits. The bugs were all in availability.

## Streams that catch up stalled payments (fixed)

`slow-clients` found that a payment took 10,205 ms while 256 streams read a merchant's history. Pages count against the limit on reads in
progress, but a stream's pages did not, so 128,000 records could be in the watchtowers' read queue and on the workers that also verify
payments. `StreamBudget` now allows 2,048 for all streams, and a stream at the head asks for a small page. The same payment then took 68 ms.

## New connections waited for seconds behind a flood (partly fixed)

`slow-clients` failed with `BindException` where there are 16,384 ephemeral ports, since it opened 17,408 connections from one address. A network
namespace with that range reproduced it. Each connection now has a loopback address of its own. 256 of them share a port, since Linux gives no
outgoing connection a port that is bound on any address.

The flood then arrived faster, and found three faults of the server. These runs are in that namespace, with `--zones 2 --rate 300` and ten cold
JVMs and the clients on 4 CPUs. A leader's event loop got 10 to 30% of a CPU, and its iterations took 25 to 500 ms.

| Build | Time until a payment was final, each run | Result |
| --- | --- | --- |
| Before | 0.7 and 0.5 s, on open connections | A new connection had no answer in 2 s. The listen backlog drained at 25 to 200 a second |
| `maxMessagesPerRead` of 512 | 0.3 and 0.4 s | The same: the option has no effect |
| `AcceptLimit` | 5.0, 0.5, 0.9, 0.1 s | Peak resident memory of 659 to 790 MiB |
| Request bodies as a list of parts | 4.7, 7.9, 11.3, 2.5 s | 569 to 649 MiB. Up to 773 connections waited for the input budget |
| An input budget that follows the iteration's length | 2.9, 3.5, 1.3 s | 452 to 594 MiB. One of the three still misses the 3 s |

1. Netty 4.2's epoll listener accepts one connection per iteration: it records the descriptor as the number of bytes read, and takes any value but
   1 for a short read. `SocketsTest` counts 1 without `AcceptLimit`, and 64 with it.
2. A stalled upload of 512 KiB sat in a doubling array that G1 stores in whole regions, so the 64 MiB of bodies took several times that.
3. The fixed 4 ms of input per iteration was about 15% of such a loop.

A payment still waits one round of all connections with input. Serving the newest first would reorder a gateway's pipelined batches, and was not
tried. Closing all the connections at once stalled the leader for up to 1.5 s in several runs, which cost an election. [That is fixed](bugs/bug-closed-connections-stall-leader.md).

## One fast clock made every generated payment expire (fixed in the client)

`clock-skew` set a leader 40 s ahead for 5 s, and no payment became final in the next two minutes. Block time never falls, and returns to the
wall clock at 1/8 s a second. The load generator took `expires_at` from its own clock, although the protocol says the zone's. It now follows
block time, and the scenario has 7 expired payments.

Still true of the zone: a clock error of `d` on one leader lasts for `8 d`. A client that trusts its own clock is refused for that long. A
leader could refuse to run far ahead of its peers' and the ledger's time; that is not built.

## Goodput fell to 45% under overload (continued in [overload.md](overload.md))

Reading the admission code after `overload` failed gave four causes. The first three were changed together, so their shares are unknown.

1. The queue was limited by the age of its oldest element, so a burst could add 32,768 transfers, about ten seconds of work, before the limit
   applied. They timed out as pending and came back as resubmissions. The limit is now what the zone drains in 500 ms.
2. `overloaded` was immediate, so a client without backoff uploaded the same batches in a loop. It is now sent 125 to 250 ms later.
3. After one batch was shed, its pipelined successors were verified, held and rejected. While shedding, they are rejected before verification.
4. A resubmission was verified before the zone found that no lookup was free. That check now comes first.

| Build | Capacity | Goodput | Peak memory, MiB | Leader changes |
| --- | --- | --- | --- | --- |
| Before, first run | 4,844 | 114% | 1,726 | not counted |
| Before, with GC logging | 5,809 | 44% | 1,693 | not counted |
| Before, with `GCTimeRatio=6`, as in all later rows | 6,559 | 45% | 1,477 | 0 |
| 1 to 3 | 4,747 | 94% | 1,312 | 0 |
| 1 to 3, other CPUs, GC logging | 3,347 | 21% | 1,039 | not counted |
| 1 to 3, `G1ExpandByPercentOfAvailable=1`, two runs at once | 2,918 and 2,692 | 16% and 50% | not reached | many |
| 1 to 4, the same option | 2,646 | 7% | 841 | 16 |
| **1 to 4, as shipped** | 4,424 | 107% | 1,178 | 0 |
| 1 to 4, `-G1UseAdaptiveIHOP`, `InitiatingHeapOccupancyPercent=20` | 4,746 | 59% | 611 | 0 |

Goodput above 100% means that other jobs or smaller batches lowered the measured capacity. Two problems remained, and `overload` failed on the first.

- **Resident memory exceeds the scenario's 1 GiB.** It is not a leak: just after the overload, a zone replica had 51 MB of live objects and a
  watchtower 88 MB. Without spare CPU, young pauses take 100 to 300 ms, G1 counts that as overhead and expands, and garbage fills the new space.
  Both options in the table met the limit and missed the goodput, so neither was adopted.
- **Leader changes under CPU starvation.** Such pauses are close to the election timeout, and each change turns every open transfer into a
  resubmission. One zone reached term 18. An election timeout that grows after repeated changes is the next thing to try.

## `kill-all` ended while every node was down (fixed in the scenario)

Two runs failed `TimelyResolution`: 30 minutes of `random` on 8 cores (two transfers, 30.9 s), and `kill-all` on a saturated machine (30.1 to
30.6 s). The scenario ended its fault as soon as it had launched the processes, about 0.5 s after the kill. So the "30 s without a fault"
included the time in which 16 JVMs started on one machine and none accepted a connection.

These runs repeat only `kill-all` on the cluster of `random` (3 zones, 1,000 payments a second, no class archive), on otherwise idle 8-core
machines. Open ports were sampled every 2 s.

| Fault ends at | CPUs | Kills | Launch until all listen | Longest time that P4 counted | Result |
| --- | --- | --- | --- | --- | --- |
| The launch | 8 | 8 | 14 to 17 s | 18 to 24 s | Passed |
| The launch | 5 | 1 | 24 s | 36.9 s | Failed `TimelyResolution` |
| The last open port | 5 | 2 | 18.8 and 19.9 s | 10.2 and 12.7 s | Passed |

No transfer was stuck: the whole backlog resolved together, at most 13 s after the last port opened. The fault now ends when every node
accepts a TCP connection. It does not wait for readiness, so elections, catching up and the backlog still count. The invariant and its limit
are unchanged, and all other faults end where they did. The start has its own limit of 30 s, and is reported as `longest_restart_ms`.
Nothing became faster: a client waited about 32 s in the last run, and up to 60 s from the launch would now pass.

The 30-minute run kept no logs, so its cause is inferred. Its nine `kill-all` rounds took 24 to 33 s each, and it was not repeated. Clock
skew was the other suspect, but in 12 rounds of `clock-skew` P4 never counted 2 s for a transfer.

## P4 on two cores (fixed in the launcher)

`kill-all`, `random`, `mass-exit` and `wallet-exit` left transfers unresolved for 33 to 43 s, because compiling ten or more JVMs saturated
the machine. [Start-up](start-up.md#ten-nodes-on-two-cores) has the measurements. No limit, workload or seed changed.

## Recipients that the final reads missed (fixed in the probe)

`Conservation` reported a `credit_total` of 0 for six channels that a wallet had paid. The checker first saw those payments in the wallet's
states, after `FinalReads` had listed the channels to read. It now repeats until no new channel appears.

## A false alarm

One `random` run failed because a paused replica had exited. The kernel sends SIGHUP to an orphaned process group with a stopped member, and
the shell that had started the run in the background had ended. Start a long run with `setsid`.

## `wallet-exit` reported two transfers as both final and reclaimed (fixed in the ledger)

One run of `ExitScenariosIT` on commit 4860cbe failed `Finality` in this scenario, which destroys a zone and all its watchtowers under load. A payee can read
a credit whose countersignature reached neither the payer's zone nor the ledger's books, and the payer's watchtowers then reclaimed it. The new scenario
`lost-credits` forces that schedule. [Receipt claims](receipt-claims.md) has the fix, the runs, and a second hole that the reproduction found.

## Stalled uploads locked out batches (fixed in the HTTP server)

`slow-clients` stalled a zone for 11 to 14 s in some runs, and for 0.1 s in the others. Its unfinished uploads fill the budget for request bodies, and only
bodies of up to 4 KiB were exempt. Once a gateway had ten payments queued, its batch was refused, its queue grew, and it stayed locked out until the uploads
timed out after 15 s. A higher rate made that certain, which confirmed the cause. The server now closes the oldest stalled uploads while more than half of the budget is used.

| Alternating runs on 8 cores | Before | After |
| --- | --- | --- |
| The default rate | 2 of 4 failed | 4 passed, in at most 0.2 s |
| `--rate 4000` | 7 of 7 failed | 6 passed, in at most 1.4 s |

## `lost-credits` outwaited its own window (fixed in the scenario)

One run reported at least ten transfers as both final and reclaimed. The scenario cuts a zone and its watchtowers off, and then waited without a bound for the payee to read its credit.
Half a window later, 5 s, the watchtowers are fenced and no read is answered. The scenario hung for 120 s, so nobody filed a receipt before the reclaims, which is the
[documented limit](../docs/disputes.md#deliveries). Why the payee had not seen its credit in the first 4.3 s is not known, since the servers' logs were not kept.
An attempt now ends after a third of the window, heals the partition and starts again. No check changed, and a model-labelled review found the scenario as strict.
Forcing a second attempt then showed that the scenario still expected the first credit; that was fixed after the review.

## An independent check on separate machines (model-labelled)

A model that did not write the code ran `chaos --scenario external --rate 250 --seconds 340 --seed 109` once, on commit d9dfdbc2. Nine virtual machines
(AMD EPYC, 1 to 3 cores, a tunnelled network) held three zone servers with six zones in three groups, three watchtowers, the ledger, two gateways and the clients.

| Second | Fault |
| --- | --- |
| 20, 45, 68 | SIGKILL, SIGTERM and a 10 s pause, each of a leading server |
| 92, 116, 142 | A power loss, which drops unsynced writes: of a leading server, of a watchtower, and of every node |
| 190, 218, 246 | A leading server is cut off for 12 s: both ways, outbound only, and inbound only. Clients still reach it |
| 274 | The ledger is cut off for 28 s |
| 322 | A leading server and a watchtower are cut off together for 13 s. The gateways reach both sides |

The checker found no violation. All 85,180 payments became final, and it checked 38,895 reads, 10,301 streamed elements, 18,482 conflicts and 334 audits.
This scenario counts the 30 s of P4 only from its end, checks P2 only on signatures that clients saw, and has no exits. So `partition`, `wallet-exit` and
`exit-race` also ran once each on one machine, on commit 94963647. They passed, and all 1,052 exits were paid exactly.

`nereid status` failed during every process fault and the ledger's partition, and succeeded within 12 s of each restart or heal. It reported a healthy network
during two of the three 12 s partitions of a server, which are shorter than its [15 s threshold](../docs/monitoring.md#health).

One `bench` run of 150 s at 300 payments a second followed on the nine machines, whose speed varies. It missed none of 45,101 payments, with a p50 of 40 ms and a p99 of 97 ms.

| Leader change | Slowest payment within about 2 s |
| --- | --- |
| SIGKILL | 105 ms |
| SIGTERM | 116 ms |
| Handover back to the restarted, cold server | 260 ms |

On the machine with 4 GiB, the class archive's training run failed: its default heap of 962 MiB is below the 1,465 MiB that `max_channels` needs.
The launcher warned, and the node ran without the archive.
