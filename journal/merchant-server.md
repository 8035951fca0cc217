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
