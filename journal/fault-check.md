# The independent fault check

## Problem

The simulation and `chaos` share code and authors with the servers, so they can share a wrong assumption. After the payment pipeline was replaced, no independent client had checked it under faults.

## Method

This is a model-run check. A model that wrote none of the servers listed what the requirements and the documents promise, and brought an earlier client and checker up to date. They are in Python, follow only the documents, and are not part of this repository.

The client signs and verifies everything itself, and records each request and response with its times. The checker reads only that record. The cluster has real processes: 5 zones on 3 servers, or 7 on 6, with 3 or 5 watchtowers and 2 or 3 gateways.
The load has Zipf senders and merchants, bursts, pipelines, batches, conflicts, overdraft races, late resubmissions, deposits, withdrawals, exits, streams and audits. Reads go to every kind of node.

| New in this check | Requires |
| --- | --- |
| Compact pages, for half of all pages and lookups | The same as JSON pages |
| Signed searches | The zone's signature covers the nonce and every match, and an answer without a match has one |
| Cancellations, racing the transfer that they cancel | Nothing that a refused cancellation covers is signed, and nothing else expires early |
| `incoming-debits` | It has every debit that an earlier response showed |
| Attested zones | Two slots sign the head, and the audit goes on between a zone's destruction and its seal |
| Streams and batches | A final transfer reads as `pending` only with the mark of unknown finality |

To show that the checks can fail, 60 mutations each corrupt one record in one way, some with the cluster's own keys. The expected check reported all 60.

## Schedules

| Schedule | Faults |
| --- | --- |
| `sites` | One of three sites is silent, isolated but reached by clients, killed, paused, or returns with old or empty disks; half the time during another partition |
| `overlapping`, `partitions` | Up to four kills, pauses and partitions at once; up to three pauses and partitions, with five watchtowers. Partitions are two-way, one-way or 25% loss |
| `disks` | A server, a watchtower or both return with an old or empty disk during a partition |
| `stalls` | The thread of history's loop is stopped in one to three watchtowers, beside another fault. From seed 2 on, it is sometimes the acceptor's |
| `seal`, `destroy`, `stalled_destroy` | A triple of servers is cut off until a seal; destroyed; or destroyed while history is stopped. Its channels exit |
| `halt` | History is stopped for good, and the watchtower must [halt](bugs/bug-stale-history-view.md#a-second-review) |

## Results

Each run had 4 cores of a shared 32-core machine, for the cluster and the client together, and 25 to 120 s of load at 60 or 150 payments a second. **Unresolved** is the longest time without a fault in which a transfer had no outcome; P4 allows 30 s.

| Commit | Schedule, seed | Faults | Records | Final payments | Heads read | Stream elements | Audits | Exits paid exactly | Unresolved, s | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9484a0e2 | `sites`, 1 | 11 | 84,459 | 17,085 | 10,438 | 10,906 | 442 | 38 of 38 | 2.3 | 41 in `incoming-debits` |
| 9484a0e2 | `destroy`, 1 | 2 | 10,366 | 1,173 | 1,523 | 1,089 | 221 | 75 of 75 | 3.7 | 1 in `incoming-debits` |
| 9484a0e2 | `stalls`, 1 | 22 | 58,636 | 17,430 | 8,356 | 10,809 | 433 | 37 of 37 | 2.6 | 50 in `incoming-debits` |
| 9484a0e2 | `overlapping`, 1 | 19 | 67,020 | 17,679 | 9,824 | 10,645 | 450 | 39 of 39 | 3.8 | 29 in `incoming-debits` |
| 2ed59757 | `disks`, 1 | 6 | 86,058 | 16,750 | 9,487 | 9,823 | 471 | 38 of 38 | 7.9 | None |
| 2ed59757 | `seal`, 1 | 3 | 110,504 | 8,578 | 8,871 | 4,239 | 323 | 152 of 152 | 5.3 | None |
| 2ed59757 | `stalls`, 2 | 26 | 49,306 | 16,205 | 8,529 | 11,009 | 443 | 28 of 28 | 3.8 | None |
| 2ed59757 | `stalled_destroy`, 1 | 2 | 30,292 | 2,546 | 3,384 | 1,693 | 219 | 203 of 203 | 14.7 | None |
| 2ed59757 | `halt`, 1 | 1 | 24,183 | 7,158 | 4,968 | 4,719 | 318 | 0 of 0 | 0.6 | No halt; see below |
| 2ed59757 | `sites`, 2 | 10 | 51,841 | 15,978 | 8,308 | 10,549 | 433 | 31 of 31 | 3.3 | None |
| 2ed59757 | `halt`, 1 | 2 | 24,049 | 7,112 | 4,867 | 4,442 | 305 | 0 of 0 | 2.0 | None |
| 2ed59757 | `stalls`, 3 | 24 | 47,045 | 15,292 | 8,246 | 9,517 | 458 | 35 of 35 | 1.9 | None |
| 2ed59757 | `partitions`, 1 | 21 | 54,849 | 17,446 | 9,655 | 11,919 | 445 | 40 of 40 | 4.5 | None |

- **`incoming-debits` omitted signed transfers** in every run before [its fix](bugs/bug-stale-history-view.md#a-second-review), and in none after it.
- **The first `halt` run failed.** The injector stopped the thread at an arbitrary instruction, and the watchtower's log suggests that its acceptor stopped too, as it would behind a safepoint or a lock. No thread dump confirms that.
  The injector now stops a thread only inside `epoll_wait`, and the same seed halted after 90 s. So the detector cannot end a stall of the whole JVM, and some stalls of the runs before that change may have been such pauses.

## With copies of the ledger and moves

Another model, which wrote none of the servers, repeated the check after the new start rules, the ledger's three copies, the state cache and zone moves. It is model-run too. Every cluster now has three copies, which share the faults of `sites` and `disks`.

| New schedule | Faults |
| --- | --- |
| `moves` | One `operator move-zone --to-group` after another, every second with a kill, a pause or a partition. Reads also go to the zone's earlier replicas |
| `leaders` | A zone's leader and the ledger's leader are killed, paused or isolated within 1 s of each other |
| `site_crash` | A site is killed. 5 s later a server and a copy of the ledger in other sites restart with the current, an old or an empty disk, and must become ready without that site |

| Commit | Schedule, seed | Faults | Records | Final payments | Heads read | Stream elements | Audits | Exits paid exactly | Unresolved, s | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 58ceabe5 | `moves`, 1 | 4, and 8 moves | 59,442 | 17,468 | 9,916 | 10,603 | 405 | 29 of 29 | 0.6 | None |
| 58ceabe5 | `leaders`, 1 | 10 | 51,828 | 17,950 | 9,531 | 11,294 | 442 | 33 of 33 | 0.9 | None |
| 58ceabe5 | `site_crash`, 1 | 4 | 68,196 | 17,213 | 9,570 | 10,786 | 456 | 36 of 36 | 2.2 | None |
| 58ceabe5 | `disks`, 1 | 20 | 55,750 | 17,448 | 9,654 | 10,208 | 438 | 42 of 42 | 1.9 | None |
| 58ceabe5 | `sites`, 1 | 7 | 53,688 | 17,727 | 9,272 | 12,111 | 454 | 34 of 34 | 2.3 | None |
| 58ceabe5 | `destroy`, 1 | 2 | 8,637 | 1,285 | 1,534 | 1,145 | 216 | 72 of 72 | 3.1 | None |
| 58ceabe5 | `site_crash`, 7 | 5 | 57,203 | 15,683 | 8,316 | 11,024 | 450 | 39 of 39 | 3.2 | None |
| 8f40b7da | `moves`, 2 | 1, and 1 move | 47,870 | 16,062 | 8,814 | 10,331 | 448 | 33 of 33 | 1.8 | A refused move; see below |
| 8f40b7da | `moves`, 2 | 1, and 3 moves | 57,685 | 15,720 | 9,562 | 10,826 | 443 | 29 of 29 | 2.7 | None |

- **These runs say little about timing.** Other work shared the 4 cores, and a fault or its recovery covered 59 to 95% of each 120 s load at 58ceabe5. A site needed up to 58 s to become ready again. In the run that was examined, a process took up to 41 s to open its ports; the cause was not established.
- **In `site_crash`, payments resumed before the site returned,** with each kind of disk. The zones stalled for 9 to 22 s, which includes the start of the crashed server.
- **One of the 60 mutations was at first undetected.** It had removed the last of a lookup's 32 matches, which leaves a [valid page](../docs/reads.md#lookups). But the checker had also ignored every lookup of 16 or more matches.
  It now requires a prefix of the matches there, and the mutation takes a short page. All 60 are detected, as is a gap in that long page, and every record above passes the stricter check.
- **The first run of `moves`, 2 failed by the injector's mistake.** It killed a server of the target 1 s after the command's start, and used its three attempts within 7 s. Each was refused, as documented, since a move starts only with all three replicas.
  The injector now waits for the servers before it repeats the command.
- `overlapping`, `partitions`, `stalls`, `stalled_destroy`, `seal` and `halt` were not repeated.

## Not checked

Latency, throughput and overload; full blocks; TLS and HTTP/2 to clients; delegates, grants and splits; credit frames; moves to a new group; home zones and the SDKs; key changes and rebuilds; the fallback; clock faults and damaged files; faults longer than 30 s other than `seal` and `halt`.
A fault excuses every timing check while it lasts.
