# The merchant server

## Problem

At 5,000 payments/s to one merchant, `nereid listen` delivered 162 webhooks/s to an endpoint that inserts into PostgreSQL. A payment whose reference held a NUL
stopped all later ones. Every web server needed the spending key, and their refunds competed for the channel's sequence: 18 s during a 200,000-row payout.

## Design

The rejected options here were reasoned about, not built.

| Question | Choice | Rejected |
| --- | --- | --- |
| What prevents a double payment? | The chain, which admits each recipient and reference once. A refund's idempotency key is in its reference. | The lease: a paused leader can still sign. |
| How is a leader fenced? | Each of its transactions first updates one row with its epoch. The SQL is the same for both databases. | An advisory lock, which a paused process keeps and SQLite lacks. |
| What does a standby do? | It serves the whole API, which only reads and enqueues. | Answering 503: invoices would stop during a takeover. |
| Recovery | Any failure ends the term, and the next starts from the database. One test fails commits before and after they take effect. | Retries in each worker, each with its own unknown commit. |
| Receipts | Read from the zone on request. | In each event: about 4 KB of JSON a payment. |
| A rejected webhook | The batch is bisected. The event becomes a dead letter, which is retried automatically. | Replay by hand only: an endpoint that answers 500 to everything for a minute would lose orders. |
| Automatic refunds | Only payments of a known invoice. | Unmatched ones too: an empty database would return the whole history. |

## What the benchmark found

These are single runs on 10 cores of a shared 32-core machine at a load of 15 to 48, so only large differences count. Latency is from receipt to commit, before the kill.

| Change | Result |
| --- | --- |
| First version | At 3,000/s, p50 15 s. Catch-up at 10,200/s. Takeover in 3.7 s. The reader was always writing exit evidence: one synced JSON file for each poll. |
| Binary evidence, written in groups by its own thread; a 2 ms pause between invoice batches | At 5,000/s, p50 84 ms and p99 1,476 ms. Catch-up at 25,800/s. Takeover in 3.3 s. |
| A standby watches the leader's connections in `pg_stat_activity`, and follows the channel | Takeover in 1.3 to 2.5 s. But one run fell 15 s behind and stayed there. |
| A feed leaves a stream that lags, for prefetched pages | Not shown to help by itself: after a 10 s warm-up, p50 was 4.8 s without it and 4.1 s with it. After a 45 s warm-up, p50 106 ms and p99 1,226 ms. |

Both servers still stalled together for 0.5 to 0.8 s. Timing the disk alone found two causes. Deleting 600 evidence files, as new books allowed, took 0.62 s, so
each save now deletes at most 8. And `Files.write` with `SYNC` syncs every 8 KiB: 0.2 s for 3 MB. That, and not JSON as first guessed, was probably most of the first
version's cost. A file is now synced once.

With both changes, three 14 s runs on a quiet 32-core machine had a p99 of 44 to 77 ms before the kill, and takeovers of 0.2 to 0.5 s. The machine differs, so
the gain of these two changes by themselves is not known.

## A paused leader could pay a failed refund

A successor waited 50 s before it reported `failed`. A leader that stopped between storing an attempt and signing it, for longer than that, then signed a
fresh transfer: the wallet dates a transfer when it signs.

| Option | Verdict |
| --- | --- |
| Check the lease before each signature | Rejected on paper. The pause can follow the check. |
| Store each signed transfer under the fence before it is sent | Rejected on paper. It is correct, but adds a commit to each payment and to each re-signing. |
| A successor takes the next sequence with a transfer of its own | Rejected on paper. The former leader reads the new head and signs again. |
| The attempt's transaction stores a latest expiry, in zone time, and the wallet signs nothing beyond it | Chosen. The zone enforces it, and a successor fails a payment only after a view shows a later block time. |

The limit is 10 s ahead, and a view may lead its block by 10 s, so `failed` waits about 20 s after a takeover. A wrong clock only delays payments. A limit of 0
makes an attempt a pure lookup, so a revoked API key now also cancels payments that have had an attempt. Those had been retried without end.

## The leader's transactions

A profile of a catch-up at 19,300/s showed the credit reader blocked for half of the time, behind one thread that alternated with one PostgreSQL backend: 2.1 s in 10
inserting events, 1.9 s updating invoices and about 2 s in Java.

| Change | Gain by itself |
| --- | --- |
| One `UPDATE ... RETURNING` matches and pays invoices, instead of a select and an update | Not measured alone |
| Invoices commit in their own stage, under a second fence row, ahead of the events | Not measured alone. Their backend CPU is 10-16 us a credit, and the events' 9-12 us, so overlapping them can at most double the rate. It adds a commit to each credit's latency |
| Refunds and payout rows have separate transactions, of at most 96 rows | Not measured alone |
| `force_generic_plan` | 8-35% less backend CPU. Dropped: `EXPLAIN` showed that the plan for an empty or tiny table scans all invoices, and it stays cached until the next `ANALYZE`. Plans are now always custom |

These runs shared 32 cores with other work, so they rank nothing. Each recorded every order once, except that the last was stopped early.

| Version | Load average | Orders before the kill | Refunds | Catch-up | Restart |
| --- | --- | --- | --- | --- | --- |
| Before | 80-130 | p50 58 ms, p99 159 ms | p99 179 ms, 100,000 rows | 19,300/s for 400,000 | 3.8 s |
| One update, separate refunds, generic plans | 130-240 | p50 69 ms, p99 246 ms | p99 1,246 ms, 200,000 rows | 17,500/s for 2,000,000, in 1.3 GiB | 5.7 s with 10 million rows |
| The same with the invoice stage and automatic plans | 160-320 | p50 96 ms, p99 504 ms | | | |

The refunds' 1.2 s is not explained. PostgreSQL ran at a lower CPU priority than the other processes in the first two runs.

## Old against new on a dedicated machine

Commits 266805a1 (old) and e13ac179 (new) ran alternately on a 32-core AMD EPYC virtual machine that ran nothing else. Each cell lists three runs, in order, of
`./nereid bench merchant --warm-up 25s --duration 14s --payout-rows 200000 --backlog 200000 --history 500000`. All six recorded each order once.

| Measure | Old | New |
| --- | --- | --- |
| Receipt to commit before the kill, p50 in ms | 24, 17, 17 | 19, 20, 21 |
| The same, p99 in ms | 91, 29, 39 | 36, 41, 44 |
| p99 with the takeover, in ms | 326, 249, 83 | 95, 145, 306 |
| Payout, in s | 35.4, 28.0, 29.1 | 27.5, 27.8, 29.4 |
| Refunds, p99 in ms | 164, 107, 113 | 109, 107, 119 |
| Restart to the first commit, in s | 2.8, 2.1, 2.5 | 2.3, 2.4, 2.4 |
| Catch-up, in payments a second | 17,763, 29,216, 28,051 | 47,800, 44,877, 44,507 |
| CPU time of the whole run, in s | 1,154, 994, 1,013 | 1,064, 1,085, 1,100 |

Only the catch-up improved beyond the old range: its median is 1.6 times as high. The commits differ in more than the merchant server, so the gain of each change is not known.

The first old run waited 8 s for the host's CPUs, and the others at most 2 s. Against the other two old runs, the new p50 is 2 to 4 ms higher and the CPU time about 8% higher.
The invoice stage's extra commit may explain the latency, but was not measured alone. Refunds stayed near 110 ms, so the 1.2 s above did not recur.

## An hour's backlog

The first long run stopped at a backlog of 6 million, for lack of disk. With the network on tmpfs, 18 million ran: 44,948/s in 1,238 MiB on 8 cores, beside builds and tests.
Backlogs of 200,000 and 6 million had peaked at 1,330 and 1,425 MiB, so memory does not depend on the backlog.

## Subscriptions and holds

The options were compared by reasoning, not built.

| Decision | Reason | Rejected |
| --- | --- | --- |
| A charge's reference follows from the grant, its name and the merchant's seed | The payer's chain pays it once, also after a restore, and the payer cannot use it first for less | A stored random reference, which a restore loses |
| `charge_paid` is the credit's own event | The chain is read again after any failure, with the same ids, and a delivery after a seal gets it too | An event from the draw's outcome, beside a `payment_unmatched` for the same money |
| A grant's label must be the request's id | Whoever sees the evidence could present it for another order, and a unique index is lost in a restore | |
| One queue of grants, whose attempt draws, ends and reads the status in that order | A void must follow the queued captures, and a payer's draws compete for one sequence anyway | A queue of charges and a poller |
| A charge whose period has ended is only looked up | It would spend the next period's limit | Catching up on missed periods |
| A failure waits 35 s after a takeover, unless it is of the first attempt | The former leader's draw is in another store, and may still be valid | |
| A silent zone gets 16 of the 512 attempts | Each waits 10 s, so one zone's outage would stop the billing of all | |

Three runs of `nereid bench subscriptions` on 4 cores billed 100,000 subscribers in 42.5, 44.0 and 36.7 s. Half were done after 25, 27 and 21 s, and 90% after 39, 41 and 33 s, so there is
no long tail. The server took 44 to 52 s of CPU, and shared the cores with the network and PostgreSQL. That is a seventh of the 5 minutes allowed, so nothing was tuned.
