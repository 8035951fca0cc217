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

## With grants and splits

A third model, which wrote none of the servers, repeated the check. It is model-run too. The two updates above were not kept, so it started again from the client for dceecdca and the documents.
It restored their checks and schedules, except the three that stop history's loop, and added credit frames. A cluster has 7 zones on 3 servers, or 8 on 6, with 3 watchtowers, 3 copies of the ledger and 2 gateways in three sites.

On each of 12 channels, the owner, a device, the payees of a mandate and of a hold, and a compliance key race for the sequence. Each goes on beyond its limits and after its end, and half of the orders are replayed later.
Splits have 2 to 16 parts, in random order and sometimes incomplete. Two more channels send batches of up to 400 transfers, among copies with a forged opening or signature.

The client also reads every zone's [feed](../docs/grants.md#the-feed). The checker verifies it, requires that it holds every signed debit and proved order, and replays it through a model of the documents.

| New in this check | Requires |
| --- | --- |
| Limits | No debit exceeds a grant's, its device's or a policy's limit, for a payment or a period. A split counts as its sum |
| Ends | No debit follows a revocation, a freeze, an expiry or a cancellation in the chain. Nothing that is first sent after such an order has returned is signed, and no node answers a revoked device's read |
| Holds | No debit or hold uses held money, no capture lacks funds, and only the payee ends a hold |
| Draws | None pays a reference that the channel has paid |
| Splits | One block has every part, and each part is credited or delivered once |
| Answers | Each refusal's reason applies. Each status, list and prepared draw fits a state of the model that is no older than the earlier responses |

| New schedule | Faults |
| --- | --- |
| `moves` | Now also to a new group. Two in three moves get a fault within 1.5 s of their announcement |
| `mixed` | `moves`, `sites`, `leaders` and `overlapping` in turn, on one cluster |
| `cache` | The files of the state caches are flipped, truncated, swapped and deleted while they are read |
| `replace` | A server and a copy of the ledger are cut off with their peers' records, and replaced while they run. Those peers return with old or empty disks and old configurations, and reach only them. They must not join |
| `small_destroy` | `destroy` with fewer channels |

Each run had 4 or 5 cores, often shared with builds, and 25 to 160 s of load. **Final payments** are the 40 to 80 ordinary ones a second. **Sent after a revocation** counts transfers of which none may be signed.

| Commit | Schedule, seed | Faults | Records | Final payments | Grantees' debits | Splits | Sent after a revocation | Exits paid exactly | Unresolved, s | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9ce781ea | `moves`, 1 | 2, and 5 moves | 48,253 | 5,538 | 1,043 | 201 | 1,418 | 22 of 22 | 4.1 | None |
| 9ce781ea | `sites`, 1 | 5 | 45,070 | 5,694 | 1,121 | 197 | 1,564 | 18 of 18 | 4.5 | None |
| 9ce781ea | `leaders`, 1 | 10 | 42,898 | 5,637 | 1,160 | 219 | 1,631 | 22 of 22 | 3.1 | None |
| 9ce781ea | `small_destroy`, 1 | 2 | 18,210 | 1,352 | 283 | 60 | 495 | 71 of 71 | 3.6 | None |
| 9ce781ea | `replace`, 1 | 2 | 46,635 | 4,216 | 1,180 | 215 | 1,937 | 20 of 20 | 4.9 | 1 false; see below |
| 9ce781ea | `cache`, 1 | 49 | 31,350 | 3,560 | 729 | 134 | 1,295 | 15 of 15 | 5.6 | None |
| 9ce781ea | `site_crash`, 1 | 6 | 50,498 | 5,397 | 1,103 | 213 | 1,275 | 31 of 31 | 2.9 | None |
| 9ce781ea | `overlapping`, 1 | 16 | 43,177 | 5,638 | 870 | 152 | 1,435 | 19 of 19 | 3.0 | 3 false; see below |
| 9ce781ea | `seal`, 1 | 5 | 54,547 | 4,290 | 817 | 126 | 1,259 | 103 of 103 | 4.3 | None |
| e1ee02d9 | `replace`, 1 | 2 | 44,849 | 4,155 | 549 | 140 | 1,073 | 21 of 21 | 1.8 | None |
| e1ee02d9 | `moves`, 2 | 3, and 5 moves | 42,330 | 5,724 | 954 | 198 | 1,732 | 21 of 21 | 2.8 | None |
| e1ee02d9 | `disks`, 1 | 10 | 46,546 | 5,620 | 1,092 | 224 | 1,863 | 22 of 22 | 3.2 | None |
| e1ee02d9 | `replace`, 2 | 2 | 45,080 | 3,244 | 294 | 46 | 817 | 19 of 19 | 2.4 | None |
| e1ee02d9 | `destroy`, 1 | 2 | 16,927 | 1,865 | 157 | 38 | 261 | 133 of 133 | 4.5 | None |
| 949afbc4 | `small_destroy`, 2 | 2 | 15,022 | 669 | 10 | 11 | 31 | 74 of 74 | 19.2 | None |
| 949afbc4 | `mixed`, 3 | 12, and 2 moves | 81,380 | 7,118 | 2,104 | 406 | 2,994 | 25 of 25 | 4.3 | None |
| 949afbc4 | `small_destroy`, 3 | 2 | 13,180 | 1,027 | 244 | 51 | 412 | 69 of 69 | 8.7 | None |

- **No run lost anything or gave a wrong answer.** The runs of 949afbc4 also verify its signed ends and statuses. Their build preceded that commit's last edit, which only qualified the names of two nested types.
  The first of them shared its cores with other builds and tests, and its median payment took 11 s.
- **The four false violations were the checker's.** A draw was refused for funds in the block of a deposit, but its opening had been prepared before that. A resubmitted transfer got its first refusal's reason again.
  Two later parts of an expired split got `unknown_prior_state`, [as documented](../docs/protocol.md#splits). The checker now allows exactly these, and both records pass.
- **A [known wait](bugs/bug-returning-replica-waits-for-readmission.md) occurred unprovoked** in `replace`, 2. A replica that had just started was excluded, and the schedule killed the leader within a second. Three zones stalled for 31 s, until that leader returned.
- **The documents lacked two facts,** which they now have: a hold's `period_millis` is 0, and so is a same-zone debit's `link_sequence`.

### Can the checks fail?

All 84 mutations of the first `small_destroy` record were detected by the expected check, 33 of them new. So were two later ones, of a signed end and a signed status. A build with three defects was also run.

| Defect | Result |
| --- | --- |
| A split's limits and holds apply only to its first part; a freeze ignores grantees | 480 violations in six checks |
| A replica joins beside one peer without fetching the revocations | At first undetected: `operator replace` had reached the old host, which stopped. So the first `replace` run above tested nothing of that rule. With the operator cut off from that host, the defective replica joined, and the later two runs show that the real one does not |

### The leader's workers

No simulated worker had taken over 0.2 ms, and no simulated entry was large enough for a worker to encode it. `SlowWorkerTest` delays them by up to 0.5 s, beside elections, a move and forged openings.
It passed 40 seeds. Without the order of proposals or the check of openings it fails all of 3 seeds, and if a term's end keeps its unlogged proposals, 1 of 12.

## Not checked

Latency, throughput and overload; full blocks; TLS and HTTP/2 to clients; the bounds of grants and the turns at a sequence; home zones, the SDKs and the merchant server; key changes and rebuilds; the fallback;
clock faults; damaged files other than the state cache's; unsynced writes, which a SIGKILL keeps. A stalled history loop was last checked at 2ed59757.
A fault excuses every timing check while it lasts, and faults or recoveries covered most of each load.
